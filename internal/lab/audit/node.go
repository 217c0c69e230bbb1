package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

type role string

const (
	broker   role = "broker"
	store    role = "store"
	relay    role = "relay"
	producer role = "producer"
	worker   role = "worker"
	reader   role = "reader"
	admin    role = "admin" // runs one command, and is spared the faults
	piped    role = "piped" // is an admin whose input and output are the command's own
)

var everyRole = []role{broker, relay, producer, worker, reader, store}

// part is all that a process is told.
type part struct {
	Dir    string
	Role   role
	Index  int // a store's is among its member's
	Member int
	Seed   uint64
	Rate   int // a producer's events a second
	Lies   []string
	Gang   []wire.MemberID
	// These are as in Config.
	FullDisks  bool
	Operations []Operation
	// Servers has the member at each address, if members are at several sites.
	Servers map[string]int
	// Profile is a client's, if that is not its member's usual one. Args are an admin's command.
	Profile string
	Args    []string
}

func (p part) name() string {
	if p.Role == store {
		return fmt.Sprint(p.Role, "-", p.Member, "-", p.Index)
	}
	return fmt.Sprint(p.Role, "-", p.Index)
}

func (p part) encoded() string {
	text, _ := json.Marshal(p) // it has only plain values
	return string(text)
}

// flag is the path of a file whose presence does something to the process.
func (p part) flag(suffix string) string { return filepath.Join(p.Dir, p.name()+suffix) }

// settings is the path of a broker's or a store's.
func (p part) settings() string {
	if p.Role == store {
		return clusterDir(p.Dir).Store(p.Member, p.Index)
	}
	return clusterDir(p.Dir).Broker(p.Index)
}

// withConfig is for a broker or a store.
func (p part) withConfig(use func(*config.Broker) error) error {
	if p.Role == store {
		cfg, err := config.LoadStore(p.settings())
		if err != nil {
			return err
		}
		return use(&cfg.Broker)
	}
	cfg, err := config.LoadBroker(p.settings())
	if err != nil {
		return err
	}
	return use(cfg)
}

// Play is the whole life of one process that Run started.
func Play(ctx context.Context, encoded string) error {
	var p part
	if err := json.Unmarshal([]byte(encoded), &p); err != nil {
		return err
	}
	if p.Role == piped {
		runCommand(p.Args)
	}
	context.AfterFunc(devnet.Tied(context.Background()), func() { os.Exit(1) })
	if p.Role == admin {
		fmt.Println(time.Now().Format(time.TimeOnly), p.Args)
		runCommand(p.Args)
	}
	d, err := openDiary(p.Dir, fmt.Sprint(p.name(), ".", os.Getpid()))
	if err != nil {
		return err
	}
	cable := p.plugIn(context.WithoutCancel(ctx))
	switch p.Role {
	case broker:
		cfg, err := config.LoadBroker(p.settings())
		if err != nil {
			return err
		}
		return p.serve(cable, d, &cfg.Listen, cfg.Data, func(o server.Option) error { return server.RunBroker(ctx, cfg, slog.Default(), o) })
	case store:
		cfg, err := config.LoadStore(p.settings())
		if err != nil {
			return err
		}
		return p.serve(cable, d, &cfg.Listen, cfg.Data, func(o server.Option) error { return server.RunStore(ctx, cfg, slog.Default(), o) })
	case relay:
		cfg, err := config.LoadRelay(clusterDir(p.Dir).Relay(p.Index))
		if err != nil {
			return err
		}
		return p.serve(cable, d, &cfg.Listen, "", func(o server.Option) error { return server.RunRelay(ctx, cfg, slog.Default(), o) })
	default:
		return p.use(ctx, cable, d)
	}
}

// serve runs a server with its sockets on the cable. Its own listener is moved aside, and stays idle.
func (p part) serve(cable *cable, d diary, listen *string, folder string, run func(server.Option) error) error {
	listener, err := cable.sockets.Listen("tcp", *listen)
	if err != nil {
		return err
	}
	*listen = "127.0.0.1:0"
	tally := &liar.Tally{}
	go d.noteLies(tally)
	return run(func(h *server.Host) {
		h.Network = transport.NewTLS(transport.TLSConfig{
			Trust: h.Trust, Credential: h.Credential.Current, Listener: cabledListener{listener, cable}, Dial: cable.dial,
		})
		if p.Servers != nil {
			h.Network = p.watchBlocks(h.Network, d)
		}
		if slices.Contains(p.Operations, Clocks) {
			h.Loop = p.withCalendar(h.Loop)
		}
		if h.Disk != nil {
			h.Disk = &smallDisk{FS: h.Disk, folder: folder, size: Config{FullDisks: p.FullDisks, Operations: p.Operations}.diskBytes(), filled: p.flag(filled)}
			h.Disk = &spoolDisk{FS: h.Disk, part: p, diary: d}
		}
		liar.Corrupt(h, liar.Config{Lies: p.Lies, Gang: p.Gang, Active: func() bool { return !cable.truthful.Load() }, Tally: tally})
	})
}

// noteLies notes each kind of lie once it has been told.
func (d diary) noteLies(tally *liar.Tally) {
	noted := map[string]bool{}
	for range time.Tick(retryPause) {
		for lie := range tally.Counts() {
			if !noted[lie] {
				noted[lie] = true
				d.note(Entry{Kind: Lied, Note: lie})
			}
		}
	}
}

func (p part) use(ctx context.Context, cable *cable, d diary) error {
	client, err := tallylog.Dial(context.WithoutCancel(ctx), cmp.Or(p.Profile, clusterDir(p.Dir).MemberProfile(p.Member)), tallylog.WithDialer(cable.dial), tallylog.OnLie(d.accuse))
	if err != nil {
		return err
	}
	u := user{part: p, diary: d, client: client, member: devnet.MemberName(p.Member)}
	attempt := map[role]func(context.Context) error{producer: u.produce, worker: u.work, reader: u.read}[p.Role]
	for ctx.Err() == nil {
		err := attempt(ctx)
		if u.noteEnd(ctx, err); err != nil {
			slog.Warn("starting again", "error", err)
			pause(ctx, retryPause)
		}
	}
	return client.Close()
}
