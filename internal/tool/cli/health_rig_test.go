package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
)

// Servers are numbered by their ports. The four brokers come first.
const storeOf2, storeOf3, relayOf0 = 4, 5, 6

// watched is a cluster of real servers with their metrics on, whose disks can fill or hang and whose dials can be cut.
type watched struct {
	t       *testing.T
	dir     devnet.Dir
	port    int
	servers [7]faultyMachine
	client  *tallylog.Client
}

type faultyMachine struct {
	transport.SystemSockets
	stop func()
	full atomic.Bool
	// hang is set while syncs wait, and closing it ends that.
	hang atomic.Pointer[chan struct{}]

	mu     sync.Mutex
	cut    map[string]bool
	dialed map[string][]net.Conn
}

func (m *faultyMachine) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.cut[address] {
		return nil, os.ErrDeadlineExceeded
	}
	conn, err := m.SystemSockets.DialContext(ctx, network, address)
	if err == nil {
		m.dialed[address] = append(m.dialed[address], conn)
	}
	return conn, err
}

// hangSyncs lasts until release is called, or the test ends.
func (w *watched) hangSyncs(server int) (release func()) {
	hang := make(chan struct{})
	w.servers[server].hang.Store(&hang)
	release = sync.OnceFunc(func() { close(hang) })
	w.t.Cleanup(release)
	return release
}

type faultyDisk struct {
	disk.FS
	*faultyMachine
}

type faultyFile struct {
	disk.File
	*faultyMachine
}

func (d faultyDisk) Create(name string, mode disk.Mode) (disk.File, error) {
	file, err := d.FS.Create(name, mode)
	return faultyFile{file, d.faultyMachine}, err
}

func (d faultyDisk) Open(name string, mode disk.Mode) (disk.File, error) {
	file, err := d.FS.Open(name, mode)
	return faultyFile{file, d.faultyMachine}, err
}

func (f faultyFile) Sync() error {
	if hang := f.hang.Load(); hang != nil {
		<-*hang
	}
	return f.File.Sync()
}

func (d faultyDisk) Space() (free, total int64, err error) {
	if d.full.Load() {
		return 0, 1 << 40, nil
	}
	return 1 << 40, 1 << 40, nil
}

// unread is a topic with no group.
const unread = "unread"

func startWatched(t *testing.T) *watched {
	w := &watched{t: t, dir: devnet.Dir(t.TempDir()), port: devnettest.Ports(t)}
	terms := devnet.DefaultTerms(2)
	terms.Topics = append(terms.Topics, terms.Topics[0])
	terms.Topics[1].Name = unread
	w.must(w.dir.Lay(devnet.Spec{
		Terms: terms, Brokers: devnet.Loopback(w.port, 4), Relays: devnet.Loopback(w.port+relayOf0, 1), Metrics: true,
		Stores: [][]devnet.Server{2: devnet.Loopback(w.port+storeOf2, 1), 3: devnet.Loopback(w.port+storeOf3, 1)},
	}))
	for id := range w.servers {
		m := &w.servers[id]
		m.cut, m.dialed = map[string]bool{}, map[string][]net.Conn{}
		on, quiet := server.Machine{Sockets: m, Unsynced: true}, slog.New(slog.DiscardHandler)
		faulty := func(h *server.Host) { h.Disk = faultyDisk{h.Disk, m} }
		if id < storeOf2 {
			cfg, err := config.LoadBroker(w.dir.Broker(id))
			w.must(err)
			w.must(server.CreateData(cfg))
			m.stop = w.run(func(ctx context.Context) error { return on.RunBroker(ctx, cfg, quiet, faulty) })
		} else if id < relayOf0 {
			cfg, err := config.LoadStore(w.ownCertificate(w.dir.Store(id-2, 0)))
			w.must(err)
			m.stop = w.run(func(ctx context.Context) error { return on.RunStore(ctx, cfg, quiet, faulty) })
		}
	}
	var err error
	w.client, err = tallylog.Dial(t.Context(), w.dir.Profile())
	w.must(err)
	t.Cleanup(func() { _ = w.client.Close() })
	return w
}

func (w *watched) startRelay() (stop func()) {
	cfg, err := config.LoadRelay(w.dir.Relay(0))
	w.must(err)
	return w.run(func(ctx context.Context) error {
		return server.Machine{Sockets: &w.servers[relayOf0]}.RunRelay(ctx, cfg, slog.New(slog.DiscardHandler))
	})
}

func (w *watched) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *watched) run(serve func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	ended := make(chan error)
	go func() { ended <- serve(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		w.must(<-ended)
	})
	w.t.Cleanup(stop)
	return stop
}

// cut ends and refuses some servers' connections to others.
func (w *watched) cut(from, to []int) {
	for _, id := range from {
		m := &w.servers[id]
		m.mu.Lock()
		for _, other := range to {
			address := fmt.Sprint("127.0.0.1:", w.port+other)
			m.cut[address] = true
			for _, conn := range m.dialed[address] {
				_ = conn.Close()
			}
		}
		m.mu.Unlock()
	}
}

var certificateSetting = regexp.MustCompile(`(?m)^cert\w* = ['"](.*)['"]`)

// ownCertificate gives a store a copy of its broker's, as it has on a machine of its own.
func (w *watched) ownCertificate(settings string) string {
	text, err := os.ReadFile(settings)
	w.must(err)
	folder, shared := filepath.Dir(settings), string(certificateSetting.FindSubmatch(text)[1])
	certificate, err := os.ReadFile(filepath.Join(folder, shared))
	w.must(errors.Join(err, os.WriteFile(filepath.Join(folder, "store.crt"), certificate, 0o600),
		os.WriteFile(settings, []byte(strings.Replace(string(text), shared, "store.crt", 1)), 0o600)))
	return settings
}

// renew has a server take up a certificate that ends soon. On a busy machine one may end before that, so it tries longer ones.
func (w *watched) renew(server, member int, file string, validFor time.Duration) {
	end := func() string {
		return regexp.MustCompile(`\ntallylog_certificate_expiry.*`).FindString(w.get(server, "/metrics"))
	}
	for old := end(); end() == old; validFor *= 2 {
		w.must(w.command(fmt.Sprintf("cert renew %s --dir %s --valid-for %v", file, w.dir.Member(member), validFor)))
		for since := time.Now(); end() == old && time.Since(since) < validFor; {
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func (w *watched) command(line string) error {
	root := (&app{}).root()
	root.SetArgs(append(strings.Fields(line), "--profile", w.dir.Profile()))
	return root.ExecuteContext(w.t.Context())
}

func (w *watched) exits(line string, well bool) {
	w.t.Helper()
	w.eventually(line, "as it should", func() string {
		err := w.command(line)
		return when(well && err == nil || !well && err != nil && exitCode(err) == exitFailed, "as it should: ") + fmt.Sprint(err)
	})
}

func (w *watched) append(topic string) error {
	producer, err := w.client.OpenProducer(w.t.Context(), "")
	if err != nil {
		return err
	}
	_, err = producer.Send(w.t.Context(), nil, tallylog.Event{Topic: topic})
	return errors.Join(err, producer.Close(w.t.Context()))
}

func (w *watched) get(server int, path string) string {
	response, err := http.Get(fmt.Sprint("http://127.0.0.1:", w.port+config.MetricsOffset+server, path))
	if err != nil {
		return err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// eventually waits for what must happen. Its limit is no measure of speed.
func (w *watched) eventually(what, want string, look func() string) {
	w.t.Helper()
	deadline := time.Now().Add(time.Minute)
	for got := look(); !strings.Contains(got, want); got = look() {
		if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
			w.t.Fatalf("%s: got %s, want %s", what, got, want)
		}
	}
}
