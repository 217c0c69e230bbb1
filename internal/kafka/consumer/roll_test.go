package consumer

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

const (
	timeout = 45 * time.Second
	// lapsing is the id of a consumer that lets go of its lanes by itself.
	lapsing = "lapsing"
)

// gateway is a registry that can be started again, and whose consumers have no workers.
type gateway struct {
	*Registry
	t    *testing.T
	path string
}

func (g *gateway) restart() {
	if g.Registry = NewRegistry(nil); g.Recall(g.path) != nil {
		g.t.Fatal("it cannot recall its members")
	}
}

func (g *gateway) join(caller Caller, group, id string) *Consumer {
	time.Sleep(time.Millisecond)
	c := &Consumer{Spec: Spec{Caller: caller, Group: group, ID: id, Timeout: timeout, Lapses: id == lapsing}, joined: time.Now()}
	if err := g.roll.enter(c); err != nil {
		g.t.Fatal(err)
	}
	return c
}

// settle returns a consumer of the caller and group in question that has had its assignment.
func (g *gateway) settle(id string) *Consumer {
	c := g.join(alikeCaller, "g", id)
	c.confirmed.Store(new(time.Now()))
	return c
}

func (g *gateway) expire(c *Consumer) {
	c.left.Store(true)
	g.roll.end(c)
}

func withGateway(t *testing.T, test func(*testing.T, *gateway)) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{t: t, path: filepath.Join(t.TempDir(), "members")}
		g.restart()
		test(t, g)
	})
}

func TestReaderIsServedOnlyOnceEveryConsumerLikeItIsAccountedFor(t *testing.T) {
	for name, c := range map[string]struct {
		// before returns the consumers that go on sending heartbeats.
		before func(*gateway) []*Consumer
		served bool
	}{
		"it is heard":               {func(g *gateway) []*Consumer { return []*Consumer{g.settle("a")} }, true},
		"it is silent":              {func(g *gateway) []*Consumer { g.settle("a"); return nil }, false},
		"it expired":                {func(g *gateway) []*Consumer { g.expire(g.settle("a")); return nil }, false},
		"the gateway restarted":     {func(g *gateway) []*Consumer { g.settle("a"); g.restart(); g.restart(); return nil }, false},
		"it lapsed":                 {func(g *gateway) []*Consumer { g.expire(g.settle(lapsing)); return nil }, true},
		"it lapsed after a restart": {func(g *gateway) []*Consumer { g.settle(lapsing); g.restart(); return nil }, true},
		"it left":                   {func(g *gateway) []*Consumer { g.settle("a"); g.Farewell("g", "a"); g.restart(); return nil }, true},
		"it never had a lane":       {func(g *gateway) []*Consumer { g.expire(g.join(alikeCaller, "g", "a")); return nil }, true},
		"it is of another id":       {func(g *gateway) []*Consumer { g.join(Caller{ClientID: "own"}, "g", "a"); return nil }, true},
		"it is of another topic": {func(g *gateway) []*Consumer {
			g.join(alikeCaller, "other", "a")
			return nil
		}, true},
		"it joined again": {func(g *gateway) []*Consumer {
			g.settle("a")
			g.restart()
			return []*Consumer{g.settle("b")}
		}, true},
		"it was started again before it expired": {func(g *gateway) []*Consumer {
			killed, next := g.settle("a"), g.settle("b")
			g.expire(killed)
			return []*Consumer{next}
		}, true},
		"it expired beside an older one": {func(g *gateway) []*Consumer {
			older := g.settle("a")
			g.expire(g.settle("b"))
			return []*Consumer{older}
		}, false},
		"one of two joined again, twice for want of an answer": {func(g *gateway) []*Consumer {
			g.settle("a")
			g.settle("b")
			g.restart()
			lost, next := g.join(alikeCaller, "g", "c"), g.settle("d")
			g.expire(lost)
			return []*Consumer{next}
		}, false},
		"it joined again, twice for want of an answer": {func(g *gateway) []*Consumer {
			g.settle("a")
			g.restart()
			lost, next := g.join(alikeCaller, "g", "b"), g.settle("c")
			g.expire(lost)
			return []*Consumer{next}
		}, true},
		"its join failed": {func(g *gateway) []*Consumer {
			g.settle("a")
			g.restart()
			g.expire(g.join(alikeCaller, "g", "b"))
			return nil
		}, false},
		"one of two joined again": {func(g *gateway) []*Consumer {
			g.settle("a")
			g.settle("b")
			g.restart()
			g.Farewell("g", "b") // as kafka-go does
			return []*Consumer{g.settle("c")}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			withGateway(t, func(t *testing.T, g *gateway) {
				living := c.before(g)
				l, served := g.NewLink(t.Context()), false
				for range 200 {
					served = !waits(l, 5)
					for _, c := range living {
						c.confirmed.Store(new(time.Now()))
					}
				}
				if served != c.served {
					t.Errorf("after 100 s of fetching, served is %v", served)
				}
			})
		})
	}
}

func TestReaderThatTrailsAGroupFailsOnlyOnceOneEventHasWaitedForTheLongestProbation(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.expire(g.settle("a"))
		l := g.NewLink(t.Context())
		for offset := range uint64(200) {
			if err := withheld(l, offset); err != nil {
				t.Fatalf("a reader that trails a working group got %v", err)
			}
		}
		time.Sleep(time.Hour) // it is paused
		wantProbation(t, longestProbation-longestLook-fetchWait, func() bool { return !errors.Is(withheld(l, 199), ErrAlike) })
	})
}

func withheld(l *Link, offset uint64) error {
	waits(l, offset)
	return l.Withhold("t", 0, offset)
}

func TestOnlyALinkThatActsAsAConsumerWaitsInSilenceForASessionTimeout(t *testing.T) {
	for browses, want := range map[bool]time.Duration{true: longestProbation, false: hearingTime + timeout} {
		withGateway(t, func(t *testing.T, g *gateway) {
			g.settle("a")
			g.restart()
			l := g.NewLink(t.Context())
			if browses {
				l.Browse()
			}
			wantProbation(t, want-fetchWait, func() bool { return !errors.Is(withheld(l, 5), ErrAlike) })
		})
	}
}

func TestLinkThatBeginsElsewhereThanTheConsumerWasDoesNotWaitInSilence(t *testing.T) {
	for offset, want := range map[uint64]time.Duration{3: longestProbation, 5: hearingTime + timeout, 9: longestProbation} {
		withGateway(t, func(t *testing.T, g *gateway) {
			c := g.settle("a")
			c.parted.tracks = map[int]track{0: {from: 5, to: 9}}
			g.expire(c)
			l := g.NewLink(t.Context())
			wantProbation(t, want-fetchWait, func() bool { return !errors.Is(withheld(l, offset), ErrAlike) })
		})
	}
}

func TestConsumerLapsesOnlyAfterItsSessionTimeout(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.expire(g.settle(lapsing))
		l := g.NewLink(t.Context())
		for began := time.Now(); time.Since(began) < timeout-fetchWait; {
			if !waits(l, 5) {
				t.Fatalf("a reader was served after %v", time.Since(began))
			}
		}
	})
}
