package agree

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func four(t testing.TB) *world { return newWorld(t, identitytest.New(4, 1).Cheap()) }

func about(kind wire.Vote_Kind, term uint64, b *Block) Claim {
	return Claim{Kind: kind, Height: b.Height, Term: term, Block: b.Hash}
}

func certificate(votes ...[]*Vote) *Certificate { return &Certificate{Votes: slices.Concat(votes...)} }

func spoilt(v *Vote) []*Vote {
	return []*Vote{{Signed: &wire.Signed{Broker: v.Signed.Broker, Body: v.Signed.Body, Signature: make([]byte, 64)}}}
}

func TestOnlyAQuorumOfAcceptsForThatBlockDecidesIt(t *testing.T) {
	w := four(t)
	a, b := newBlock(1, 0, "A"), newBlock(1, 0, "B")
	accept := about(Accept, 0, a)
	elsewhere := accept
	elsewhere.Height = 2
	foreign := newWorld(t, identitytest.New(4, 2).Cheap())
	for name, c := range map[string]struct {
		certificate *Certificate
		decides     bool
	}{
		"a quorum":              {certificate(w.votes(accept, 0, 1, 2)), true},
		"a bad signature too":   {certificate(spoilt(w.sign(3, accept)), w.votes(accept, 0, 1, 2)), true},
		"a bad copy first":      {certificate(spoilt(w.sign(0, accept)), w.votes(accept, 0, 1, 2)), true},
		"a stray vote too":      {certificate(w.votes(about(Accept, 9, b), 3), w.votes(accept, 0, 1, 2)), true},
		"no proof":              {certificate(), false},
		"too few":               {certificate(w.votes(accept, 0, 1)), false},
		"one broker twice":      {certificate(w.votes(accept, 0, 1, 1)), false},
		"one signature is bad":  {certificate(spoilt(w.sign(2, accept)), w.votes(accept, 0, 1)), false},
		"for another block":     {certificate(w.votes(about(Accept, 0, b), 0, 1, 2)), false},
		"for another height":    {certificate(w.votes(elsewhere, 0, 1, 2)), false},
		"of two rounds":         {certificate(w.votes(accept, 0, 1), w.votes(about(Accept, 1, a), 2)), false},
		"WRITEs":                {certificate(w.votes(about(Write, 0, a), 0, 1, 2)), false},
		"from a second cluster": {certificate(foreign.votes(accept, 0, 1, 2)), false},
	} {
		w := four(t)
		w.deliver(w.nodes[3], &Message{Certificate: c.certificate, Block: a})
		if decided := len(w.decided) > 0; decided != c.decides {
			t.Errorf("%s: decided is %v", name, decided)
		}
	}
}

func TestProposalIsCheckedAgainstItsEvidence(t *testing.T) {
	w := four(t)
	a, b, fresh := newBlock(1, 0, "A"), newBlock(1, 1, "B"), newBlock(1, 2, "C")
	lockA, lockB := certificate(w.votes(about(Write, 0, a), 0, 1, 2)), certificate(w.votes(about(Write, 1, b), 0, 1, 2))
	unlocked := Claim{Kind: Change, Height: 1, Term: 2}
	free := w.votes(unlocked, 0, 1, 2)
	onA := append(w.votes(unlocked, 0, 2), w.sign(1, Claim{Kind: Change, Height: 1, Term: 2, Block: a.Hash}))
	onB := append(w.votes(unlocked, 0, 2), w.sign(1, Claim{Kind: Change, Height: 1, Term: 2, Block: b.Hash, LockTerm: 1}))
	for name, c := range map[string]struct {
		leader  wire.Seat
		term    uint64
		offer   Message
		written bool
	}{
		"first round":                 {0, 0, Message{Block: a}, true},
		"nobody is locked":            {2, 2, Message{Block: fresh, Changes: free}, true},
		"the locked block":            {2, 2, Message{Block: a, Changes: onA, Certificate: lockA}, true},
		"a block locked later still":  {2, 2, Message{Block: b, Changes: onA, Certificate: lockB}, true},
		"not the leader":              {1, 0, Message{Block: a}, false},
		"an invalid block":            {0, 0, Message{Block: newBlock(1, 0, invalidLabel)}, false},
		"a block of another height":   {0, 0, Message{Block: newBlock(2, 0, "A")}, false},
		"a block naming a later term": {0, 0, Message{Block: newBlock(1, 4, "A")}, false},
		"the same in a later round":   {2, 2, Message{Block: newBlock(1, 6, "A"), Changes: free}, false},
		"no CHANGEs":                  {2, 2, Message{Block: fresh}, false},
		"too few CHANGEs":             {2, 2, Message{Block: fresh, Changes: w.votes(unlocked, 0, 2, 2)}, false},
		"CHANGEs of another round":    {2, 2, Message{Block: fresh, Changes: w.votes(Claim{Kind: Change, Height: 1, Term: 1}, 0, 1, 2)}, false},
		"CHANGEs of another height":   {2, 2, Message{Block: fresh, Changes: w.votes(Claim{Kind: Change, Height: 2, Term: 2}, 0, 1, 2)}, false},
		"a lock is ignored":           {2, 2, Message{Block: fresh, Changes: onA}, false},
		"an older lock is preferred":  {2, 2, Message{Block: a, Changes: onB, Certificate: lockA}, false},
		"the lock is another block's": {2, 2, Message{Block: fresh, Changes: onA, Certificate: lockA}, false},
		"an old block with no lock":   {2, 2, Message{Block: a, Changes: free}, false},
	} {
		w := four(t)
		n := w.nodes[3]
		c.offer.Vote = w.sign(c.leader, Claim{Kind: Write, Height: 1, Term: c.term, Block: c.offer.Block.Hash})
		w.deliver(n, &c.offer)
		if written := len(n.unsynced) > 0; written != c.written {
			t.Errorf("%s: written is %v", name, written)
		}
	}
}

func TestRepeatedVoteCountsOnce(t *testing.T) {
	w := four(t)
	n, a := w.nodes[3], newBlock(1, 0, "A")
	w.deliver(n, &Message{Vote: w.sign(0, about(Write, 0, a)), Block: a})
	for _, v := range slices.Concat(w.votes(about(Write, 0, a), 0, 1, 1), w.votes(about(Accept, 0, a), 0, 1, 1)) {
		w.deliver(n, &Message{Vote: v})
	}
	if n.core.Stage() != (Stage{Height: 1}) {
		t.Errorf("two brokers' votes led to %+v", n.core.Stage())
	}
}

func TestAcceptsMayArriveBeforeTheProposal(t *testing.T) {
	w := four(t)
	n, a := w.nodes[3], newBlock(1, 0, "A")
	for _, v := range w.votes(about(Accept, 0, a), 0, 1, 2) {
		w.deliver(n, &Message{Vote: v})
	}
	w.deliver(n, &Message{Vote: w.sign(0, about(Write, 0, a)), Block: a})
	if len(w.decided) != 1 {
		t.Error("the block was not decided")
	}
}

func TestUnprovenLockDoesNotHoldUpTheNextLeader(t *testing.T) {
	w := four(t)
	liar := Claim{Kind: Change, Height: 1, Term: 1, Block: newBlock(1, 0, "A").Hash}
	w.deliver(w.nodes[1], &Message{Vote: w.sign(0, liar)})
	for _, n := range w.nodes[1:] {
		w.complain(n)
	}
	w.flow(func(p packet) bool { return p.from != 0 })
	if !w.nodes[1].core.MayPropose() {
		t.Error("the leader is not free to propose")
	}
}

func TestFaultyBrokersAloneCannotEndATerm(t *testing.T) {
	w := newWorld(t, identitytest.New(7, 1).Cheap())
	for _, term := range []uint64{0, 1, 5, 6, math.MaxUint64} {
		for _, v := range w.votes(Claim{Kind: Complaint, Term: term}, 5, 6) {
			for _, n := range w.nodes {
				w.deliver(n, &Message{Vote: v})
			}
		}
	}
	for _, n := range w.nodes[:5] {
		if n.core.Complained() || n.core.Stage().Term != 0 {
			t.Errorf("broker %d gave way", n.id)
		}
	}
}

func TestContradictionNeedsOneBrokerAndOneStep(t *testing.T) {
	w := four(t)
	a, b := newBlock(1, 0, "A"), newBlock(1, 0, "B")
	first := w.sign(0, about(Write, 0, a)).Signed
	for name, second := range map[string]*wire.Signed{
		"the same vote":  first,
		"another broker": w.sign(1, about(Write, 0, b)).Signed,
		"another round":  w.sign(0, about(Write, 1, b)).Signed,
		"another step":   w.sign(0, about(Accept, 0, b)).Signed,
		"a forgery":      spoilt(w.sign(0, about(Write, 0, b)))[0].Signed,
		"nothing":        nil,
	} {
		if Contradiction(w.keys.Cluster, first, second) == nil {
			t.Errorf("%s counts as a lie", name)
		}
	}
}

// FuzzMessage gives any bytes to a core. The seeds are good messages of every shape.
func FuzzMessage(f *testing.F) {
	w := four(f)
	w.propose(w.nodes[0], "A")
	w.flow(func(p packet) bool { return p.message.Claim().Kind == Write })
	w.complain(w.nodes[0])
	w.flow(func(p packet) bool { return p.message.Claim().Term > 0 || p.message.Claim().Kind == Complaint })
	for _, record := range w.nodes[1].disk {
		f.Add(wire.Encode(record.Wire()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var m wire.Agreement
		if wire.Decode(data, &m) != nil {
			return
		}
		_, _ = Peek(&m)
		if opened, err := Open(w.keys.Cluster, &m, openBlock); err == nil {
			fresh := newWorld(t, w.keys)
			for _, n := range fresh.nodes {
				fresh.deliver(n, opened)
			}
		}
	})
}

func TestBrokerWhoseKeyWasReplacedCastsNoVote(t *testing.T) {
	w := four(t)
	w.keys.Cluster = identitytest.Changed(w.keys.Cluster, func(c *wire.Cluster) {
		c.Members[3].BrokerKey = w.keys.Key("another")[32:]
	})
	w.propose(w.nodes[0], "A")
	w.flow(func(packet) bool { return true })
	if disk := w.nodes[3].disk; len(disk) != 1 || disk[0].Vote != nil {
		t.Errorf("it stored %d records, want only the decision", len(disk))
	}
}

func TestRestartedBrokerComplainsOfTheTermsThatItHasLeft(t *testing.T) {
	keys := identitytest.New(4, 1).Cheap()
	core := New(Config{Notary: keys.Notary(1), Instance: func() Instance { return Instance{} }, Cluster: func() *identity.Cluster { return keys.Cluster }}, 0, 0)
	core.Restore(&Message{Vote: Sign(keys.Notary(1), Claim{Kind: Change, Height: 1, Term: 1})})
	complains := func(s Send) bool { return s.Message.Claim() == Claim{Kind: Complaint} }
	if !slices.ContainsFunc(core.Standing(), complains) || core.Complained() {
		t.Error("with no certificate to show, it must call the others out of term 0, and not out of its own")
	}
}
