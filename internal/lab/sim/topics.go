package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// Plans with several topics add these checks.
const (
	// NotEarly: an event goes only when its own topic is past a limit, and no group needs it.
	NotEarly check.Promise = "not-early"
	// SpaceComesBack: history takes little more than retention_bytes, beside what a group holds.
	SpaceComesBack check.Promise = "space-comes-back"
)

const (
	smallDisk = 24 << 20
	page      = 4 << 10
	// heldEvery so many batches of the busy topic also have an event of the held one.
	heldEvery = 8
)

// topicsPlan adds three topics of one lane, on small disks. One is busy. One gets a single
// event. One has a group with no worker. The same batches write to all three.
type topicsPlan struct {
	name                  string
	batches, events, size int // for the busy topic; events is of each batch
	early                 int // batches before those, before an upgrade, of the busy topic alone
	retention             uint64
	ownSizes              bool
	quietAge              time.Duration // 0 for the cluster's
}

// drawTopics gives some plans those topics. It leaves out plans that need much disk for their own.
func (p *plan) drawTopics(r *rand.Rand) {
	if r.IntN(8) != 0 || p.vandal || p.sizeBits > 12 || p.rowsAtOnce > 8 {
		return
	}
	t := pick(r, []topicsPlan{
		{name: "a trickle", batches: 200, events: 1, size: 10, retention: 192 << 10},
		{name: "empty events", batches: 24, events: 1024, retention: 640 << 10},
		{name: "large events", batches: 64, events: 1, size: 300 << 10, retention: 2 << 20},
	})
	t.ownSizes, t.quietAge = r.IntN(2) == 0, pick(r, []time.Duration{0, between(r, time.Second, 8*time.Second)})
	p.topics, p.retention, p.checkpointBytes = &t, t.retention, 4<<10
}

func (t *topicsPlan) configure(c *wire.Cluster) {
	if t == nil {
		return
	}
	all := c.Groups[0].Members
	add := func(name string, age time.Duration, bytes uint64) uint32 {
		topic := &wire.Topic{Id: uint32(len(c.Topics) + 1), Name: name, Lanes: 1, Writers: all, Readers: all, RetentionAge: int64(age)}
		if c.Topics = append(c.Topics, topic); t.ownSizes {
			topic.RetentionBytes = bytes
		}
		return topic.Id
	}
	add("busy", 0, t.retention/2)
	add("quiet", t.quietAge, 0)
	c.Groups = append(c.Groups, &wire.Group{Name: "idle", Topic: add("held", 0, page), Members: all})
}

// topics writes to the topics of a topicsPlan, and judges what retention does to them.
type topics struct {
	*topicsPlan
	run               *run
	client            *client.Client
	busy, quiet, held lane.ID
	stored            int // batches, less the early ones
	begun             time.Duration
	quietGone         bool
}

func (r *run) addTopics() {
	if r.plan.topics == nil {
		return
	}
	laneOf := func(name string) lane.ID { return lane.ID{Topic: wire.TopicID(r.keys.Cluster.TopicNamed(name).Id)} }
	t := &topics{topicsPlan: r.plan.topics, run: r, busy: laneOf("busy"), quiet: laneOf("quiet"), held: laneOf("held")}
	t.stored = -t.early
	// A producer trusts its own member's relay, which could set its pace.
	member := r.plan.member(slices.IndexFunc(r.plan.characters, func(c character) bool { return c != lying }))
	r.topics, t.client = t, r.steadyClient("topics", r.keys.Credential(member, identity.Clients))
	r.result.Fired["several topics: "+t.name]++
	for _, s := range r.servers() {
		s.Disk.SetCapacity(smallDisk)
	}
	if r.plan.rules >= identity.FifthRules { // it has no worker, and must hold nothing back
		makeOwn(t.client, r.keys.Cluster.Member(member).Name+"/idle", t.busy.Topic, nil)
	}
	t.open()
	loop.Every(t.client.Loop, observeEvery, t.look)
}

func (t *topics) open() {
	var p *producer.Producer
	resolved := func(b *producer.Batch) {
		next := t.open
		if _, _, err := (producer.Ticket{Batch: b}).Outcome(); err == nil {
			t.stored, next = t.stored+1, func() { t.send(p) }
		}
		t.client.Loop.Post(next)
	}
	openProducer(producer.Config{Client: t.client, Name: "topics", Resolved: resolved}, func() { t.client.Loop.After(retryPause, t.open) }, func(opened *producer.Producer, cursor int) {
		p, t.stored = opened, cursor-t.early
		t.send(p)
	})
}

// send appends the remaining batches one at a time, so that each is synced by itself.
func (t *topics) send(p *producer.Producer) {
	if t.stored == t.batches {
		return
	}
	if t.stored == 0 && !t.run.upgrade.inForce(math.MaxUint64) {
		t.client.Loop.After(retryPause, func() { t.send(p) })
		return
	}
	events := slices.Repeat([]lane.Fields{{Lane: t.busy, Value: make([]byte, t.size)}}, t.events)
	if t.stored >= 0 && t.stored%heldEvery == 0 {
		events = append(events, lane.Fields{Lane: t.held, Value: keptValue(t.stored / heldEvery)})
	}
	if t.stored == 0 {
		events, t.begun = append(events, lane.Fields{Lane: t.quiet, Value: keptValue(0)}), t.run.Elapsed()
	}
	if _, _, err := p.Add(binary.AppendUvarint(nil, uint64(t.early+t.stored+1)), events); err != nil {
		t.client.Loop.After(pollEvery, t.open)
	}
}

func keptValue(offset int) []byte { return fmt.Append(nil, "kept ", offset) }

// look checks that whatever has gone had a reason to.
func (t *topics) look() {
	r := t.run
	ifGone := func(id lane.ID, judge func(start, end uint64)) {
		t.client.Submit(describeTopic(id.Topic), requestDeadline, func(result *wire.Result, _ error) {
			if info := result.GetTopic(); info != nil && info.Starts[0] > 0 {
				judge(info.Starts[0], info.Ends[0])
			}
		})
	}
	ifGone(t.held, func(start, _ uint64) { r.violate(NotEarly, "%d events went that a group has not committed", start) })
	ifGone(t.quiet, func(_, _ uint64) {
		if t.quietGone = true; t.quietAge == 0 || r.Elapsed()-t.begun < t.quietAge {
			r.violate(NotEarly, "the quiet topic's only event went after %v", r.Elapsed()-t.begun)
		}
	})
	ifGone(t.busy, func(start, end uint64) {
		// It has at least an equal share, and a batch takes at most its events and a few pages.
		most := (end - start) / uint64(t.events) * uint64(t.events*(t.size+128)+4*page)
		if start > uint64(t.early*t.events) && most < t.retention/uint64(len(r.keys.Cluster.Config.Topics)) {
			r.violate(NotEarly, "the busy topic keeps only offsets %d to %d", start, end)
		}
	})
}

// settle waits, if the plan has these topics, until they are written and every honest folder is in order.
func (t *topics) settle() {
	if t == nil {
		return
	}
	r := t.run
	for deadline := r.Elapsed() + calmLimit; !r.failed(); r.wait(observeEvery) {
		promise, err := t.unsettled()
		if err == nil {
			return
		} else if r.Elapsed() >= deadline {
			r.violate(promise, "%v", err)
		}
	}
}

// unsettled says what is left to do, and which promise is broken if it stays so.
func (t *topics) unsettled() (check.Promise, error) {
	switch {
	case t.stored < t.batches:
		return Progress, fmt.Errorf("%d of %d batches of %s are stored", t.stored, t.batches, t.name)
	case t.quietAge > 0 && !t.quietGone:
		return SpaceComesBack, errors.New("the quiet topic's event is past its age")
	}
	for _, b := range t.run.brokers {
		if b.character.honest() && !b.lost() {
			if promise, err := t.checkFolder(b); err != nil {
				return promise, fmt.Errorf("%s: %w", b.Address, err)
			}
		}
	}
	return "", nil
}

func (t *topics) checkFolder(b *brokerNode) (check.Promise, error) {
	held := (t.batches + heldEvery - 1) / heldEvery
	s, err := b.openKept()
	if err == nil {
		err = readKept(s.Dir, t.held, held)
	}
	if err == nil && t.quietAge == 0 {
		err = readKept(s.Dir, t.quiet, 1)
	}
	if err != nil {
		return StoredByAll, err
	}
	inspect := func(s *server) *datadir.Inspection {
		found, inspectErr := datadir.Inspect(mountCopy(s.Disk.Snapshot()), func(_, _ int) error { return nil })
		err = errors.Join(err, inspectErr)
		return cmp.Or(found, &datadir.Inspection{})
	}
	found, inStores := inspect(b.server), int64(0)
	for _, store := range b.keptStores() {
		inStores += inspect(store.server).Bytes
	}
	if err != nil {
		return StoredByAll, err
	}
	// A bundle that starts inside a page can touch one more than it is counted for.
	if counted, floor := countedBytes(s.Dir); found.Floor == floor && found.Bytes > counted*3/2 {
		t.run.violate(SpaceComesBack, "%s has %d KiB of history, which counts as %d", b.Address, found.Bytes>>10, counted>>10)
	}
	// History goes in steps of a chapter, which is large beside so small a size. A held event
	// has a file to itself, with the leaves of its batch.
	if most := 2*int64(t.retention) + int64(held)*disk.RoundUp(int64(page+33*(t.events-1))); max(found.Bytes, inStores) > most {
		return SpaceComesBack, fmt.Errorf("history takes %d KiB, and %d in stores, with a retention of %d", found.Bytes>>10, inStores>>10, t.retention>>10)
	}
	return "", nil
}

// countedBytes returns what all kept history counts for at the latest checkpoint, and the floor of chapters.
func countedBytes(s *datadir.Dir) (counted int64, floor uint64) {
	var snapshot wire.StateSnapshot
	if _, encoded, err := s.LatestCheckpoint(); err != nil || wire.Decode(encoded, &snapshot) != nil {
		return 0, math.MaxUint64
	}
	r := snapshot.GetRetention()
	counted = int64(r.GetDisk() - r.GetFloor().GetDisk())
	for i, bytes := range r.GetFloor().GetTopicDisks() {
		counted += max(int64(bytes-r.Topics[i].GetFloor().GetDisk()), 0)
	}
	return counted, r.GetFloor().GetHeight()
}

// readKept checks a lane's first events, as far as the checkpoint has them.
func readKept(s *datadir.Dir, id lane.ID, count int) error {
	for offset := 0; offset < count; {
		run, err := s.History.ReadLane(id, uint64(offset), math.MaxInt32)
		if err != nil || len(run.Entries) == 0 {
			return err
		}
		for _, entry := range run.Entries {
			if _, value := entry.Event.KeyValue(); !bytes.Equal(value, keptValue(offset)) {
				return fmt.Errorf("offset %d of topic %d is %q", offset, id.Topic, value)
			}
			offset++
		}
	}
	return nil
}
