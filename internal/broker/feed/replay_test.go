package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const replayedLanes, replayedEvents, replayedSize = 32, 100, 10_000

// passages gives one event of each lane in a step, all in one passage.
type passages struct {
	*rig
	wants  []spoollink.Want
	bytes  int
	damage bool // lane 0's events
	mixUp  bool // lane 1's events are given as lane 0's
}

func (p *passages) Replay(l loop.Loop, call *spoollink.ReplayCall, done func(spoollink.ReplayStep)) {
	if len(call.Wants) > 0 || call.MaxBytes == 0 {
		p.wants = call.Wants
	}
	if !slices.IsSortedFunc(call.Wants, func(a, b spoollink.Want) int { return a.Lane.Compare(b.Lane) }) {
		p.t.Error("the wants are not in the order of their lanes")
	}
	var step spoollink.ReplayStep
	for i := range p.wants {
		w := &p.wants[i]
		if w.Empty() {
			continue
		}
		whole := lane.Run{Entries: p.truth[w.Lane]}
		if p.mixUp && w.Lane.Number == 0 {
			whole.Entries = p.truth[payments(1)]
		}
		e := whole.Entries[w.From]
		row := payloads.Row{Part: payloads.Part{Length: uint32(len(e.Event))}, Origin: e.Origin, Chain: e.Chain, Local: slices.Clone(e.Event)}
		if p.damage && w.Lane.Number == 0 {
			row.Local[50] ^= 1
		}
		step.Stretches = append(step.Stretches, payloads.Stretch{Lane: w.Lane, Before: whole.Head(int(w.From)), Rows: []payloads.Row{row}})
		w.From, p.bytes = w.From+1, p.bytes+len(e.Event)
	}
	if done != nil {
		l.After(ms, func() { done(step) })
	}
}

// replayRig has a history that is in no cache, and is eight times what a replay may hold.
func replayRig(t *testing.T) (*rig, *passages) {
	p := &passages{}
	p.rig = newRig(t, Config{CacheBytes: 1, Replays: p, Delayed: func() bool { return true }}, func(c *wire.Cluster) { c.Topics[0].Lanes = replayedLanes })
	for range replayedEvents {
		p.append(replayedSize, firstLanes(replayedLanes)...)
	}
	p.RunFor(time.Second)
	return p.rig, p
}

// whole counts the lanes that it has been sent to their ends, and fails the test if one had a gap.
func (p *peer) whole() (lanes int) {
	chains := map[uint32][]byte{}
	for _, down := range p.deliveries {
		for _, part := range down.Parts {
			if last, sent := chains[part.Lane]; sent && !slices.Equal(last, part.Before) || !slices.Equal(part.Chain, p.rig.truth[lane.TopicsOf(p.hello).Lane(part.Strand())][part.End-1].Chain[:]) {
				p.rig.t.Errorf("lane %d is wrong before offset %d", part.Lane, part.End)
			}
			if chains[part.Lane] = part.Chain; part.End == replayedEvents {
				lanes++
			}
		}
	}
	return lanes
}

func TestAReaderOfManyLanesIsServedByOneReplayWhichThenEnds(t *testing.T) {
	r, passages := replayRig(t)
	p := r.reader(1)
	p.subscribe(plenty, firstLanes(replayedLanes)...)
	if r.RunFor(8 * time.Second); p.whole() != replayedLanes || r.reads > 0 || passages.bytes != p.bytes || r.feed.replays[0] != nil {
		t.Errorf("%d lanes are whole, after %d reads of single lanes, and %d bytes were read for %d", p.whole(), r.reads, passages.bytes, p.bytes)
	}
}

func TestAReplayWaitsForItsReaderAndFreesItsSlotOnceThatHasGone(t *testing.T) {
	r, passages := replayRig(t)
	p := r.reader(1)
	p.subscribe(2*replayedSize, firstLanes(replayedLanes)...)
	if r.RunFor(time.Second); passages.bytes == 0 || passages.bytes > minPaid*3/4 {
		t.Errorf("%d bytes were read for a reader that took %d", passages.bytes, p.bytes)
	}
	p.conn.Close()
	if r.RunFor(time.Second); r.feed.replays[0] != nil || len(passages.wants) > 0 || r.feed.accountOf(1).debt() == 0 {
		t.Error("the replay goes on, or was free")
	}
}

func TestALaneThatTakesNothingOrIsDamagedHoldsUpNoOther(t *testing.T) {
	r, passages := replayRig(t)
	passages.damage = true
	p := r.reader(1)
	up := &wire.FeedUp{}
	for n := range uint32(replayedLanes) {
		up.Subscriptions = append(up.Subscriptions, &wire.FeedSubscription{Lane: n, Id: 1, Credit: plenty})
	}
	up.Subscriptions[1].Credit = 2 * replayedSize
	p.send(up)
	if r.RunFor(12 * time.Second); p.whole() != replayedLanes-1 || r.reads != replayedEvents {
		t.Errorf("%d lanes are whole, after %d reads of single lanes", p.whole(), r.reads)
	}
	p.subscribe(plenty, 1)
	if r.RunFor(4 * time.Second); p.whole() != replayedLanes {
		t.Error("the lane that had no credit did not go on")
	}
}

func TestEventsThatWereReadForAnotherLaneAreNeverSigned(t *testing.T) {
	r, passages := replayRig(t)
	passages.mixUp = true
	p := r.reader(1)
	p.subscribe(plenty, firstLanes(replayedLanes)...)
	if r.RunFor(12 * time.Second); p.whole() != replayedLanes {
		t.Errorf("%d lanes are whole", p.whole())
	}
}

func TestAReplayKeepsAnOwnGroupsTopicsApart(t *testing.T) {
	const refunds = 2
	for _, topics := range []lane.Topics{{identitytest.TopicID, refunds}, {refunds, identitytest.TopicID}} {
		passages := &passages{}
		r := newRig(t, Config{CacheBytes: 1, Replays: passages, Delayed: func() bool { return true }}, func(c *wire.Cluster) {
			c.Topics = append(c.Topics, &wire.Topic{Id: refunds, Name: "refunds", Lanes: identitytest.Lanes, Writers: c.Topics[0].Writers, Readers: c.Topics[0].Readers})
		})
		passages.rig = r
		var events []lane.Fields
		var strands []uint32
		for _, topic := range topics {
			for n := range uint32(identitytest.Lanes) {
				id := lane.ID{Topic: topic, Number: n}
				events, strands = append(events, lane.Fields{Lane: id, Value: make([]byte, 100)}), append(strands, uint32(topics.StrandOf(id)))
			}
		}
		for range replayedEvents {
			r.log.Append(events...)
		}
		p := r.ownWorker(topics)
		p.subscribe(plenty, strands...)
		if r.RunFor(8 * time.Second); p.whole() != len(strands) || r.reads > 0 {
			t.Errorf("topics %v: %d strands are whole, after %d reads of single lanes", topics, p.whole(), r.reads)
		}
	}
}

func TestAMemberHasOneReplayAndAVotedGroupNone(t *testing.T) {
	r, _ := replayRig(t)
	for _, p := range []*peer{r.worker(), r.reader(2), r.reader(2)} {
		p.subscribe(2*replayedSize, firstLanes(replayedLanes)...)
	}
	r.RunFor(time.Second)
	if first := r.feed.replays[0]; first == nil || first.consumer.member != 2 || r.feed.replays[1] != nil {
		t.Errorf("the replays are %v", r.feed.replays)
	}
}
