package feed

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// backlogRig has one worker, whose lanes all have old events, on a quick disk. Paid traffic is at its least.
type backlogRig struct {
	*rig
	owner *peer
	lanes []uint32
	debts []*wire.Debt
}

func newBacklogRig(t *testing.T, events, size int) *backlogRig {
	r := &backlogRig{}
	r.rig = newRig(t, Config{Delayed: func() bool { return true }, Owes: func(debts *wire.Debts) { r.debts = append(r.debts, debts.Workers...) }})
	for n := range uint32(identitytest.Lanes) {
		r.lanes = append(r.lanes, n)
	}
	for range events {
		for _, n := range r.lanes {
			r.append(size, n)
		}
	}
	r.owner, r.fullReads, r.readTime = r.worker(), true, 2*ms
	r.RunFor(2 * cacheAge)
	return r
}

// askAnew has a peer begin some lanes again at their starts.
func (p *peer) askAnew(id uint64, lanes ...uint32) {
	up := &wire.FeedUp{}
	for _, n := range lanes {
		up.Subscriptions = append(up.Subscriptions, &wire.FeedSubscription{Lane: n, Id: id, Epoch: 1, Credit: plenty})
	}
	transport.Send(p.conn, up)
}

// clog fills the member's room with the reads of feeds that take no more frames.
func (r *backlogRig) clog() (feeds []*peer) {
	for r.feed.accountOf(1).hasRoom() {
		p := r.reader(1)
		p.send(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 1, Credit: 1 << 10}}})
		p.askAnew(2, r.lanes...)
		p.send(&wire.FeedUp{MostWeight: new(uint64(1))})
		r.RunFor(20 * ms)
		feeds = append(feeds, p)
	}
	return feeds
}

func (r *backlogRig) mustOweNothing() {
	r.t.Helper()
	if len(r.debts) > 0 {
		r.t.Errorf("the feed told of %d debts, such as %v", len(r.debts), r.debts[0])
	}
}

func TestFeedsThatTakeNoFramesGiveUpTheirMembersRoom(t *testing.T) {
	r := newBacklogRig(t, 1, 100)
	feeds := r.clog()
	r.owner.subscribe(plenty, 0)
	if r.RunFor(3 * time.Second); r.owner.lastPart() == nil {
		t.Error("the owner has been sent nothing")
	}
	r.mustOweNothing()
	for i, p := range feeds {
		p.send(&wire.FeedUp{MostWeight: new(uint64(0))})
		if r.RunFor(time.Second); p.lanesSent() != len(r.lanes) {
			t.Errorf("feed %d takes frames again, and has been sent %d lanes", i, p.lanesSent())
		}
	}
}

func TestAMemberCannotMakeADebtWithFeedsThatSeldomTakeAFrame(t *testing.T) {
	r := newBacklogRig(t, 1, 100)
	r.clog()
	r.owner.subscribe(plenty, r.lanes...)
	for range 50 {
		for _, c := range r.feed.consumers {
			c.lastSent = r.Now() // as if each took a frame now and then
		}
		r.RunFor(100 * ms)
	}
	r.mustOweNothing()
}

func TestAMemberCannotMakeADebtByHangingUpOnItsReads(t *testing.T) {
	r := newBacklogRig(t, 1, 900_000)
	var feeds []*peer
	for range 4 {
		feeds = append(feeds, r.reader(1))
	}
	for _, p := range feeds {
		p.askAnew(1, r.lanes...)
	}
	r.RunFor(8 * ms)
	for _, p := range feeds {
		p.conn.Close()
	}
	r.RunFor(20 * ms)
	r.owner.subscribe(plenty, 0)
	if r.RunFor(3 * time.Second); r.owner.lastPart() != nil {
		t.Fatal("the member's share did not hold its owner up")
	}
	r.mustOweNothing()
}

// A round of its lanes takes two seconds of its share, for which a feed rightly owes them at first.
func TestAnOwnerCannotKeepADebtByAskingForTheSameEvents(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		r := newBacklogRig(t, 1, 1_000_000)
		id, credential := uint64(1), r.owner.credential
		askAgain := func(d time.Duration) {
			for began := r.Now(); r.Now().Sub(began) < d; id++ {
				if reconnects {
					r.owner = r.dial(credential, r.owner.hello)
				}
				r.owner.deliveries = nil
				for r.owner.askAnew(id, r.lanes...); r.owner.lanesSent() < len(r.lanes); {
					r.RunFor(50 * ms)
				}
			}
		}
		if askAgain(10 * time.Second); len(r.debts) == 0 {
			t.Fatal("the feed never owed the first round")
		}
		r.debts = nil
		askAgain(10 * time.Second)
		r.mustOweNothing()
	}
}

func TestAnOwnerCannotMakeADebtByRewindingItsOtherLanes(t *testing.T) {
	for _, committed := range []bool{true, false} {
		r := newBacklogRig(t, 4, 1_000_000)
		needs := make([]uint64, len(r.lanes))
		for n := 1; committed && n < len(needs); n++ {
			needs[n] = 4
		}
		r.feed.spool.Need(lane.Table[uint64]{firstLane.Topic: needs})
		r.owner.subscribe(plenty, r.lanes...)
		if r.RunFor(5 * time.Second); committed {
			r.mustOweNothing()
		} else if len(r.debts) == 0 {
			t.Error("the feed owes nothing of a real backlog")
		}
	}
}

func TestASmallReaderDoesNotVoidTheDebtsOfItsMembersBacklog(t *testing.T) {
	r := newBacklogRig(t, 1, 100)
	r.readTime = time.Minute
	r.reader(1).subscribe(plenty, 0)
	r.owner.subscribe(plenty, r.lanes...)
	if r.RunFor(3 * time.Second); len(r.debts) == 0 {
		t.Error("the feed owes nothing")
	}
}

type trimmedLanes struct{ Lanes }

func (l trimmedLanes) Start(id lane.ID) uint64 { return l.End(id) }

func TestAFeedOwesNoEventThatIsGoneOrPastTheGroupsEnd(t *testing.T) {
	t.Run("gone", func(t *testing.T) {
		r := newBacklogRig(t, 1, 100)
		r.log.Executed = func(_ *control.Decided, o *state.Outcome) {
			b := BlockOf(r.log.Signed(0, o))
			b.Lanes = trimmedLanes{b.Lanes}
			r.feed.Publish(b)
		}
		r.append(1, 1)
		r.owner.subscribe(plenty, 0)
		if r.RunFor(3 * time.Second); r.owner.deliveries[0].Notices[0].GetTrimmed() != 1 {
			t.Fatalf("the owner was sent %v", r.owner.deliveries)
		}
		r.mustOweNothing()
	})
	t.Run("past the end", func(t *testing.T) {
		r := newBacklogRig(t, 1, 100)
		r.readTime = time.Minute
		r.feed.consumers[0].owned[0].Until = new(uint64(0))
		r.owner.subscribe(plenty, 0, 1, 2)
		if r.RunFor(3 * time.Second); len(r.debts) == 0 || !slices.Equal(r.debts[0].Lanes, []uint32{1, 2}) {
			t.Errorf("the feed owes %v", r.debts)
		}
	})
}

func TestAClosedFeedLeavesItsMembersQueues(t *testing.T) {
	r := newBacklogRig(t, 1, 100)
	a := r.feed.accountOf(1)
	hangUp := func() {
		p := r.reader(1)
		p.subscribe(plenty, 0)
		if len(a.cramped)+len(a.waiting) != 1 {
			t.Fatalf("%d feeds wait for room, and %d for the share", len(a.cramped), len(a.waiting))
		}
		p.conn.Close()
		if r.RunFor(5 * ms); len(a.cramped)+len(a.waiting) > 0 {
			t.Errorf("%d closed feeds wait for room, and %d for the share", len(a.cramped), len(a.waiting))
		}
	}
	a.portions = memberRoom
	hangUp()
	a.spend(100 << 20)
	hangUp()
}

func TestAHelloWithMoreThanItsTopicsEndsItsConnection(t *testing.T) {
	r := newRig(t, Config{})
	for _, padding := range []byte{0x80, 1} {
		hello := &wire.FeedHello{Topic: uint32(identitytest.TopicID), Group: identitytest.Group, MoreTopics: bytes.Repeat([]byte{padding}, 100)}
		if !r.dial(r.keys.Credential(1, identity.Worker), hello).closed {
			t.Errorf("a hello that is padded with %#x is kept", padding)
		}
	}
}
