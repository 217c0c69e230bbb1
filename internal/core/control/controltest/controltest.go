// Package controltest makes signed reports, requests and blocks for tests. Its
// functions panic where the real ones return errors.
package controltest

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Start is the time of a chain's first block.
var Start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// Chain plays all the brokers of a cluster, and decides whatever blocks it is asked to.
type Chain struct {
	Keys  *identitytest.Keys
	State *control.State
	// Certified has the proof of each boundary that Decide has passed.
	Certified []*wire.MembersChange
	// Now is every broker's clock. It moves only by Advance.
	Now int64
	// Skew is how far their calendars are ahead of that. To change it is to step them.
	Skew int64
	// Room is the bytes that their disks can still take, or 0 if they do not say.
	Room uint64

	nonce       uint64
	stopwatch   control.Stopwatch
	stopwatchAt uint64 // the height that it was last set for
	installed   uint32 // the rules that brokers say they have
}

// New returns a chain with no blocks.
func New(keys *identitytest.Keys) *Chain {
	return &Chain{Keys: keys, State: control.New(keys.Cluster), Now: Start.UnixNano()}
}

// Advance moves the brokers' clocks.
func (c *Chain) Advance(d time.Duration) {
	c.Steady()
	c.Now += int64(d)
}

// Steady is the reading of every broker's stopwatch.
func (c *Chain) Steady() int64 {
	if height := c.State.Height(); height != c.stopwatchAt {
		c.stopwatch, c.stopwatchAt = c.stopwatch.After(c.State, time.Duration(c.Now)), height
	}
	return c.stopwatch.Read(time.Duration(c.Now), c.Now+c.Skew)
}

// Sign fills in a nonce, the latest recovery and, if there is none, an expiry, and signs the request.
func (c *Chain) Sign(author *identity.Credential, body *wire.Request) *identity.Request {
	c.nonce++
	body.Nonce = binary.AppendUvarint(nil, c.nonce)
	body.Recovery = c.State.Recoveries().Signed()
	if body.Expires == 0 {
		body.Expires = c.Steady() + int64(control.Lifetime)
	}
	r, err := author.SignRequest(c.State.Cluster(), body)
	if err != nil {
		panic(err)
	}
	return r
}

// Report returns a broker's report that it holds those bundles now.
func (c *Chain) Report(broker wire.Seat, held ...batch.Ref) *control.Report {
	body := &wire.Report{Clock: c.Now + c.Skew, BundleBytes: c.Room, Holdings: holdings(slices.SortedFunc(slices.Values(held), batch.Ref.Compare))}
	if c.State.Cluster().Rules() > identity.FirstRules || c.installed > 0 { // or else as the release with those rules made it
		body.Height, body.Steady = c.State.Height(), c.Steady()
	}
	era, signers := c.State.Cluster().Era(), c.Keys.Cluster
	if c.State.Cluster().Roster().Number() > 1 {
		signers = c.State.Cluster()
	}
	body.NewestRules = c.installed
	body.Confirmation = c.State.Confirmation(c.Keys.Notary(broker))
	return control.SignReport(signers.In(era), c.Keys.NotaryIn(signers, broker).In(era), body)
}

// Reports returns such a report from each of the first quorum of brokers.
func (c *Chain) Reports(held ...batch.Ref) []*control.Report {
	reports := make([]*control.Report, c.State.Cluster().Quorum())
	for i := range reports {
		reports[i] = c.Report(c.State.Cluster().Roster().Held()[i], held...)
	}
	return reports
}

// Block returns a next block, which need not be valid.
func (c *Chain) Block(reports []*control.Report, requests ...*identity.Request) *control.Block {
	return c.State.NewBlock(c.State.Term(), reports, requests)
}

// Decide checks and applies a next block in which a quorum of brokers hold those bundles.
func (c *Chain) Decide(held []batch.Ref, requests ...*identity.Request) *control.Decided {
	block := c.Block(c.Reports(held...), requests...)
	if err := c.State.Check(block); err != nil {
		panic(err)
	}
	before, decided := c.State.Cluster(), c.State.Apply(block)
	if change := decided.Boundary; change != nil {
		for _, seat := range before.Roster().Held()[:before.Quorum()] {
			change.Confirmations = append(change.Confirmations, c.Keys.NotaryIn(before, seat).Sign(identity.DomainVote, &wire.Vote{Kind: wire.Vote_ACCEPT, Block: block.Hash[:]}))
		}
		c.Certified = append(c.Certified, change)
	}
	return decided
}

// Proofs decides a block, so that any locked change takes force, and returns the proof of every change so far.
func (c *Chain) Proofs() []*wire.MembersChange {
	c.Decide(nil)
	return slices.Concat(c.State.MembersChanges(), c.Certified)
}

// Opening returns the block by which a recovery that keeps every block so far opens an era.
func (c *Chain) Opening(serial uint64) *control.Block {
	opening := identitytest.Opening(c.State.Cluster(), serial, c.State.Height(), c.State.Height())
	opening.Time = c.Now
	block, err := c.State.OpenNext(control.OpeningBlock(c.State.Height()+1, wire.Encode(opening)))
	if err != nil {
		panic(err)
	}
	return block
}

// OpenStream returns a request for a stream whose key is the relay's own.
func (c *Chain) OpenStream(relay *identity.Credential, address string) *identity.Request {
	op := &wire.OpenStream{Address: address, Key: relay.Peer.Key[:]}
	return c.Sign(relay, &wire.Request{Op: &wire.Request_OpenStream{OpenStream: op}})
}

// Ping returns a request that does nothing.
func (c *Chain) Ping(author *identity.Credential) *identity.Request {
	return c.Sign(author, &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}})
}

// Propose returns a request for the next version of the configuration, as edit leaves it.
// For an upgrade, the brokers in Reports install the rules, and it goes without the others.
func (c *Chain) Propose(admin *identity.Credential, edit func(*wire.Cluster)) *identity.Request {
	current := c.State.Cluster()
	op := &wire.Propose{Next: control.Unchanged(current)}
	edit(op.Next)
	if identity.RulesOf(op.Next) > current.Rules() {
		c.installed = op.Next.Rules
		for broker := current.Quorum(); broker < current.Roster().Size(); broker++ {
			op.Without = append(op.Without, uint32(broker))
		}
	}
	return c.Sign(admin, &wire.Request{Op: &wire.Request_Propose{Propose: op}})
}

// Approve returns a request that approves a proposal.
func (c *Chain) Approve(admin *identity.Credential, proposal *identity.Request) *identity.Request {
	return c.Sign(admin, &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: proposal.ID[:]}}})
}

// Change returns the requests by which the first quorum of members make that next version.
// If it changes keys or addresses, it takes force with the block after theirs.
func (c *Chain) Change(edit func(*wire.Cluster)) []*identity.Request {
	cluster := c.State.Cluster()
	admin := func(i int) *identity.Credential {
		m, keys := cluster.MemberAt(cluster.Roster().Held()[i]), c.Keys
		if m >= keys.Cluster.Members() {
			keys = keys.In(cluster)
		}
		return keys.Credential(m, identity.Admin)
	}
	requests := []*identity.Request{c.Propose(admin(0), edit)}
	for i := 1; i < cluster.Quorum(); i++ {
		requests = append(requests, c.Approve(admin(i), requests[0]))
	}
	return requests
}

// Revoke returns a request by which the holder's own member revokes a certificate.
func (c *Chain) Revoke(holder *identity.Credential) *identity.Request {
	op := &wire.Revoke{Serials: [][]byte{holder.Peer.Serial[:]}}
	return c.Sign(c.Keys.Credential(holder.Member, identity.Admin), &wire.Request{Op: &wire.Request_Revoke{Revoke: op}})
}

// holdings joins sorted refs, at most one for a number, into the runs of a report.
func holdings(refs []batch.Ref) []*wire.Holding {
	var holdings []*wire.Holding
	var last *wire.Holding
	for _, ref := range refs {
		if last == nil || last.Stream != uint64(ref.Stream) || last.First+uint64(len(last.Hashes)/proof.Size) != ref.Number {
			last = &wire.Holding{Stream: uint64(ref.Stream), First: ref.Number}
			holdings = append(holdings, last)
		}
		last.Hashes = append(last.Hashes, ref.Hash[:]...)
	}
	return holdings
}

// MakeOwn returns a request for a member's own group of the first topic, as edits leave it.
func (c *Chain) MakeOwn(m wire.MemberID, name string, edits ...func(*wire.OwnGroupChange)) *identity.Request {
	change := &wire.OwnGroupChange{Group: &wire.Group{Name: c.State.Cluster().Member(m).Name + "/" + name, Topic: 1, Members: []uint32{uint32(m)}}}
	for _, edit := range edits {
		edit(change)
	}
	return c.Sign(c.Keys.Credential(m, identity.Admin), &wire.Request{Op: &wire.Request_Revoke{Revoke: &wire.Revoke{OwnGroup: wire.Encode(change)}}})
}

// DeleteOwn returns a request that undoes MakeOwn.
func (c *Chain) DeleteOwn(m wire.MemberID, name string) *identity.Request {
	return c.MakeOwn(m, name, func(change *wire.OwnGroupChange) {
		change.Delete, change.Replaces = true, c.State.Cluster().OwnGroup(change.Group.Name).GetRevision()
	})
}
