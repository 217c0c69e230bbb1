package state_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// splitHistory is a topic that is split while a stale producer writes to it, a slow group works on it, and retention follows.
type splitHistory struct {
	*testing.T
	*statetest.Log
	rand     *rand.Rand
	last     *state.Outcome
	home     state.Bounds
	restored *state.Machine // from the last checkpoint

	producer *statetest.Producer
	known    *wire.Topic // to the producer
	workers  []*identity.Credential

	keys          map[uint32][][2]int // each lane's events, as a key and its count so far
	committed     map[uint32]uint64
	sent, handled [12]int
	epochs        [12]uint64
}

func (h *splitHistory) executed(d *control.Decided, o *state.Outcome) {
	before := &state.LaneView{}
	if h.last != nil {
		before = h.last.Lanes
	}
	var err error
	if h.home, err = h.home.With(o.Lanes.ChangesSince(before)); err != nil {
		h.Fatal(err)
	}
	for number := range o.Cluster.Topic(1).Lanes {
		if id := laneID(number); o.Lanes.Start(id) > h.committed[number] || h.home.End(id) != o.Lanes.End(id) || h.home.Start(id) != o.Lanes.Start(id) {
			h.Fatalf("lane %d lost uncommitted events, or a home has other bounds for it", number)
		}
	}
	if h.restored != nil {
		again := h.restored.Execute(d.Block, o.Bundles)
		for w := range o.Workers.All() {
			if twin, _ := again.Workers.Get(w.ID); !bytes.Equal(again.Root.Tree, o.Root.Tree) || !proto.Equal(w.Assignment, twin.Assignment) {
				h.Fatalf("at height %d, a broker that started from a checkpoint has another root or assignment", o.Height)
			}
		}
	}
	if h.last = o; o.Checkpoint {
		if h.restored, err = state.Restore(h.Keys.Cluster, h.Machine.Snapshot().Encode()); err != nil {
			h.Fatal(err)
		}
	}
}

func (h *splitHistory) send() {
	key := h.rand.IntN(len(h.sent))
	e := lane.Fields{Choice: lane.ByKey([]byte{byte(key)})}
	e.Place(h.known)
	h.producer.Acked = h.producer.Sequence
	result, now := results(h.T, h.Send(h.producer.Next(e)))[0], h.last.Cluster.Topic(1)
	if turnedBack := result.Refusal.GetCode() == wire.Refusal_READERS_CHANGED; turnedBack != (h.known.Lanes != now.Lanes) {
		h.Fatalf("an event for %d lanes, of a topic with %d, got %v", h.known.Lanes, now.Lanes, result)
	} else if !turnedBack {
		h.keys[e.Lane.Number] = append(h.keys[e.Lane.Number], [2]int{key, h.sent[key]})
		h.sent[key]++
	}
	h.known = now
}

// work has some worker handle and commit a few events of one lane.
func (h *splitHistory) work() {
	id := 1 + h.rand.IntN(len(h.workers))
	w, _ := h.last.Workers.Get(wire.WorkerID(id))
	if len(w.Assignment.Grants) == 0 {
		return
	}
	g := w.Assignment.Grants[h.rand.IntN(len(w.Assignment.Grants))]
	from := h.committed[g.Lane]
	to := min(from+h.rand.Uint64N(4), uint64(len(h.keys[g.Lane])))
	for _, e := range h.keys[g.Lane][from:to] {
		key, count := e[0], e[1]
		if count != h.handled[key] || g.Epoch < h.epochs[key] {
			h.Fatalf("key %d: event %d is handled in epoch %d, after %d in epoch %d", key, count, g.Epoch, h.handled[key]-1, h.epochs[key])
		}
		h.handled[key], h.epochs[key] = count+1, g.Epoch
	}
	c := &wire.Commit{Worker: uint64(id), Lanes: []*wire.LaneCommit{{Lane: g.Lane, Epoch: g.Epoch, Offset: to, Release: g.GiveUp != 0 || h.rand.IntN(5) == 0}}}
	for seat := range wire.Seat(h.Keys.Cluster.Witnesses()) {
		c.Vouchers = append(c.Vouchers, h.Keys.Notary(seat).Sign(identity.DomainVoucher, &wire.Voucher{
			Group: identitytest.Group, Worker: c.Worker, WorkerKey: w.Key[:], Topic: 1,
			Ranges: []*wire.VouchedRange{{Lane: g.Lane, Epoch: g.Epoch, From: from, To: to}},
		}))
	}
	h.committed[g.Lane] = to
	result := h.Do(h.workers[id-1], groupRequest(&wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: c}}))
	if v := result.GetGroup().GetLanes(); len(v) != 1 || v[0].Code != wire.LaneVerdict_ACCEPTED {
		h.Fatal(result)
	}
}

func TestSplitsKeepEachKeysOrderAndEpochs(t *testing.T) {
	trimmedAfterTwoSplits := 0
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := newLog(retain(time.Second, 1<<30, 1<<20), func(c *wire.Cluster) { c.Topics[0].Lanes = 2 })
			h := &splitHistory{T: t, Log: l, rand: rand.New(rand.NewPCG(seed, 0)), known: l.Keys.Cluster.Topic(1), keys: map[uint32][][2]int{}, committed: map[uint32]uint64{}}
			l.Executed = h.executed
			h.producer = l.OpenProducer(0, "")
			for m := range wire.MemberID(3) {
				h.workers = append(h.workers, l.Keys.Credential(m, identity.Worker))
				l.Execute(nil, join(l, h.workers[m]))
			}
			for range 200 {
				l.Advance(30 * time.Millisecond)
				switch x, lanes := h.rand.IntN(100), int(h.last.Cluster.Topic(1).Lanes); {
				case x < 3 && lanes < 12:
					l.Execute(nil, l.Change(func(c *wire.Cluster) { _ = identity.Split(c, c.Topics[0], lanes*(2+h.rand.IntN(2))) })...)
				case x < 50:
					h.send()
				default:
					h.work()
				}
			}
			for tries := 0; h.handled != h.sent; tries++ {
				if h.work(); tries > 5000 {
					t.Fatalf("the keys had %v events, and %v were handled", h.sent, h.handled)
				}
			}
			splits := h.last.Lanes.Splits(1)
			if len(splits) > 1 && slices.Max(splits[0].Ends) > 0 && h.last.Lanes.Start(laneID(0)) > 0 {
				trimmedAfterTwoSplits++
			}
		})
	}
	if trimmedAfterTwoSplits == 0 {
		t.Error("no history had two splits and a removal")
	}
}
