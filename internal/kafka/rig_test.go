package kafka_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

const (
	topic = tallytest.Topic
	group = tallytest.Group
	// patience only keeps a broken test from hanging.
	patience = 90 * time.Second
)

// rig is a cluster, and a gateway of its first member. Inside madeup.Test they run in made-up time, and
// clients must dial through the rig. Stock programs, TLS, floods and large events need real time.
type rig struct {
	testing.TB
	transport.Sockets
	cluster *tallytest.Cluster
	client  *tallylog.Client // of the second member
	address string
	config  kafka.Config
	tls     kafka.TLSFiles
	member  int // whose gateway it is
	// roles, if set, are all that the gateway's certificate has.
	roles identity.Roles
	// limits, if set with roles, are that certificate's.
	limits identity.Limits
	// distance is added to each round trip to a broker.
	distance time.Duration
	gateway  *kafka.Gateway
	answers  *mutable // of the running gateway, if it has no TLS
	// stop ends the gateway in good order.
	stop func()
}

func newRig(t testing.TB, config tallytest.Config, options ...func(*rig)) *rig {
	r := &rig{TB: t, cluster: madeup.Cluster(t, config), address: "127.0.0.1:9092", Sockets: madeup.Sockets(t)}
	if r.Sockets == (transport.SystemSockets{}) {
		r.address = devnet.Loopback(devnettest.Ports(t), 1)[0].Address
	}
	r.client = r.cluster.Client(1)
	r.config = kafka.Config{Timeout: patience, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}
	for _, option := range options {
		option(r)
	}
	r.start()
	t.Cleanup(func() { r.stop() })
	return r
}

// connect returns the way to one gateway's clients, which have the same profile.
func (r *rig) connect() func() (*tallylog.Client, error) {
	profile := r.cluster.Profile(r.member)
	if r.roles != 0 {
		folder, name := must(member.Open(filepath.Dir(profile)))(r), strings.ToLower(rand.Text())
		must(folder.Issue(identity.Peer{Name: name, Roles: r.roles, Limits: r.limits}, time.Hour, config.ProfileFile{IdentityFile: folder.Identity(name)}))(r)
		profile = folder.Path(name + ".toml")
	}
	return func() (*tallylog.Client, error) { return r.connectAs(profile) }
}

func (r *rig) connectAs(profile string) (*tallylog.Client, error) {
	return tallylog.Dial(context.Background(), profile, tallylog.WithLogger(slog.New(slog.DiscardHandler)),
		tallylog.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := r.DialContext(ctx, network, address)
			if err == nil && r.distance > 0 {
				conn = newDistant(conn, r.distance)
			}
			return conn, err
		}))
}

// distant delays all that is written to it.
type distant struct {
	net.Conn
	delay time.Duration
	last  chan struct{} // is closed once the last write has been passed on
}

func newDistant(conn net.Conn, delay time.Duration) *distant {
	d := &distant{conn, delay, make(chan struct{})}
	close(d.last)
	return d
}

func (d *distant) Write(b []byte) (int, error) {
	b, earlier, passed := bytes.Clone(b), d.last, make(chan struct{})
	d.last = passed
	time.AfterFunc(d.delay, func() {
		defer close(passed)
		<-earlier
		_, _ = d.Conn.Write(b) // if it fails, so does a read
	})
	return len(b), nil
}

func (r *rig) start() {
	r.config.Clients = must(pool.Dial(r.connect()))(r)
	gateway := must(kafka.New(r.config))(r)
	var listener net.Listener
	if r.gateway = gateway; r.tls == (kafka.TLSFiles{}) {
		r.answers = &mutable{Listener: must(r.Listen("tcp", r.address))(r)}
		listener = r.answers
	} else {
		listener = must(kafka.Listen(r.address, r.tls))(r)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { gateway.Serve(ctx, listener) })
	r.stop = func() {
		cancel()
		serving.Wait()
		r.config.Clients.Close()
	}
}

// mutable is a listener whose answers can be lost, as those of a gateway that is being killed are.
type mutable struct {
	net.Listener
	muted atomic.Bool
	lost  atomic.Int64
	afar  atomic.Bool // its sockets seem to come from another machine
	// sockets has all that it has accepted, as keys.
	sockets sync.Map
}

// closeAll does what the kernel does for a process that is killed.
func (l *mutable) closeAll() {
	for socket := range l.sockets.Range {
		_ = socket.(net.Conn).Close()
	}
}

func (l *mutable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.sockets.Store(conn, nil)
	if socket, ok := conn.(*net.TCPConn); ok {
		return mutableSocket{socket, l}, nil
	}
	return mutableConn{conn.(inMemory), l}, nil
}

func (l *mutable) write(conn net.Conn, b []byte) (int, error) {
	if l.muted.Load() {
		l.lost.Add(1)
		return len(b), nil
	}
	return conn.Write(b)
}

// mutableConn is a connection in memory.
type mutableConn struct {
	inMemory
	listener *mutable
}

type inMemory interface {
	net.Conn
	InProcess()
	CloseWrite() error
}

func (c mutableConn) Write(b []byte) (int, error) { return c.listener.write(c.inMemory, b) }

// mutableSocket keeps the methods that only the machine's sockets have.
type mutableSocket struct {
	*net.TCPConn
	listener *mutable
}

func (c mutableSocket) Write(b []byte) (int, error) { return c.listener.write(c.TCPConn, b) }

func (c mutableSocket) RemoteAddr() net.Addr {
	if c.listener.afar.Load() {
		return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1}
	}
	return c.TCPConn.RemoteAddr()
}

// beside starts a second gateway, on the same cluster.
func (r *rig) beside(options ...func(*rig)) *rig {
	other := *r
	if other.address = "127.0.0.1:9093"; r.Sockets == (transport.SystemSockets{}) {
		other.address = devnet.Loopback(devnettest.Ports(r.TB), 1)[0].Address
	}
	for _, option := range options {
		option(&other)
	}
	other.start()
	r.Cleanup(func() { other.stop() })
	return &other
}

// crash gives the gateway no chance to tell the cluster anything, and starts another.
func (r *rig) crash() {
	r.config.Clients.Close()
	r.stop()
	r.start()
}

// logged is all that a gateway has logged.
type logged struct {
	mu   sync.Mutex
	text strings.Builder
}

// instead is an option of a rig.
func (l *logged) instead(r *rig) { r.config.Log = slog.New(slog.NewTextHandler(l, nil)) }

func (l *logged) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(b)
}

func (l *logged) has(text string) bool { return l.count(text) > 0 }

func (l *logged) count(text string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Count(l.text.String(), text)
}

// franzKeepsMadeUpTime is set by that library's build tag synctests. Without it, a group's
// client can wait for a mutex whose holder awaits an answer, which stops made-up time for good.
var franzKeepsMadeUpTime bool

func skipUnlessFranzKeepsMadeUpTime(t testing.TB) {
	if !franzKeepsMadeUpTime {
		t.Skip("franz-go's groups need -tags synctests in made-up time")
	}
}

func (r *rig) franz(options ...kgo.Opt) *kgo.Client {
	common := []kgo.Opt{kgo.SeedBrokers(r.address), kgo.DefaultProduceTopic(topic), kgo.MetadataMinAge(100 * time.Millisecond)}
	if r.tls == (kafka.TLSFiles{}) {
		common = append(common, kgo.Dialer(r.DialContext))
	}
	client := must(kgo.NewClient(append(common, options...)...))(r)
	r.Cleanup(client.Close)
	if client.OptValue(kgo.ConsumerGroup) != "" && r.Sockets != (transport.SystemSockets{}) {
		skipUnlessFranzKeepsMadeUpTime(r)
	}
	return client
}

// Dial makes the rig a proxy for sarama.
func (r *rig) Dial(network, address string) (net.Conn, error) {
	return r.DialContext(context.Background(), network, address)
}

// propose has the members change the configuration.
func (r *rig) propose(changes ...tallylog.Change) {
	r.Helper()
	must(madeup.Dial(r.TB, r.cluster.AdminProfile()).Admin().Propose(r.Context(), "", changes...))(r)
}

// stored returns all that the topic holds, as the Go client reads it.
func (r *rig) stored() []tallylog.Record { return r.storedIn(topic) }

func (r *rig) storedIn(topic string) (records []tallylog.Record) {
	for record, err := range r.client.Read(r.Context(), tallylog.Span{Topic: topic, UntilEnd: true}) {
		records = append(records, must(record, err)(r))
	}
	return records
}

// fill appends events to a lane with the Go client.
func (r *rig) fill(lane int, events ...tallylog.Event) { r.fillIn(topic, lane, events...) }

func (r *rig) fillIn(topic string, lane int, events ...tallylog.Event) {
	p := must(r.client.OpenProducer(r.Context(), ""))(r)
	for _, e := range events {
		e.Topic, e.Lane = topic, &lane
		must(p.Send(r.Context(), nil, e))(r)
	}
	must(0, p.Close(r.Context()))(r)
}

func (r *rig) group() *tallylog.GroupInfo {
	return must(r.client.DescribeGroup(r.Context(), group))(r)
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func wantCode(t testing.TB, got int16, want error) {
	if t.Helper(); !errors.Is(kerr.ErrorForCode(got), want) {
		t.Fatalf("the answer is %v, want %v", kerr.ErrorForCode(got), want)
	}
}

// wire is a client that sends just the requests that a test makes.
type wire struct {
	testing.TB
	net.Conn
	format *kmsg.RequestFormatter
}

func (r *rig) dial(clientID string) *wire {
	conn := must(r.Dial("tcp", r.address))(r)
	r.Cleanup(func() { _ = conn.Close() })
	return &wire{r.TB, conn, kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID))}
}

func (w *wire) send(request kmsg.Request) { must(w.Write(w.format.AppendRequest(nil, request, 1)))(w) }

// greet does what every client does first.
func (w *wire) greet() { ask[*kmsg.ApiVersionsResponse](w, &kmsg.ApiVersionsRequest{Version: 3}) }

// frame returns the next answer, less its size.
func (w *wire) frame() ([]byte, error) {
	_ = w.SetReadDeadline(time.Now().Add(patience))
	var size uint32
	if err := binary.Read(w, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	frame := make([]byte, size)
	_, err := io.ReadFull(w, frame)
	return frame, err
}

func (w *wire) receive(response kmsg.Response) {
	w.Helper()
	body := must(w.frame())(w)[4:]
	if response.IsFlexible() && kmsg.Key(response.Key()) != kmsg.ApiVersions {
		body = body[1:]
	}
	must(0, response.ReadFrom(body))(w)
}

func ask[R kmsg.Response](w *wire, request kmsg.Request) R {
	w.Helper()
	w.send(request)
	response := request.ResponseKind()
	w.receive(response)
	return response.(R)
}

// produceRequest has one batch, of records written as VALUE or KEY:VALUE. A negative id is not idempotent.
func produceRequest(id int64, lane, sequence int32, values ...string) *kmsg.ProduceRequest {
	batch := kmsg.RecordBatch{Magic: 2, ProducerID: id, FirstSequence: sequence, NumRecords: int32(len(values))}
	for _, value := range values {
		record := kmsg.Record{Value: []byte(value)}
		if key, value, keyed := strings.Cut(value, ":"); keyed {
			record.Key, record.Value = []byte(key), []byte(value)
		}
		record.Length = int32(len(record.AppendTo(nil)) - 1)
		batch.Records = record.AppendTo(batch.Records)
	}
	batch.Length = int32(len(batch.AppendTo(nil)) - 12)
	batch.CRC = int32(crc32.Checksum(batch.AppendTo(nil)[21:], crc32.MakeTable(crc32.Castagnoli)))
	return &kmsg.ProduceRequest{Version: 9, Acks: -1, TimeoutMillis: int32(patience.Milliseconds()), Topics: []kmsg.ProduceRequestTopic{
		{Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: lane, Records: batch.AppendTo(nil)}}},
	}}
}

func (w *wire) produce(id int64, lane, sequence int32, values ...string) kmsg.ProduceResponseTopicPartition {
	return ask[*kmsg.ProduceResponse](w, produceRequest(id, lane, sequence, values...)).Topics[0].Partitions[0]
}

// fetch asks lane 0 for at most limit bytes.
func (w *wire) fetch(offset int64, limit int32, wait time.Duration) (records []*kgo.Record, code int16) {
	request := &kmsg.FetchRequest{Version: 12, MaxBytes: limit, MaxWaitMillis: int32(wait.Milliseconds()), Topics: []kmsg.FetchRequestTopic{
		{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: offset, PartitionMaxBytes: limit}}},
	}}
	answer := ask[*kmsg.FetchResponse](w, request).Topics[0].Partitions[0]
	fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset}, &answer, kgo.DefaultDecompressor(), nil)
	if answer.ErrorCode == 0 {
		must(0, fetched.Err)(w)
	}
	return fetched.Records, answer.ErrorCode
}

func header(r *kgo.Record, name string) (values []string) {
	for _, h := range r.Headers {
		if h.Key == name {
			values = append(values, string(h.Value))
		}
	}
	return values
}
