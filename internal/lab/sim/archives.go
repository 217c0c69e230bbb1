package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// Archived says that an event goes only once all but f archives have claimed it, and that a reader still gets it then.
const Archived check.Promise = "archived"

const (
	// One seed in archivesEvery has a tiny topic that every voter is listed to archive. Liars claim what
	// they have not stored, and the other faulty members claim nothing.
	archivesEvery = 11
	archivedName  = "archived"
)

// planArchives draws nothing, so the other seeds are as they would be without it.
func (r *run) planArchives() {
	p := &r.plan
	p.archives = r.result.Seed%archivesEvery == 5 && p.rules == identity.NewestRules && p.topics == nil && p.flood == nil
}

func (p *plan) addArchivedTopic(c *wire.Cluster) {
	if !p.archives {
		return
	}
	var voters []uint32
	for seat := range p.characters {
		voters = append(voters, uint32(p.member(seat)))
	}
	all := c.Groups[0].Members
	c.Topics = append(c.Topics, &wire.Topic{
		Id: uint32(len(c.Topics) + 1), Name: archivedName, Lanes: 1, Writers: all, Readers: all, RetentionBytes: 1, Archives: identity.ListArchives(voters),
	})
}

// archives stands in for the buckets, each of which has the first so many of the topic's events.
type archives struct {
	run    *run
	events lane.Run
	stored map[wire.MemberID]uint64 // by the sound members
	// The lane has begun at start, and a reader from 0 has then come as far as replayed.
	start, replayed uint64
	// Once the run waits only for the reader, the start's next move stops the writer. Else a reader that always begins at 0 might never reach it.
	settling, written bool
}

func (r *run) addArchives() {
	if !r.plan.archives {
		return
	}
	a := &r.archives
	a.run, a.stored, a.events.Lane.Topic = r, map[wire.MemberID]uint64{}, wire.TopicID(r.keys.Cluster.TopicNamed(archivedName).Id)
	var member wire.MemberID
	for seat, character := range r.plan.characters {
		if character == sound {
			member = r.plan.member(seat)
			a.stored[member] = 0
		}
		if character == sound || character == lying {
			r.addClientAs(fmt.Sprint("archiver-", seat), r.keys.Credential(r.plan.member(seat), identity.Archiver|identity.Reader), a.archive)
		}
	}
	r.addClientAs("archived-writer", r.keys.Credential(member, identity.Producer), a.write)
	r.addClientAs("archived-reader", r.keys.Credential(member, identity.Reader), a.replay)
}

func (a *archives) write(n *node, c *client.Client) {
	process := n.process
	producer.Open(producer.Config{Client: c, Name: archivedName}, requestDeadline, func(p *producer.Producer, err error) {
		loop.Every(c.Loop, a.run.plan.rowGap, func() {
			if err == nil && !a.settled() && !a.written {
				_, _, err = p.Add(nil, []lane.Fields{{Lane: a.events.Lane, Value: make([]byte, min(a.run.plan.checkpointBytes/4, 64<<10))}})
			}
			if err != nil {
				process.Kill()
			}
		})
	})
}

// read ends its process at any failure.
func (a *archives) read(n *node, c *client.Client, from, to uint64, take func(offset uint64, e fetch.Event), ended func()) {
	process, reader := n.process, fetch.NewReaderFrom(c, client.Basis{}, a.events.Lane.Topic, []fetch.Span{{From: from, To: to}}, fetch.Lineage{})
	var next func([]fetch.Batch, error)
	next = func(batches []fetch.Batch, err error) {
		for _, b := range batches {
			if b.First != from {
				a.run.violate(Archived, "a reader at offset %d was given %d", from, b.First)
			}
			for _, e := range b.Events {
				take(from, e)
				from++
			}
		}
		switch {
		case errors.Is(err, client.ErrTrimmed):
			a.run.violate(Archived, "a reader was told: %v", err)
		case err != nil:
			process.Kill()
		case len(batches) == 0:
			reader.Close()
			ended()
		default:
			reader.Next(next)
		}
	}
	reader.Next(next)
}

func (a *archives) archive(n *node, c *client.Client) {
	r, member := a.run, c.Credential.Member
	_, honest := a.stored[member]
	if honest {
		bucketUp := time.Duration(r.rand.Int64N(int64(12 * time.Second)))
		a.read(n, c, a.stored[member], math.MaxUint64, func(offset uint64, e fetch.Event) {
			if digest := e.Event.Digest(); offset == a.events.After().End {
				chain := a.events.After().Next(e.Origin, new(lane.Leaf(&digest))).Chain
				a.events.Entries = append(a.events.Entries, lane.Entry{Event: e.Event, Origin: e.Origin, Digest: digest, Chain: chain})
			}
			c.Loop.After(max(between(r.rand, time.Millisecond, 2*time.Second), bucketUp-r.Elapsed()), func() { a.stored[member] = max(a.stored[member], offset+1) })
		}, nil)
	}
	topic := uint32(a.events.Lane.Topic)
	var info *wire.TopicInfo // that it will claim once it has stored so much
	loop.Every(c.Loop, observeEvery, func() {
		c.Submit(&wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: topic}}}, requestDeadline, func(result *wire.Result, err error) {
			if err != nil {
				return
			}
			a.judge(result.GetTopic().Starts[0])
			if due := result.GetTopic().GetRetention().GetDue(); due > 0 {
				check := &wire.ArchiveClaim{Topic: topic, Era: c.Trust.Cluster().Era().Serial, Seal: make([]byte, proof.Size), Checked: due, Shares: state.AllShares}
				c.Submit(&wire.Request{Op: &wire.Request_Claim{Claim: wire.Encode(check)}}, requestDeadline, func(*wire.Result, error) {})
			}
			if info = cmp.Or(info, result.GetTopic()); !honest || a.stored[member] >= info.Ends[0] {
				claim := &wire.ArchiveClaim{Topic: topic, Era: c.Trust.Cluster().Era().Serial, Height: info.Retention.Next.After, Seal: info.Retention.Next.Previous}
				c.Submit(&wire.Request{Op: &wire.Request_Claim{Claim: wire.Encode(claim)}}, requestDeadline, func(*wire.Result, error) {})
				info = nil
			}
		})
	})
}

func (a *archives) judge(start uint64) {
	r := a.run
	lacking := quorum.Count(r.voters(), func(m wire.MemberID) bool { return a.stored[m] < start && !slices.Contains(r.plan.gang(), m) })
	a.written = a.written || a.settling && start > a.start
	if a.start = max(a.start, start); lacking > r.keys.Cluster.Faulty() {
		r.violate(Archived, "the events below %d went, though %d members have not claimed them", start, lacking)
	}
}

// replay reads all that has gone, again and again.
func (a *archives) replay(n *node, c *client.Client) {
	c.Connect() // as Dial does, so that it follows changes of keys
	again := func() { c.Loop.After(observeEvery, func() { a.replay(n, c) }) }
	if a.start == a.replayed {
		again()
		return
	}
	a.read(n, c, 0, a.start, func(offset uint64, e fetch.Event) {
		if a.replayed = max(a.replayed, offset+1); e.Origin != a.events.Entries[offset].Origin {
			a.run.violate(Archived, "offset %d has changed", offset)
		}
		a.run.result.Fired["read-from-archives"]++
	}, again)
}

func (a *archives) settled() bool { return a.run.calm && a.start > 0 && a.replayed == a.start }

// settle requires that the faulty members' archives stop nobody.
func (a *archives) settle() {
	if a.settling = true; a.run != nil && !a.run.runUntil(calmLimit, a.settled) {
		a.run.violate(Progress, "the archived topic starts at %d, and is replayed up to %d", a.start, a.replayed)
	}
}

// bucket is the archive that one member's servers read.
type bucket struct {
	*archives
	member wire.MemberID
}

func (b bucket) ReadLane(_ wire.MemberID, _ lane.ID, from uint64, _, _ int) (lane.Run, error) {
	switch stored, kept := b.stored[b.member]; {
	case !kept:
		return lane.Run{}, datadir.ErrTrimmed
	case from >= stored || !b.run.calm && b.run.rand.IntN(8) == 0:
		return lane.Run{}, datadir.ErrMissing
	default:
		return lane.Run{Lane: b.events.Lane, Before: b.events.Head(int(from)), Entries: b.events.Entries[from:min(from+4, stored)]}, nil
	}
}

func (bucket) Find(wire.MemberID, lane.ID, datadir.Goal, func(datadir.ArchivedStep) error) error {
	return datadir.ErrTrimmed
}

func (bucket) Start(wire.MemberID, lane.ID) (uint64, error) { return 0, datadir.ErrTrimmed }

func (bucket) Lost(wire.TopicID) (none lost.Set) { return none }
func (bucket) Place() []byte                     { return nil }
func (bucket) Follow([]byte)                     {}
func (bucket) Backup(func(*datadir.Dir))         {}
func (b bucket) Exists() bool                    { return b.run != nil }
