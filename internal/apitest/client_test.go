package apitest

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"log"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func firstError[T any](all iter.Seq2[T, error]) error {
	for _, err := range all {
		return err
	}
	return nil
}

// Most of these are encoded on the client's own goroutine, where a panic ends the program.
func TestEveryCallRefusesBadArguments(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const bad = "z\xfcrich"
		cluster, ctx, all := OneLane(t, "a"), t.Context(), []string{"*"}
		c, err := tallylog.Dial(ctx, cluster.AdminProfile(), tallylog.WithLogger(nil), tallylog.OnLie(nil), tallylog.WithDialer(nil), madeup.Dialer(t))
		must(t, err)
		defer func() { _ = c.Close() }()
		member := cluster.Client(0)
		p, err := member.OpenProducer(ctx, "")
		must(t, err)
		run := func(config tallylog.WorkerConfig) error {
			w, err := member.NewWorker(config, func(context.Context, tallylog.Batch) error { return nil })
			if err != nil {
				return err
			}
			return w.Run(ctx)
		}
		propose := func(change tallylog.Change) error { return errorOf(c.Admin().Propose(ctx, "", change)) }
		for name, err := range map[string]error{
			"OpenProducer":     errorOf(member.OpenProducer(ctx, bad)),
			"ForgetProducer":   member.ForgetProducer(ctx, bad),
			"Send":             errorOf(p.Send(ctx, nil, tallylog.Event{Topic: bad})),
			"Wait":             errorOf(tallylog.Pending{}.Wait(ctx)),
			"Producers":        errorOf(member.Producers(ctx, bad)),
			"DescribeGroup":    errorOf(member.DescribeGroup(ctx, bad)),
			"DescribeTopic":    errorOf(member.DescribeTopic(ctx, bad)),
			"OffsetsAt":        errorOf(member.OffsetsAt(ctx, bad, time.Now())),
			"OpenReader":       errorOf(member.OpenReader(ctx, bad, func() {})),
			"OpenReader, nil":  errorOf(member.OpenReader(ctx, tallytest.Topic, nil)),
			"Read":             firstError(member.Read(ctx, tallylog.Span{Topic: bad})),
			"Ledger":           firstError(member.Ledger(ctx, tallylog.HistoryFilter{Group: bad})),
			"Moves":            firstError(member.Moves(ctx, tallylog.HistoryFilter{Group: bad})),
			"Rejected":         firstError(member.Rejected(ctx, tallylog.HistoryFilter{Group: bad})),
			"Prove":            errorOf(member.Prove(ctx, bad, 0, 0)),
			"Prove, lane":      errorOf(member.Prove(ctx, tallytest.Topic, -1, 0)),
			"ProveLie":         errorOf(member.ProveLie(ctx, -1)),
			"Hold":             errorOf(member.Hold(ctx, tallylog.HolderConfig{Group: bad, OnChange: func() {}, OnEvents: func() {}})),
			"Run":              run(tallylog.WorkerConfig{Group: bad}),
			"Run, topic":       run(tallylog.WorkerConfig{Group: tallytest.Group, Topic: bad}),
			"Run, name":        run(tallylog.WorkerConfig{Group: tallytest.Group, Name: bad}),
			"Approve":          errorOf(c.Admin().Approve(ctx, bad)),
			"Withdraw":         c.Admin().Withdraw(ctx, bad),
			"Revoke":           c.Admin().Revoke(ctx, bad),
			"Change":           propose(tallylog.Change{}),
			"CreateTopic":      propose(tallylog.CreateTopic(tallylog.TopicConfig{Name: bad, Lanes: 1, Writers: all, Readers: all})),
			"CreateGroup":      propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: bad, Topic: tallytest.Topic, Members: all}, nil)),
			"MoveMember":       propose(tallylog.MoveMember(c.Member(), bad+":7400")),
			"SetStores":        propose(tallylog.SetStores(c.Member(), bad+":7400")),
			"ReplaceMember":    propose(tallylog.ReplaceMember(tallylog.Card{})),
			"ChangeCA":         propose(tallylog.ChangeCA(tallylog.Card{})),
			"UpdateGroup, nil": propose(tallylog.UpdateGroup(tallytest.Group, nil)),
			"UpdateTopic, nil": propose(tallylog.UpdateTopic(tallytest.Topic, nil)),
			"UpdateSettings":   propose(tallylog.UpdateSettings(nil)),
		} {
			if err == nil || errors.Is(err, tallylog.ErrUnknown) {
				t.Errorf("%s gave %v", name, err)
			}
		}
	})
}

func TestCallbacksMayCallTheClientAndBlock(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		client := OneLane(t, "a", "b", "c").Client(0)
		var granted atomic.Bool
		described, release := make(chan error, 3), make(chan struct{})
		handled := make(chan bool, 3)
		leave, result := RunWorker(t, client, tallylog.WorkerConfig{
			MaxBatch: 1,
			OnGrant: func(tallylog.Fence) {
				time.Sleep(100 * time.Millisecond)
				granted.Store(true)
			},
			OnCommit: func(tallylog.Commit) {
				_, err := client.DescribeGroup(context.Background(), tallytest.Group)
				described <- err
				<-release
			},
		}, func(context.Context, tallylog.Batch) error {
			handled <- granted.Load()
			return nil
		})
		if !<-handled {
			t.Error("the handler was called before OnGrant returned")
		}
		if err := <-described; err != nil {
			t.Errorf("a call from OnCommit gave %v", err)
		}
		for committed := uint64(0); committed < 3; {
			info, err := client.DescribeGroup(t.Context(), tallytest.Group)
			if err != nil {
				t.Fatalf("while OnCommit blocks: %v", err)
			}
			committed = info.Lanes[0].Committed
		}
		close(release)
		if leave(); result() != nil {
			t.Error(result())
		}
	})
}

func TestAReadersCallbackMayCallTheClient(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		client := OneLane(t, "a").Client(0)
		described := make(chan error, 1)
		reader, err := client.OpenReader(t.Context(), tallytest.Topic, func() {
			_, err := client.DescribeTopic(context.Background(), tallytest.Topic)
			select {
			case described <- err:
			default:
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		defer reader.Close()
		if _, err := reader.Open(0, 0); err != nil {
			t.Fatal(err)
		}
		if err := <-described; err != nil {
			t.Error(err)
		}
	})
}

// This is for the race detector, or a panic, to fail.
func TestCloseIsSafeWhileConnectionsOpen(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{})
	var closing sync.WaitGroup
	for range 4 {
		closing.Go(func() {
			for pause := range 20 {
				client := cluster.Client(0)
				time.Sleep(time.Duration(pause) * time.Millisecond / 2)
				if err := client.Close(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	closing.Wait()
}

func TestAClientTimesItsStagesAndSaysWhyItLeavesARelayOrSource(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	var log bytes.Buffer
	client, err := tallylog.Dial(ctx, cluster.Profile(0), tallylog.WithLogger(slog.New(slog.NewTextHandler(&log, nil))))
	must(err)
	defer func() { _ = client.Close() }()
	await := func(what string, done func(tallylog.Stats) bool) {
		t.Helper()
		for ; !done(client.Stats()); time.Sleep(10 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("%s never happened: %+v", what, client.Stats())
			}
		}
	}
	const pause = 20 * time.Millisecond
	worker, err := client.NewWorker(tallylog.WorkerConfig{Group: tallytest.Group}, func(context.Context, tallylog.Batch) error {
		time.Sleep(pause)
		return nil
	})
	must(err)
	var working sync.WaitGroup
	working.Go(func() { _ = worker.Run(ctx) })
	producer, err := client.OpenProducer(ctx, "outbox")
	must(err)
	event := tallylog.Event{Topic: tallytest.Topic}
	_, err = producer.Send(ctx, nil, event, event, event)
	must(err)
	await("the commit", func(s tallylog.Stats) bool { return s.Commit.Events == 3 && s.BatchTrip.Events == 3 })
	// A worker that a busy machine made expire is given the events again.
	if s := client.Stats(); s.Buffer.Events != 3 || s.Copies.Events < 3 || s.HandlerWait.Events < 3 || s.Handler.Seconds < 3*pause.Seconds() || s.Busy == 0 {
		t.Errorf("got %+v", s)
	}

	for member := range 4 {
		must(cluster.StopBroker(member))
	}
	await("leaving the relay and sources", func(s tallylog.Stats) bool {
		return len(s.RelaysLeft) > 0 && s.SourcesDropped["the connection ended"] > 0
	})
	must(client.Close())
	working.Wait()
	for _, line := range []string{
		`msg="the producer left its relay" reason="the connection failed`,
		`msg="the consumer dropped a source" reason="the connection ended" broker=`,
	} {
		if !strings.Contains(log.String(), line) {
			t.Errorf("the log lacks %s:\n%s", line, &log)
		}
	}
}

func returnsWithin(d time.Duration, call func()) bool {
	returned := make(chan struct{})
	go func() {
		call()
		close(returned)
	}()
	select {
	case <-returned:
		return true
	case <-time.After(d):
		return false
	}
}

func TestASecondCloseOfAProducerEndsWithItsOwnContext(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{})
		p, err := cluster.Client(0).OpenProducer(t.Context(), "")
		must(t, err)
		must(t, cluster.StopBroker(2))
		must(t, cluster.StopBroker(3))
		_, err = p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic})
		must(t, err)
		go func() { _ = p.Close(t.Context()) }()
		time.Sleep(time.Second)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if !returnsWithin(15*time.Second, func() { _ = p.Close(ctx) }) {
			t.Error("Close has not returned, 14 s after its context ended")
		}
	})
}

// The caller passes over all from offset 1 on. Commit takes such an offset, and stops at what the stream has received.
func TestAnOpenEndedGapDoesNotHangTheClient(t *testing.T) {
	t.Parallel()
	cluster := OneLane(t, "a", "b", "c")
	c, err := tallylog.Dial(t.Context(), cluster.Profile(0))
	must(t, err)
	ring, until := News()
	h, err := c.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
	must(t, err)
	until(func() bool { return h.Lanes()[0] != nil })
	l := h.Lanes()[0]
	until(Gives(l.Stream, 2, "c"))
	l.CommitPast(math.MaxUint64, []tallylog.Gap{{From: 1, To: math.MaxUint64}}, "passed over")
	if !returnsWithin(15*time.Second, func() { _ = c.Close() }) {
		t.Error("the client's loop spins, and even Client.Close does not return")
	}
}

func TestAReadSinceATimeToComeYieldsNoEarlierEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := OneLane(t, "a").Client(0)
		p, err := c.OpenProducer(t.Context(), "")
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				_, _ = p.Send(ctx, nil, tallylog.Event{Topic: tallytest.Topic})
			}
		}()
		since := time.Now().Add(time.Hour)
		for record, err := range c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, Since: since}) {
			if err == nil && record.Appended.Before(since) {
				t.Fatalf("it gave offset %d, which was appended %v before Since", record.Offset, since.Sub(record.Appended).Round(time.Minute))
			}
		}
	})
}

// OnChange is the only way for a bridge to learn that it should look at Err.
func TestAHolderAndAStreamAreToldThatTheirClientClosed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := OneLane(t, "a").Client(0)
		ring, until := News()
		h, err := c.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
		must(t, err)
		until(func() bool { return h.Lanes()[0] != nil })
		l := h.Lanes()[0]
		until(Gives(l.Stream, 0, "a"))
		time.AfterFunc(2*time.Second, func() { _ = c.Close() })
		if !returnsWithin(15*time.Second, func() { until(func() bool { return h.Err() != nil }) }) {
			t.Error("OnChange was not called when the holder stopped")
		}
		if _, err := l.Peek(1); err == nil {
			t.Error("the stream of a closed client says that more may come")
		}
	})
}

func TestAClientGivenNoLoggerLogsNothingRoutine(t *testing.T) {
	logs := func(options ...tallylog.Option) bool {
		file, err := os.Create(filepath.Join(t.TempDir(), "log"))
		must(t, err)
		defer func() { _ = file.Close() }()
		defer log.SetOutput(log.Writer())
		log.SetOutput(file)
		cluster := tallytest.New(t, tallytest.Config{})
		c := madeup.Dial(t, cluster.Profile(0), options...)
		p, err := c.OpenProducer(t.Context(), "")
		must(t, err)
		for sent := range 2 {
			if sent == 1 {
				must(t, cluster.StopBroker(0))
			}
			pending, err := p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic})
			must(t, err)
			must(t, errorOf(pending.Wait(t.Context())))
		}
		must(t, c.Close())
		text, err := os.ReadFile(file.Name())
		must(t, err)
		return strings.Contains(string(text), "INFO the producer left its relay")
	}
	if unasked, asked := logs(), logs(tallylog.WithLogger(slog.Default())); unasked || !asked {
		t.Errorf("routine lines are logged: %v unasked, and %v if asked", unasked, asked)
	}
}
