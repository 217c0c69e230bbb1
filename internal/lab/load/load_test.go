package load

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/report"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// memoryLog is a Peer with one lane, which calls the handler from inside Send.
type memoryLog struct {
	// before runs at the start of each Send, and change on each record that is delivered.
	before func()
	change func(*tallylog.Record)

	mu     sync.Mutex
	end    uint64
	handle tallylog.Handler
}

type memorySession struct {
	log     *memoryLog
	member  string
	records []tallylog.Record
	pending chan [2]uint64
}

func (l *memoryLog) Open(member, window int) (Session, error) {
	return &memorySession{log: l, member: devnet.MemberName(member), pending: make(chan [2]uint64, window+2)}, nil
}

func (l *memoryLog) Work(_ context.Context, _ scenario.Worker, handle tallylog.Handler) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.handle = handle
	return nil
}

func (s *memorySession) Send(ctx context.Context, events []tallylog.Event) error {
	l := s.log
	l.before()
	l.mu.Lock()
	defer l.mu.Unlock()
	s.pending <- [2]uint64{l.end, l.end + uint64(len(events))}
	s.records = s.records[:0]
	for i, e := range events {
		s.records = append(s.records, tallylog.Record{Offset: l.end, Key: e.Key, Value: e.Value, Headers: e.Headers, Member: s.member, Timestamp: e.Timestamp})
		l.change(&s.records[i])
		l.end++
	}
	return l.handle(ctx, tallylog.Batch{Fence: tallylog.Fence{Epoch: 1}, Events: s.records})
}

func (s *memorySession) Outcome(_ context.Context, positions []tallylog.Position) ([]tallylog.Position, error) {
	for span := <-s.pending; span[0] < span[1]; span[0]++ {
		positions = append(positions, tallylog.Position{Offset: span[0]})
	}
	return positions, nil
}

func (*memorySession) Close() {}

// play runs four seconds of load on the log. It gives the log the run's clock to stall by.
func play(t testing.TB, stall func(*clock.Clock), change func(*tallylog.Record), changes ...string) *report.Report {
	return playWith(t, func(*Config) {}, stall, change, changes...)
}

func playWith(t testing.TB, edit func(*Config), stall func(*clock.Clock), change func(*tallylog.Record), changes ...string) *report.Report {
	var s *scenario.Scenario
	result := playLoad(t, func(cfg *Config) { edit(cfg); s = cfg.Scenario }, stall, change, changes...)
	r, err := report.New(s, []string{""}, &record.Run{Loads: []*record.Load{result}})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func playLoad(t testing.TB, edit func(*Config), stall func(*clock.Clock), change func(*tallylog.Record), changes ...string) *record.Load {
	s, err := scenario.Parse("test", []byte(`setup = "100ms"
		duration = "4s"
		warm_up = "0s"
		drain = "400ms"
		load = {rate = 2000, producers = 4}
		groups = [{name = "g", workers = 1}]`), changes...)
	if err != nil {
		t.Fatal(err)
	}
	origin, all := time.Now().Add(s.Setup.Duration), Part{Of: 1}
	c := clock.New(origin)
	log := &memoryLog{before: func() { stall(c) }, change: change}
	cfg := Config{Share: Share{Producers: all, Workers: all}, Scenario: s, Clock: c, Origin: origin, Peer: log}
	edit(&cfg)
	return Run(t.Context(), cfg)
}

func never(*clock.Clock)         {}
func unchanged(*tallylog.Record) {}

func stallBetween(from, to time.Duration) func(*clock.Clock) {
	return func(c *clock.Clock) {
		if now := c.Now(); now >= from {
			time.Sleep(to - now)
		}
	}
}

func TestAStallDelaysEveryEventThatWasDueAndDropsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		healthy, stalled := play(t, never, unchanged), play(t, stallBetween(time.Second, 2*time.Second), unchanged)
		if !healthy.Passed || healthy.Due < 7600 || healthy.Due > 8400 || time.Duration(healthy.P99) > 2*sendEvery {
			t.Errorf("healthy: %+v", healthy)
		}
		// A quarter of the events wait for up to a second, so the worst hundredth wait over 0.96 s.
		if p99 := time.Duration(stalled.P99); !stalled.Passed || p99 < 940*time.Millisecond || p99 > time.Second {
			t.Errorf("stalled: %+v", stalled)
		}
		for _, gap := range []report.Millis{stalled.AckGap, stalled.ProducerWait, stalled.UnmovedStall} {
			if (time.Duration(gap) - time.Second).Abs() > 20*time.Millisecond {
				t.Errorf("a stall of one second shows as %v", gap)
			}
		}
	})
}

func TestEventsThatWereNeverSentAreDueAndInfinitelyLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := play(t, stallBetween(3*time.Second, 4200*time.Millisecond), unchanged)
		if r.Passed || r.Due < 7600 || r.Undelivered < 1800 || time.Duration(r.P99) != record.Never {
			t.Errorf("got %+v", r)
		}
	})
}

func TestASlowWorkerHandlesItsShareOfTheLoadAndItsBacklogCountsAsLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := play(t, never, unchanged, "load.producers=1", "drain=20s", `groups.0.slow=[{share=1, at="1s", speed=0.5}]`)
		// The last 3 s of load take 6 s.
		if bySecond := r.RateBySecond; !r.Passed || bySecond[0] < 1800 || bySecond[3] < 700 || bySecond[3] > 1300 || (time.Duration(r.P99)-3*time.Second).Abs() > 400*time.Millisecond {
			t.Errorf("got %+v", r)
		}
	})
}

func TestASilentSitesClientsAreCheckedAndLeftOutOfTheFigures(t *testing.T) {
	for silent, leftOut := range map[int]float64{0: 0.75, 2: 0.75 / 4, 1: 0} { // the worker is member 0's
		synctest.Test(t, func(t *testing.T) {
			r := playWith(t, func(cfg *Config) {
				cfg.Silenced = func(member int) []check.Span {
					if member != silent || cfg.Clock.Now() < time.Second {
						return nil
					}
					return []check.Span{{From: time.Second, To: 2 * time.Second}}
				}
			}, never, unchanged)
			worst := slices.Max(slices.Concat(r.P99BySecond, r.P99ByMember, []report.Millis{r.AckP99, r.Steady}))
			if !r.Passed || r.Matched != r.Due || math.Abs(float64(r.LeftOut)/float64(r.Due)-leftOut) > 0.02 || time.Duration(worst) > 2*sendEvery {
				t.Errorf("member %d: got %+v", silent, r)
			}
		})
	}
}

func TestAProcessAtASiteRunsOnlyItsMembersClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := playWith(t, func(cfg *Config) { cfg.Site = "B" }, never, func(r *tallylog.Record) {
			if r.Member != devnet.MemberName(0) && r.Member != devnet.MemberName(4) {
				t.Errorf("%s sent an event", r.Member)
			}
		}, `network.sites=["B","A","C","D","B","A","C"]`, "load.values=payments")
		if !r.Passed || r.Matched < 3700 || r.Matched > 4300 {
			t.Errorf("got %+v", r)
		}
	})
}

func TestPayloadCountsOnlyWhatWasAcknowledgedWhileTheLoadLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := playLoad(t, func(*Config) {}, stallBetween(3*time.Second, 4010*time.Millisecond), unchanged, "warm_up=1s", "load.min_size=1000", "load.max_size=1000")
		if got := l.Sent.Payload; got < 3_800_000 || got > 4_300_000 {
			t.Errorf("two seconds of 2 MB/s count as %d bytes", got)
		}
	})
}

func TestAChangeToAnyPartOfOneEventIsFound(t *testing.T) {
	for part, change := range map[string]func(*tallylog.Record){
		"value":     func(r *tallylog.Record) { r.Value = append(bytes.Clone(r.Value[1:]), r.Value[0]) },
		"key":       func(r *tallylog.Record) { r.Key = nil },
		"member":    func(r *tallylog.Record) { r.Member = devnet.MemberName(6) },
		"timestamp": func(r *tallylog.Record) { r.Timestamp = r.Timestamp.Add(1) },
	} {
		synctest.Test(t, func(t *testing.T) {
			r := play(t, never, func(r *tallylog.Record) {
				if r.Offset == 5000 {
					change(r)
				}
			})
			if r.Violations != 1 {
				t.Errorf("%s: violations %v", part, r.ViolationDetails)
			}
		})
	}
}

func TestWorkersCheckEventsOwnSignatures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signed := []string{"load.signed=true", "load.rate=20"}
		good, bad := play(t, never, unchanged, signed...), play(t, never, func(r *tallylog.Record) { r.Headers[0].Value[0]++ }, signed...)
		if !good.Passed || bad.Passed {
			t.Errorf("problems %q with good signatures, and %q with bad", good.Problems, bad.Problems)
		}
	})
}

func TestAFrozenWorkersSocketsStayOpenAndAKilledOnesClose(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	p := plug{sockets: transport.SystemSockets{}}
	near, err := p.dial(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	hear := func(patience time.Duration) error {
		_ = far.SetDeadline(time.Now().Add(patience))
		_, err := far.Read(make([]byte, 1))
		return err
	}

	p.silence()
	_, _ = near.Write([]byte("goodbye"))
	_ = near.Close()
	if err := hear(50 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("frozen: the far end got %v", err)
	}
	p.cut()
	if err := hear(time.Minute); !errors.Is(err, io.EOF) {
		t.Errorf("killed: the far end got %v", err)
	}
	if _, err := p.dial(t.Context(), "tcp", listener.Addr().String()); err == nil {
		t.Error("a dead worker dialled")
	}
}

// BenchmarkTheLoadAlone gives the CPU that the lab itself spends on making, timing and checking an event.
func BenchmarkTheLoadAlone(b *testing.B) {
	before, events := record.OwnUsage().CPU, uint64(0)
	for b.Loop() {
		events += play(b, never, unchanged, "load.rate=400000", "load.producers=210", "overload=true").Matched
	}
	b.ReportMetric(float64(record.OwnUsage().CPU-before)/float64(events), "cpu-ns/event")
	b.ReportMetric(float64(events)/float64(b.N), "events/op")
}
