package apitest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/tallytest"
)

func TestEveryMemberGetsOneCutAndAGroupCanEndThere(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		c, at, stop := cluster.Client(1), time.Now().Add(time.Second), sendCounts(t, cluster.Client(3))
		cut, err := c.Cut(t.Context(), tallytest.Topic, at)
		must(t, err)
		ApplyChanges(t, cluster, tallylog.CreateGroupUntil(tallylog.GroupConfig{Name: "day", Topic: tallytest.Topic, Members: []string{"*"}}, nil, cut))
		ApplyChanges(t, cluster, tallylog.SplitTopic(tallytest.Topic, 4), tallylog.DeleteGroup(tallytest.Group))
		time.Sleep(500 * time.Millisecond)
		stop()
		if again, err := cluster.Client(2).Cut(t.Context(), tallytest.Topic, at); !slices.Equal(again.Ends, append(slices.Clone(cut.Ends), 0, 0)) || cut.Ends[0] == 0 {
			t.Fatalf("the cuts are %v and %v: %v", cut, again, err)
		}
		for r, err := range c.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}) {
			if before := r.Lane < 2 && r.Offset < cut.Ends[r.Lane]; err != nil || before != r.Appended.Before(at) {
				t.Fatalf("%+v is on the wrong side of %v: %v", r, cut, err)
			}
		}

		var handled atomic.Uint64
		w, err := c.NewWorker(tallylog.WorkerConfig{Group: "day"}, func(_ context.Context, b tallylog.Batch) error {
			handled.Add(uint64(len(b.Events)))
			return nil
		})
		must(t, err)
		go func() { _ = w.Run(t.Context()) }()
		must(t, c.AwaitCommitted(t.Context(), "day", cut))
		ApplyChanges(t, cluster, tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = time.Second }))
		time.Sleep(5 * time.Second)
		ranges, err := c.DescribeTopic(t.Context(), tallytest.Topic)
		if handled.Load() != cut.Ends[0]+cut.Ends[1] || err != nil || ranges[0].Start != ranges[0].End {
			t.Errorf("%d events were handled for %v, and %v are kept: %v", handled.Load(), cut, ranges, err)
		}
		if info, err := c.DescribeGroup(t.Context(), "day"); err != nil || info.Lanes[2].WaitsFor != nil {
			t.Errorf("the group has ended, and is described as %+v: %v", info, err)
		}
		cut.Ends = []uint64{ranges[0].End}
		if err := c.AwaitCommitted(t.Context(), "day", cut); !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("a wait past the group's end: %v", err)
		}
	})
}

func TestAVotePassesAnEventThatNoHandlerCanGetPast(t *testing.T) {
	for name, poisoned := range map[string]func(context.Context) error{
		"it fails": func(context.Context) error { return errors.New("poison") },
		"it hangs": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			madeup.Test(t, func(t *testing.T) {
				cluster := OneLane(t, "a", "poison", "poison", "b", "poison", "c")
				ApplyChanges(t, cluster, tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.HandoffDeadline.Duration = time.Second }))
				c, settled := cluster.Client(1), make(chan string, 100)
				RunWorker(t, c, tallylog.WorkerConfig{}, func(ctx context.Context, b tallylog.Batch) error {
					if slices.ContainsFunc(b.Events, func(r tallylog.Record) bool { return string(r.Value) == "poison" }) {
						return poisoned(ctx)
					}
					for _, r := range b.Events {
						settled <- string(r.Value)
					}
					return nil
				})
				reject := func(offset uint64) tallylog.Change {
					return tallylog.RejectEvent(tallytest.Group, tallylog.Position{Offset: offset}, "no parser takes it")
				}
				time.Sleep(time.Second)
				ApplyChanges(t, cluster, reject(4), reject(1), reject(2))
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				must(t, c.AwaitCommitted(ctx, tallytest.Group, tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{6}}))
				if got := <-settled + <-settled + <-settled; got != "abc" || len(settled) > 0 {
					t.Errorf("the worker settled %s, and %d more", got, len(settled))
				}
				ledger, err := Collect(c.Ledger(ctx, tallylog.HistoryFilter{Group: tallytest.Group}))
				var credited []string
				for _, e := range ledger {
					credited = append(credited, fmt.Sprint(e.From, e.To, e.Member))
				}
				if got := strings.Join(credited, ","); got != "0 1bank-1,1 2,2 3,3 4bank-1,4 5,5 6bank-1" {
					t.Errorf("the ledger has %s: %v", got, err)
				}
				proof, err := c.Prove(ctx, tallytest.Topic, 0, 4)
				must(t, err)
				f, err := c.Verify(proof)
				if must(t, err); len(f.Event.Rejections) != 1 || strings.Count(f.Event.Rejections[0].Approvers, "bank-") != 3 {
					t.Errorf("the proof has the rejections %+v", f.Event.Rejections)
				}
			})
		})
	}
}

func rejectAt(group string, offset uint64) tallylog.Change {
	return tallylog.RejectEvent(group, tallylog.Position{Offset: offset}, "poison")
}

// drain runs a worker until its group has committed so many events of the only lane, and returns the offsets that the ledger calls rejected.
func drain(t *testing.T, c *tallylog.Client, group string, end uint64) (rejected []uint64) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	w, err := c.NewWorker(tallylog.WorkerConfig{Group: group}, acceptAll)
	must(t, err)
	go func() { _ = w.Run(ctx) }()
	must(t, c.AwaitCommitted(ctx, group, tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{end}}))
	for r, err := range c.Rejected(ctx, tallylog.HistoryFilter{Group: group}) {
		must(t, err)
		rejected = append(rejected, r.Offset)
	}
	return rejected
}

func TestAGroupWorksThoughItsFirstEventIsRejectedAsItIsMade(t *testing.T) {
	for _, rules := range []identity.Rules{identity.FifthRules, identity.NewestRules} {
		t.Run(fmt.Sprint(rules), func(t *testing.T) {
			madeup.Test(t, func(t *testing.T) {
				c := FoundedWith(t, rules)
				AppendPayments(t, c, 1, 0, 4)
				lanes, err := c.DescribeTopic(t.Context(), tallytest.Topic)
				must(t, err)
				start := append([]uint64{1}, make([]uint64, len(lanes)-1)...)
				_, err = c.Admin().Propose(t.Context(), "",
					tallylog.CreateGroup(tallylog.GroupConfig{Name: "replay", Topic: tallytest.Topic, Members: []string{"*"}}, start), rejectAt("replay", 1))
				if must(t, err); rules != identity.NewestRules {
					_, err = c.Admin().Upgrade(t.Context(), "", tallylog.NewestRules)
					must(t, err)
				}
				time.Sleep(5 * time.Second)
				if rejected := drain(t, c, "replay", 4); !slices.Equal(rejected, []uint64{1}) {
					t.Errorf("the group rejected %v", rejected)
				}
			})
		})
	}
}

func TestAVoteThatFollowsACommitInItsBlockHasItsOwnEpochAndCanBeProved(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, voted := OneLane(t, "a"), make(chan struct{})
		c := cluster.Client(1)
		RunWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { <-voted; return nil })
		time.Sleep(time.Second)
		AppendPayments(t, c, 1, 0, 1)
		ApplyChanges(t, cluster, rejectAt(tallytest.Group, 1))
		time.Sleep(200 * time.Millisecond)
		close(voted)
		must(t, c.AwaitCommitted(t.Context(), tallytest.Group, tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{2}}))
		ledger, err := Collect(c.Ledger(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group}))
		if must(t, err); len(ledger) != 2 || ledger[0].Height != ledger[1].Height || ledger[0].Epoch >= ledger[1].Epoch {
			t.Errorf("the ledger is %+v", ledger)
		}
		proof, err := c.Prove(t.Context(), tallytest.Topic, 0, 1)
		must(t, err)
		if f, err := c.Verify(proof); err != nil || len(f.Event.Rejections) != 1 {
			t.Errorf("the proof shows %+v: %v", f.Event, err)
		}
		p, _, _ := dispute.Decode(proof)
		if len(p.Requests) > 0 {
			t.Error("the proof discloses the commit of another event")
		}
		proof, err = c.Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, err)
		other, _, _ := dispute.Decode(proof)
		p.Requests = other.Requests
		if _, err := c.Verify(dispute.EncodeEvent(p)); err != nil {
			t.Errorf("with that commit, as the fifth release made it: %v", err)
		}
	})
}

func TestACutIsNotGivenEarlyWhileBrokersClocksAreBrieflyAhead(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var ahead calendars
		c, at := DialAll(t, RunFounded(t, identity.NewestRules, ahead.install)), time.Now().Add(30*time.Second)
		ahead.Store(int64(time.Minute))
		time.Sleep(3 * time.Second)
		early := make(chan tallylog.Cut)
		go func() {
			cut, _ := c.Cut(t.Context(), tallytest.Topic, at)
			early <- cut
		}()
		time.Sleep(3 * time.Second)
		ahead.Store(0)
		time.Sleep(3 * time.Second)
		AppendPayments(t, c, 1, 0, 2)
		if cut := <-early; len(cut.Ends) == 0 || cut.Ends[0] != 2 {
			t.Errorf("the cut is %v", cut)
		}
	})
}

func TestAGroupNeitherEndsNorIsAwaitedBeforeItsStart(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c, cut := OneLane(t, "a", "b").Client(1), tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{1}}
		backward := tallylog.CreateGroupUntil(tallylog.GroupConfig{Name: fraud, Topic: tallytest.Topic}, []uint64{2}, cut)
		if err := c.Admin().ApplyOwn(t.Context(), backward); !errors.Is(err, tallylog.ErrInvalid) {
			t.Fatalf("a start after the end: %v", err)
		}
		must(t, c.Admin().ApplyOwn(t.Context(), createOwn(fraud, 2)))
		if err := awaitFraud(t, c, 1); !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("a wait for a cut before the start: %v", err)
		}
	})
}

func TestAFullListOfRejectionsLosesOnlyThoseThatWerePassed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, make([]string, 70)...)
		c := cluster.Client(1)
		var changes []tallylog.Change
		for offset := range uint64(65) {
			changes = append(changes, rejectAt(tallytest.Group, 1+offset))
		}
		if _, err := c.Admin().Propose(t.Context(), "", changes...); !errors.Is(err, tallylog.ErrLimit) {
			t.Fatalf("65 rejections at once: %v", err)
		}
		ApplyChanges(t, cluster, changes[:64]...)
		if _, err := c.Admin().Propose(t.Context(), "", changes[64]); !errors.Is(err, tallylog.ErrLimit) {
			t.Fatalf("a 65th that would wait: %v", err)
		}
		drain(t, c, tallytest.Group, 70)
		ApplyChanges(t, cluster, rejectAt(tallytest.Group, 70))
		AppendPayments(t, c, 1, 0, 2)
		if rejected := drain(t, c, tallytest.Group, 72); len(rejected) != 65 {
			t.Errorf("the group rejected %v", rejected)
		}
	})
}

func TestAGroupWithOnlyAnEndIsNotEmptiedDuringItsVote(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "a")
		ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group),
			tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = 5 * time.Second }))
		day := tallylog.GroupConfig{Name: "day", Topic: tallytest.Topic, Members: []string{"*"}}
		p, err := cluster.Client(0).Admin().Propose(t.Context(), "", tallylog.CreateGroupUntil(day, nil, tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{1}}))
		must(t, err)
		time.Sleep(10 * time.Second)
		if _, err := cluster.Client(1).Admin().Approve(t.Context(), p.ID); !errors.Is(err, tallylog.ErrTrimmed) {
			t.Errorf("once its event is gone, an approval gives %v", err)
		}
	})
}

func TestAGroupWithOnlyAnEndBeginsWhereItsApproversSawOrNotAtAll(t *testing.T) {
	for _, test := range []struct {
		end, keptFrom uint64
		want          error
	}{{2, 2, tallylog.ErrTrimmed}, {3, 2, tallylog.ErrTrimmed}, {3, 1, nil}} {
		madeup.Run(t, fmt.Sprint(test), func(t *testing.T) {
			cluster := OneLane(t, "a")
			c := cluster.Client(0)
			ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group),
				tallylog.UpdateTopic(tallytest.Topic, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = 20 * time.Second }))
			for i := range 2 {
				time.Sleep(10 * time.Second)
				AppendPayments(t, c, 1, i, i+1)
			}
			awaitStart(t, c, 1)
			day := tallylog.GroupConfig{Name: "day", Topic: tallytest.Topic, Members: []string{"*"}}
			p, err := c.Admin().Propose(t.Context(), "", tallylog.CreateGroupUntil(day, nil, tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{test.end}}))
			must(t, err)
			awaitStart(t, c, test.keptFrom)
			for member := 1; member < 3; member++ {
				if _, err := cluster.Client(member).Admin().Approve(t.Context(), p.ID); !errors.Is(err, test.want) {
					t.Fatalf("an approval gives %v", err)
				}
			}
			if info, err := c.DescribeGroup(t.Context(), "day"); test.want == nil && (err != nil || info.Lanes[0].Committed != 1) {
				t.Errorf("the group is %+v: %v", info, err)
			}
		})
	}
}

// awaitStart waits for retention in the first lane.
func awaitStart(t *testing.T, c *tallylog.Client, start uint64) {
	t.Helper()
	for range 120 {
		lanes, err := c.DescribeTopic(t.Context(), tallytest.Topic)
		if must(t, err); lanes[0].Start >= start {
			return
		}
		time.Sleep(time.Second)
	}
	t.Fatalf("retention has not reached offset %d", start)
}
