package agree

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// world is cores with imitation disks, and the messages between them. It fails the
// test if two honest cores decide differently, or one is caught voting twice.
type world struct {
	t       testing.TB
	keys    *identitytest.Keys
	nodes   []*node
	flying  []packet
	decided []*Message // the first decision of each height
	liars   []wire.Seat
	audit   *audit
	// observe, if set, is told of each output before it is carried out.
	observe func(*node, Output)
	// drafts has leaders split their proposals.
	drafts bool
	// fifth has votes and blocks name their parents, so that votes may go under covers and ahead.
	fifth bool
}

// underFifthRules starts all nodes again.
func (w *world) underFifthRules() *world {
	w.fifth = true
	for _, n := range w.nodes {
		w.restart(n)
	}
	return w
}

// below returns the decided block under a height.
func (w *world) below(height uint64) *Block {
	if height <= 1 {
		return &Block{Hash: proof.Hash{1}}
	}
	return w.decided[height-2].Block
}

func (w *world) on(parent *Block) Instance {
	if !w.fifth {
		return Instance{}
	}
	return Instance{Era: 1, Parent: parent.Hash}
}

// next returns a block for a stage.
func (w *world) next(stage Stage, label string) *Block {
	if w.fifth {
		label = childOf(w.below(stage.Height), label)
	}
	return newBlock(stage.Height, stage.Term, label)
}

type node struct {
	id             wire.Seat
	core           *Core
	disk, unsynced []*Message
	waiting        []Send
	cover          Cover
	last           *Block // that it has decided
	lacks          Bits   // of every block
}

type packet struct {
	from    wire.Seat
	to      *node
	message *Message
}

func newWorld(t testing.TB, keys *identitytest.Keys) *world {
	w := &world{t: t, keys: keys, audit: newAudit(t, keys.Cluster.Witnesses())}
	for id := range keys.Cluster.Seats() {
		w.add(id)
	}
	return w
}

// add starts a node. A second one with the same id is a twin.
func (w *world) add(id wire.Seat) {
	n := &node{id: id}
	w.nodes = append(w.nodes, n)
	w.restart(n)
}

const invalidLabel = "invalid"

// childOf returns a label that is valid only after the parent.
func childOf(parent *Block, label string) string { return fmt.Sprintf("%s/%.8s", label, parent.Hash) }

func validAfter(parent, b *Block) bool {
	label, _, bound := strings.Cut(b.Content.(string), "/")
	return label != invalidLabel && (!bound || b.Content == childOf(parent, label))
}

func (w *world) valid(b *Block) bool { return validAfter(w.below(b.Height), b) }

func newBlock(height, term uint64, label string) *Block {
	b, _ := openBlock(fmt.Appendf(nil, "%d %d %s", height, term, label))
	return b
}

func openBlock(encoded []byte) (*Block, error) {
	b := &Block{Bytes: encoded, Hash: proof.Sum(proof.KindBlock, encoded)}
	var label string
	_, err := fmt.Sscan(string(encoded), &b.Height, &b.Term, &label)
	b.Content = label
	return b, err
}

// restart loses all that was not synced.
func (w *world) restart(n *node) {
	n.unsynced, n.waiting = nil, nil
	last := w.below(1)
	var records []*Message
	for _, r := range n.disk {
		if records = append(records, r); r.Vote == nil && r.Block != nil {
			last = r.Block
			records = slices.DeleteFunc(records, func(m *Message) bool { return m.Claim().Height <= last.Height })
		}
	}
	n.last = last
	n.core = New(Config{
		Instance:   func() Instance { return w.on(n.last) },
		Notary:     w.keys.Notary(n.id),
		Cluster:    func() *identity.Cluster { return w.keys.Cluster },
		Valid:      w.valid,
		ValidAfter: func(below []*Block, b *Block) bool { return validAfter(below[len(below)-1], b) },
		Lacks:      func(*Block) Bits { return n.lacks },
	}, last.Height, last.Term)
	for _, r := range records {
		n.core.Restore(r)
	}
	n.core.SitOut(n.cover)
	n.core.StartVoting()
	w.collect(n)
}

func (w *world) collect(n *node) {
	out := n.core.Take()
	if w.observe != nil {
		w.observe(n, out)
	}
	out.Sends = slices.DeleteFunc(out.Sends, func(s Send) bool {
		covered := n.cover.Covers(s.Message.Claim())
		if covered {
			w.release(n, s)
		}
		return covered
	})
	for i, s := range out.Sends {
		if draft, vote := s.Message.Split(); draft != nil && w.drafts {
			w.send(n, Send{s.To, draft})
			out.Sends[i].Message = vote
		}
	}
	n.unsynced, n.waiting = append(n.unsynced, out.Records...), append(n.waiting, out.Sends...)
	for _, lie := range out.Lies {
		if !slices.Contains(w.liars, lie.First.Voter()) {
			w.t.Fatalf("honest broker %d voted %+v and %+v", lie.First.Voter(), lie.First.Claim, lie.Second.Claim)
		}
		if err := Contradiction(w.keys.Cluster, lie.First.Signed, lie.Second.Signed); err != nil {
			w.t.Fatal(err)
		}
	}
	switch d := out.Decision; {
	case d == nil:
	case !w.valid(d.Block):
		w.t.Fatalf("broker %d decided an invalid block", n.id)
	case d.Block.Height > uint64(len(w.decided)):
		w.decided = append(w.decided, d)
	case d.Block.Hash != w.decided[d.Block.Height-1].Block.Hash:
		w.t.Fatalf("fork: broker %d decided %q, another %q", n.id, d.Block.Bytes, w.decided[d.Block.Height-1].Block.Bytes)
	}
	if out.Decision != nil {
		n.last = out.Decision.Block
		n.core.Applied()
		w.collect(n)
	}
}

// sync makes a node's records durable, and only then lets its messages go.
func (w *world) sync(n *node) {
	for _, r := range n.unsynced {
		if r.Vote == nil && r.Block != nil {
			n.cover = CoverOf(r)
		}
	}
	n.disk, n.unsynced = append(n.disk, n.unsynced...), nil
	for _, s := range n.waiting {
		w.release(n, s)
	}
	n.waiting = nil
}

func (w *world) release(n *node, s Send) {
	if v := s.Message.Vote; v != nil && v.Voter() == n.id && !slices.Contains(w.liars, n.id) {
		w.audit.check(v, s.Message.Ahead, n.cover.Covers(v.Claim))
	}
	w.send(n, s)
}

func (w *world) send(from *node, s Send) {
	for _, to := range w.nodes {
		if (s.To == Everyone || s.To == to.id) && (to != from || !IsDraft(s.Message.Wire())) {
			w.flying = append(w.flying, packet{from.id, to, s.Message})
		}
	}
}

// deliver takes a message through its wire form, as a broker would. A draft comes from the broker that it names.
func (w *world) deliver(to *node, m *Message) {
	sent := m.Wire()
	if opened, err := OpenFrom(wire.Seat(sent.GetVote().GetBroker()), w.keys.Cluster, sent, openBlock); err == nil && to.core.Stage().Needs(opened.Claim()) {
		to.core.StepAhead(opened)
		to.core.Step(opened)
		w.collect(to)
	}
}

func (w *world) propose(n *node, label string) {
	n.core.Propose(w.next(n.core.Stage(), label))
	w.collect(n)
}

func after(parent *Block, label string) *Block {
	return newBlock(parent.Height+1, parent.Term, childOf(parent, label))
}

func (w *world) proposeAhead(n *node, label string) {
	if below := n.core.InFlight(); below != nil {
		n.core.ProposeAhead(after(below[len(below)-1], label))
		w.collect(n)
	}
}

func (w *world) complain(n *node) {
	n.core.Complain()
	w.collect(n)
}

func (w *world) resend(n *node) { n.waiting = append(n.waiting, n.core.Standing()...) }

// catchUp hands a node the decision of its height, if there is one.
func (w *world) catchUp(n *node) {
	if height := n.core.Stage().Height; height <= uint64(len(w.decided)) {
		w.deliver(n, w.decided[height-1])
	}
}

// flow syncs and delivers, in order, until no packet that passes is left. Packets for
// later heights wait, as they would in a broker.
func (w *world) flow(passes func(packet) bool) {
	for {
		for _, n := range w.nodes {
			w.sync(n)
		}
		i := slices.IndexFunc(w.flying, func(p packet) bool {
			return passes(p) && (p.message.Claim().Height <= p.to.core.Stage().Height || p.to.core.CountsAhead(p.message.Claim()) ||
				p.message.Block != nil && p.message.Block.Height == p.to.core.Stage().Height+uint64(len(p.to.core.InFlight())))
		})
		if i < 0 {
			return
		}
		p := w.flying[i]
		w.flying = slices.Delete(w.flying, i, i+1)
		w.deliver(p.to, p.message)
	}
}

func (w *world) sign(voter wire.Seat, c Claim) *Vote {
	if w.fifth && c.Instance == (Instance{}) {
		c.Instance = w.on(w.below(c.Height)).of(c.Kind)
	}
	return Sign(w.keys.Notary(voter), c)
}

// votes has each of the voters sign one claim.
func (w *world) votes(c Claim, voters ...wire.Seat) []*Vote {
	var votes []*Vote
	for _, voter := range voters {
		votes = append(votes, w.sign(voter, c))
	}
	return votes
}
