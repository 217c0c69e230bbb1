package kafka

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/host/account"
	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/quirks"
)

const (
	maxProduceBytes = 100 << 20
	maxRequestBytes = 1 << 20 // of any other kind
	// maxPipelined is how many of a connection's requests may await their answers.
	maxPipelined = 64
	// transferTimeout bounds a handshake, and the reading or writing of one message.
	transferTimeout = 30 * time.Second
	idleTimeout     = 10 * time.Minute
	// keptBuffer is the largest buffer that is used again.
	keptBuffer = 8 << 20
)

var errProtocol = errors.New("not a request that can be answered")

// conn is one client's connection. One goroutine reads requests and starts appends, so
// that many are under way at once. Another does all else, in the order of the requests,
// but leaves it to a third to wait for commits.
type conn struct {
	*Gateway
	number  uint64
	socket  net.Conn
	link    context.Context // ends with the connection
	origin  string
	process func() account.Process // looked up once, and only for a client that reads
	self    address
	turns   chan turn
	spacing spacing

	stopping  context.Context // ends when the gateway is to read no more requests
	afterlife context.Context // of its numbered batches
	giveUp    func()          // ends that
	producer  int64           // of the last of those, under the lock of senders
	appending sync.WaitGroup  // requests that want answers
	produces  atomic.Bool     // a produce request has been read
	orderly   atomic.Bool     // its end is not to be a reset

	// These belong to the reading goroutine.
	appends      *appender.Conn
	givenName    string // of its library, if any
	givenVersion string
	warned       bool // of keys with acks=0
	turnedAway   bool // it has failed to sign in

	// These belong to the answering one.
	// member is the consumer whose id it last carried. That does not make its fetches that one's.
	member     *consumer.Consumer
	soughtBack map[int32]uint64 // by strand, since it last joined
	retried    retriedCommits
	turnedBack bool
	answered   time.Time
	promised   promise // by the handler that has just run, if it has a keep
	fetches    *fetches
	walk       walk
}

// call is one request's context.
type call struct {
	*conn
	quirks.Quirks
	clientID string
}

// turn is a request that awaits its answer. If that is nil, none is sent.
type turn struct {
	key         kmsg.Key
	correlation int32
	answer      func(context.Context) kmsg.Response
}

func (g *Gateway) serve(ctx, stopping context.Context, socket net.Conn) {
	link, hangUp := context.WithCancel(ctx)
	defer hangUp()
	c := &conn{Gateway: g, number: g.accepted.Add(1), socket: socket, link: link, stopping: stopping, turns: make(chan turn, maxPipelined)}
	c.process, c.soughtBack = sync.OnceValue(c.findProcess), map[int32]uint64{}
	context.AfterFunc(link, c.close)
	defer context.AfterFunc(stopping, func() { c.stopReading(hangUp) })()
	if err := c.greet(); err != nil {
		if link.Err() == nil {
			c.endInOrder()
		}
		g.warn("refused a connection", "from", socket.RemoteAddr(), "error", err)
		return
	}
	// Only now does it count, so that strangers take no client's place.
	if !g.connections.TryAcquire(1) {
		g.warn("refused a connection", "limit", maxConnections)
		return
	}
	defer g.connections.Release(1)
	g.metrics.connections.Inc()
	defer g.metrics.connections.Dec()
	c.afterlife, c.giveUp = context.WithCancel(ctx)
	defer c.giveUp()
	c.appends = c.appender.NewConn()
	go func() {
		defer hangUp()
		// A client that wants no acknowledgements may be gone before its batches are sent.
		if err := c.readRequests(ctx); errors.Is(err, errProtocol) {
			c.drop(err)
		}
		if stopping.Err() == nil {
			hangUp()
		}
		close(c.turns)
		c.ignoreRequests()
	}()
	c.fetches = newFetches(c.Clients, g.backlogs)
	c.answerRequests(hangUp)
	c.fetches.close()
	c.tellOfHangUp()
	c.linger()
	c.finishAppends()
}

// greet admits the client, and learns who it is and where it should find the gateway.
func (c *conn) greet() error {
	delay, leave := c.lobby.Enter(waiting{c.socket})
	if leave == nil {
		return errors.New("its host dials too often")
	}
	defer leave()
	time.Sleep(delay)
	ctx, cancel := context.WithTimeout(c.link, transferTimeout)
	defer cancel()
	c.origin, _, _ = net.SplitHostPort(c.socket.RemoteAddr().String())
	reached, _ := parseAddress(c.socket.LocalAddr().String())
	if secure, ok := c.socket.(secureConn); ok {
		if secure.stale != nil {
			c.warn("keeping the old TLS files", "error", secure.stale)
		}
		if err := secure.HandshakeContext(ctx); err != nil {
			return err
		}
		secure.lift()
		if shown := secure.ConnectionState().PeerCertificates; len(shown) > 0 {
			c.origin += " " + namesOf(shown[0])
		} else if c.Users == nil {
			return errors.New("the gateway has neither a CA for clients nor users")
		}
		reached.host = secure.hostFor(reached.host)
	} else if c.Users == nil {
		if err := account.Check(ctx, c.socket); err != nil {
			return fmt.Errorf("without TLS or passwords, only programs of the gateway's own user get in: %w", err)
		}
	}
	if err := c.signIn(ctx); err != nil {
		return err
	}
	c.lobby.Admitted(c.socket)
	c.self = cmp.Or(c.advertised, reached)
	return nil
}

func (c *conn) readRequests(ctx context.Context) error {
	r := bufio.NewReader(c.socket)
	for {
		t, err := c.nextRequest(ctx, r)
		if err != nil {
			return err
		}
		c.turns <- t
	}
}

func (c *conn) nextRequest(ctx context.Context, r io.Reader) (turn, error) {
	if err := c.readFor(idleTimeout); err != nil {
		return turn{}, err
	}
	var head [6]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return turn{}, err
	}
	size, key := int64(binary.BigEndian.Uint32(head[:]))-2, kmsg.Key(binary.BigEndian.Uint16(head[4:]))
	limit := int64(maxRequestBytes)
	switch {
	case c.Users != nil && key != kmsg.ApiVersions && key != kmsg.SASLHandshake && key != kmsg.SASLAuthenticate:
		return turn{}, errSignIn
	case c.Users != nil:
		limit = maxSignInBytes
	case key == kmsg.Produce:
		limit = maxProduceBytes
	}
	if size < 0 || size > limit {
		return turn{}, fmt.Errorf("%w: it has %d bytes, and the most is %d", errProtocol, size, limit)
	}
	return c.readRequest(ctx, r, key, size)
}

func (c *conn) readRequest(ctx context.Context, r io.Reader, key kmsg.Key, size int64) (turn, error) {
	if size > maxRequestBytes {
		held := c.requestMemory.ask(size, c.Gateway)
		defer held.repay()
		if err := held.await(ctx); err != nil {
			return turn{}, err
		}
	}
	frame := make([]byte, size)
	if key == kmsg.Produce {
		c.produces.Store(true)
	}
	if err := c.readFor(transferTimeout); err != nil {
		return turn{}, err
	}
	if _, err := io.ReadFull(r, frame); err != nil {
		return turn{}, err
	}

	request, b := key.Request(), kbin.Reader{Src: frame}
	if request == nil {
		return turn{}, fmt.Errorf("%w: Kafka has no API %d", errProtocol, key)
	}
	request.SetVersion(b.Int16())
	t, call := turn{key: key, correlation: b.Int32()}, call{conn: c}
	if id := b.NullableString(); id != nil {
		call.clientID = *id
	}
	call.Quirks = quirks.Of(quirks.Client{ID: call.clientID, Software: c.givenName, Release: c.givenVersion, Key: key, Version: request.GetVersion()})
	if request.IsFlexible() {
		kmsg.SkipTags(&b)
	}
	if !b.Ok() {
		return turn{}, fmt.Errorf("%w: its header is cut short", errProtocol)
	}
	var err error
	t.answer, err = call.begin(ctx, request, b.Src)
	return t, err
}

// drop closes the connection, which is how Kafka refuses what it cannot answer.
func (c *conn) drop(err error) {
	c.warn("closed a connection", "from", c.socket.RemoteAddr(), "error", err)
	if errors.Is(err, errProtocol) {
		c.endInOrder()
	}
	c.close()
}
