package apitest

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestClosingWithAnEndedContextDoesNotCallSendsRefused(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{})
		client := cluster.Client(0)
		p, err := client.OpenProducer(t.Context(), "")
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Disconnect(client)()
		ctx, cancel := context.WithCancel(t.Context())
		_, err = p.Send(ctx, nil, tallylog.Event{Topic: "payments"})
		cancel()
		if err != nil {
			t.Fatal(err)
		}
		if err := p.Close(ctx); !errors.Is(err, tallylog.ErrUnknown) || errors.Is(err, tallylog.ErrRefused) {
			t.Errorf("got %v", err)
		}
	})
}

func TestATimestampIsStoredExactlyOrRefused(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		client := madeup.Cluster(t, tallytest.Config{Lanes: 1}).Client(0)
		p, err := client.OpenProducer(t.Context(), "")
		if err != nil {
			t.Fatal(err)
		}
		inYear := func(year int) tallylog.Event {
			return tallylog.Event{Topic: tallytest.Topic, Timestamp: time.Date(year, 1, 1, 0, 0, 0, 1, time.UTC)}
		}
		for _, year := range []int{1677, 2263, 9999} {
			if _, err := p.Send(t.Context(), nil, inYear(year)); !errors.Is(err, tallylog.ErrRefused) || !errors.Is(err, tallylog.ErrInvalid) {
				t.Errorf("the year %d gave %v", year, err)
			}
		}
		sent := []tallylog.Event{inYear(1678), inYear(2262)}
		if _, err := p.Send(t.Context(), nil, sent...); err != nil || p.Close(t.Context()) != nil {
			t.Fatal("the producer did not go on:", err)
		}
		got, err := Collect(client.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
		if err != nil || !slices.EqualFunc(got, sent, func(r tallylog.Record, e tallylog.Event) bool { return r.Timestamp.Equal(e.Timestamp) }) {
			t.Errorf("got %+v, %v", got, err)
		}
	})
}

func TestFlushWaitsForEveryEarlierSend(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{})
		client := cluster.Client(0)
		p, err := client.OpenProducer(t.Context(), "")
		if err != nil || p.Flush(t.Context()) != nil {
			t.Fatal("with nothing sent:", err)
		}
		reconnect := cluster.Disconnect(client)
		sends := make([]tallylog.Pending, 5)
		for i := range sends { // each fills a batch
			if sends[i], err = p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Value: make([]byte, 200<<10)}); err != nil {
				t.Fatal(err)
			}
		}
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if err := p.Flush(ended); !errors.Is(err, tallylog.ErrUnknown) {
			t.Errorf("while cut off: %v", err)
		}
		reconnect()
		if err := p.Flush(t.Context()); err != nil {
			t.Fatal(err)
		}
		for i, send := range sends {
			if _, err := send.Wait(ended); err != nil {
				t.Errorf("send %d: %v", i, err)
			}
		}
	})
}

// narrowLink is a proxy on loopback whose connections share so many bytes a second, each way.
type narrowLink struct {
	down, up pipe
}

type pipe struct {
	bytesPerSecond int
	mu             sync.Mutex
	freeAt         time.Time
}

// carry copies in small pieces, each of which waits for its turn.
func (p *pipe) carry(to, from net.Conn) {
	defer func() { _ = to.Close() }()
	for piece := make([]byte, 4<<10); ; {
		n, err := from.Read(piece)
		p.mu.Lock()
		if earliest := time.Now().Add(-10 * time.Millisecond); p.freeAt.Before(earliest) {
			p.freeAt = earliest
		}
		p.freeAt = p.freeAt.Add(time.Duration(n) * time.Second / time.Duration(p.bytesPerSecond))
		wait := time.Until(p.freeAt)
		p.mu.Unlock()
		time.Sleep(wait)
		if _, failed := to.Write(piece[:n]); err != nil || failed != nil {
			return
		}
	}
}

func (l *narrowLink) dial(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer func() { _ = listener.Close() }()
	server, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	client, err := dialer.DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	near, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	go l.up.carry(server, near)
	go l.down.carry(near, server)
	return client, nil
}

// Each of the event's three copies takes longer over the link than a loan's first term.
func TestALargeEventPassesANarrowProxy(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector, a crowded machine takes minutes")
	}
	t.Parallel()
	const bytesPerSecond = 5_000_000 / 8
	all := []string{"*"}
	cluster := tallytest.New(t, tallytest.Config{
		Members: 7,
		Topics:  []tallylog.TopicConfig{{Name: tallytest.Topic, Lanes: 512, Writers: all, Readers: all}},
		Groups:  []tallylog.GroupConfig{{Name: tallytest.Group, Topic: tallytest.Topic, Members: all}},
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	link := &narrowLink{up: pipe{bytesPerSecond: bytesPerSecond}, down: pipe{bytesPerSecond: bytesPerSecond}}
	c, err := tallylog.Dial(ctx, cluster.Profile(1), tallylog.WithDialer(link.dial))
	must(t, err)
	defer func() { _ = c.Close() }()
	p, err := c.OpenProducer(ctx, "")
	must(t, err)
	pending, err := p.Send(ctx, nil, tallylog.Event{Topic: tallytest.Topic, Value: make([]byte, 1000<<10)})
	must(t, err)
	_, err = pending.Wait(ctx)
	must(t, err)

	waiting, handled := context.WithCancel(ctx)
	defer handled()
	RunWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error {
		handled()
		return nil
	})
	if <-waiting.Done(); ctx.Err() != nil {
		t.Error("the event never reached the handler")
	}
}

func TestAnOpenProducerCannotBeForgotten(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, ctx := madeup.Cluster(t, tallytest.Config{}), t.Context()
		other := cluster.Client(0)
		p, err := cluster.Client(0).OpenProducer(ctx, "outbox")
		if err != nil {
			t.Fatal(err)
		}
		if err := other.ForgetProducer(ctx, "outbox"); !errors.Is(err, tallylog.ErrRefused) || !errors.Is(err, tallylog.ErrConflict) {
			t.Errorf("forgetting an open producer gave %v", err)
		}
		_, err = p.Send(ctx, []byte("7"), tallylog.Event{Topic: tallytest.Topic})
		if err := errors.Join(err, p.Close(ctx), other.ForgetProducer(ctx, "outbox")); err != nil {
			t.Fatalf("the producer was disturbed, or cannot be forgotten once closed: %v", err)
		}
		if p, err = other.OpenProducer(ctx, "outbox"); err != nil || p.Cursor() != nil {
			t.Errorf("the name was not forgotten: %v", err)
		}
	})
}

func TestTheLargestEventOfTheLongestSendCanBeProved(t *testing.T) {
	t.Parallel()
	client := tallytest.New(t, tallytest.Config{Lanes: 1}).Client(0)
	p, err := client.OpenProducer(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	events := slices.Repeat([]tallylog.Event{{Topic: tallytest.Topic}}, batch.MaxEvents+1)
	if _, err := p.Send(t.Context(), nil, events...); !errors.Is(err, tallylog.ErrLimit) {
		t.Errorf("a send over the limit got %v", err)
	}
	events[1].Value = make([]byte, tallylog.MaxEventSize)
	pending, _ := p.Send(t.Context(), nil, events[1:]...) // Wait fails if this did
	if positions, err := pending.Wait(t.Context()); len(positions) != batch.MaxEvents {
		t.Fatalf("got %d positions and %v", len(positions), err)
	}
	proof, err := client.Prove(t.Context(), tallytest.Topic, 0, 0)
	if err == nil {
		_, err = client.Verify(proof)
	}
	if err != nil {
		t.Error(err)
	}
}

// Or a large send would wait for as long as small ones kept coming.
func TestLaterSendsDoNotTakeTheRoomThatOneWaitsFor(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		p, err := cluster.Client(0).OpenProducer(ctx, "")
		must(t, err)
		small, large := tallylog.Event{Topic: tallytest.Topic}, tallylog.Event{Topic: tallytest.Topic, Value: make([]byte, 1e6)}
		send := func(ctx context.Context, events ...tallylog.Event) error {
			_, err := p.Send(ctx, nil, events...)
			return err
		}
		must(t, errors.Join(cluster.StopBroker(2), cluster.StopBroker(3)))
		for range 16 {
			must(t, send(ctx, large))
		}
		// waitFirst returns once a small send, for which there is room, has waited behind a large one.
		waitFirst := func(ctx context.Context) <-chan error {
			sent := make(chan error, 1)
			go func() { sent <- send(ctx, large) }()
			for range 1000 {
				brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
				err := send(brief, small)
				if cancel(); errors.Is(err, tallylog.ErrRefused) {
					return sent
				}
				time.Sleep(10 * time.Millisecond)
			}
			t.Fatal("every small send went ahead")
			return nil
		}

		impatient, giveUp := context.WithCancel(ctx)
		sent := waitFirst(impatient)
		if err := send(ctx, slices.Repeat([]tallylog.Event{large}, 5)...); !errors.Is(err, tallylog.ErrLimit) {
			t.Errorf("a send over the limit got %v", err)
		}
		if giveUp(); !errors.Is(<-sent, tallylog.ErrRefused) {
			t.Error("a send that gave up was not refused")
		}
		must(t, send(ctx, small))

		sent = waitFirst(ctx)
		cluster.StartBroker(2)
		cluster.StartBroker(3)
		must(t, errors.Join(send(ctx, small), <-sent, p.Close(ctx)))
	})
}

// The name is encoded on the client's own goroutine, so a panic there ends the program.
// "tallylog produce payments --resume $'\xff'" does the same.
func TestAProducerNameThatIsNotUTF8IsRefused(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := madeup.Cluster(t, tallytest.Config{}).Client(0)
		for _, name := range []string{"no spaces", "z\xfcrich"} {
			if _, err := c.OpenProducer(t.Context(), name); err == nil {
				t.Errorf("producer %q was opened", name)
			}
			if err := c.ForgetProducer(t.Context(), name); err == nil {
				t.Errorf("producer %q was forgotten", name)
			}
		}
	})
}
