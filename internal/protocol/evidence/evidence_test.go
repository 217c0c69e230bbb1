package evidence_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

const liar = 6

var keys = identitytest.New(7, 1)

// claim is a broker's signed head for a lane of one-letter events, seen from an offset.
func claim(broker wire.Seat, events string, offset uint64) *wire.HeadClaim {
	c, head := &wire.HeadClaim{}, lane.Head{}
	for _, letter := range []byte(events) {
		digest := proof.Hash{letter}
		if head.End >= offset {
			c.Links = evidence.AppendLink(c.Links, lane.Origin{}, &digest)
		}
		if head = head.Next(lane.Origin{}, new(lane.Leaf(&digest))); head.End == offset {
			c.Chain = slices.Clone(head.Chain[:])
		}
	}
	down := &wire.FeedDown{Parts: []*wire.FeedPart{{End: head.End, Chain: head.Chain[:]}}}
	delivery.SignHeads(keys.Notary(broker), 0, lane.Topics{identitytest.TopicID}, down)
	c.Root, c.OnDemand, c.Path = down.Root, true, down.Parts[0].Path
	return c
}

func falseHead() *wire.Evidence {
	return &wire.Evidence{Broker: liar, Lie: &wire.Evidence_Head{Head: &wire.FalseHead{
		Topic: uint32(identitytest.TopicID), Offset: 2, Accused: claim(liar, "aXc", 2),
		Witnesses: []*wire.HeadClaim{claim(0, "ab", 2), claim(1, "abc", 2), claim(2, "abcde", 2)},
	}}}
}

func TestOnlyAFalseHeadConvicts(t *testing.T) {
	if _, err := evidence.Verify(keys.Cluster, falseHead()); err != nil {
		t.Fatal(err)
	}
	for name, edit := range map[string]func(*wire.FalseHead){
		"an honest head":         func(h *wire.FalseHead) { h.Accused = claim(liar, "abcd", 2) },
		"another's lie":          func(h *wire.FalseHead) { h.Accused = claim(5, "aXc", 2) },
		"two witnesses":          func(h *wire.FalseHead) { h.Witnesses = h.Witnesses[:2] },
		"one witness twice":      func(h *wire.FalseHead) { h.Witnesses[2] = claim(1, "abcd", 2) },
		"witnesses at odds":      func(h *wire.FalseHead) { h.Witnesses[2] = claim(2, "aY", 2) },
		"another lane":           func(h *wire.FalseHead) { h.Lane++ },
		"no accused":             func(h *wire.FalseHead) { h.Accused = nil },
		"an unsigned witness":    func(h *wire.FalseHead) { h.Witnesses[0].Root.Signature[0] ^= 1 },
		"heads of other offsets": func(h *wire.FalseHead) { h.Accused = claim(liar, "abc", 3) },
		"false links to an honest head": func(h *wire.FalseHead) {
			honest := claim(liar, "abc", 2)
			h.Accused.Root, h.Accused.Path = honest.Root, honest.Path
		},
	} {
		e := falseHead()
		edit(e.GetHead())
		if _, err := evidence.Verify(keys.Cluster, e); err == nil {
			t.Errorf("%s passed for evidence", name)
		}
	}
	if _, err := evidence.Verify(identitytest.New(7, 2).Cluster, falseHead()); err == nil {
		t.Error("evidence held in another cluster")
	}
}

func root(broker wire.Seat, height uint64, tree byte) *wire.Signed {
	return keys.Notary(broker).Sign(identity.DomainRoot, &wire.Root{Height: height, Tree: bytes.Repeat([]byte{tree}, proof.Size)})
}

func TestOnlyARootThatContradictsWitnessesOfItsBlockConvicts(t *testing.T) {
	found := evidence.FalseRoots(keys.Cluster, []*wire.Signed{root(liar, 9, 2), root(0, 9, 1), root(1, 9, 1), root(3, 8, 3), root(2, 9, 1)})
	if len(found) != 1 || found[0].Broker != liar {
		t.Fatalf("found %v", found)
	}
	framed := evidence.FalseRoots(keys.Cluster, []*wire.Signed{root(0, 9, 1), root(5, 9, 2), root(liar, 9, 2), root(liar, 9, 2)})
	if len(framed) != 0 {
		t.Fatalf("two liars framed broker %d", framed[0].Broker)
	}
}

func vote(broker wire.Seat, term uint64, block byte) *wire.Signed {
	return keys.Notary(broker).Sign(agree.DomainVote, &wire.Vote{Kind: wire.Vote_WRITE, Height: 9, Term: term, Block: bytes.Repeat([]byte{block}, proof.Size)})
}

func TestOnlyTwoVotesOfOneRoundConvict(t *testing.T) {
	if _, err := evidence.Verify(keys.Cluster, evidence.OfVotes(keys.Cluster.Era(), vote(liar, 0, 1), vote(liar, 0, 2))); err != nil {
		t.Fatal(err)
	}
	misnamed := evidence.OfVotes(keys.Cluster.Era(), vote(liar, 0, 1), vote(liar, 0, 2))
	misnamed.Broker = 0
	for _, e := range []*wire.Evidence{misnamed, evidence.OfVotes(keys.Cluster.Era(), vote(0, 0, 1), vote(0, 1, 2)), evidence.OfVotes(keys.Cluster.Era(), vote(0, 0, 1), vote(liar, 0, 2))} {
		if _, err := evidence.Verify(keys.Cluster, e); err == nil {
			t.Errorf("%v passed for evidence", e)
		}
	}
}

func TestEvidenceOutlastsAFloodAndAPowerLossButNotItsKey(t *testing.T) {
	w, trust := simhost.New(1), identity.NewTrust(keys.Cluster)
	machine := w.Machine("broker")
	start := func() *evidence.Keeper {
		p := machine.Start(nil, nil)
		return evidence.NewKeeper(evidence.Config{Loop: p.Loop, Trust: trust, Disk: p.Disk, Log: p.Log})
	}
	k := start()
	k.Offer(3, falseHead())
	for i := range uint32(500) {
		bogus := falseHead().GetHead()
		bogus.Lane++
		k.Offer(liar, &wire.Evidence{Broker: i % 9, Lie: &wire.Evidence_Head{Head: bogus}})
		w.RunFor(time.Millisecond)
	}
	machine.PowerLoss()
	if k = start(); !slices.Equal(k.Liars(), []uint32{liar}) {
		t.Fatalf("the liars are %v", k.Liars())
	}
	trust.Set(identitytest.Changed(keys.Cluster, func(c *wire.Cluster) {
		key, _ := identity.KeyOf(keys.Key("new"))
		c.Members[liar].BrokerKey = key[:]
	}))
	if len(k.Liars()) != 0 {
		t.Fatal("a new key is blamed for the old one's lie")
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(wire.Encode(falseHead()))
	f.Add(wire.Encode(evidence.OfVotes(keys.Cluster.Era(), vote(liar, 0, 1), vote(liar, 0, 2))))
	f.Add(wire.Encode(evidence.FalseRoots(keys.Cluster, []*wire.Signed{root(liar, 9, 2), root(0, 9, 1), root(1, 9, 1), root(2, 9, 1)})[0]))
	f.Fuzz(func(t *testing.T, data []byte) {
		var e wire.Evidence
		if wire.Decode(data, &e) != nil {
			return
		}
		if _, err := evidence.Verify(keys.Cluster, &e); err == nil && e.Broker != liar {
			t.Fatalf("broker %d was convicted", e.Broker)
		}
	})
}

// Nobody could check the old piece any more, yet it would keep out every new one.
func TestEvidenceGivesWayOnceAWitnessHasANewKey(t *testing.T) {
	w, trust := simhost.New(1), identity.NewTrust(keys.Cluster)
	p := w.Machine("broker").Start(nil, nil)
	k := evidence.NewKeeper(evidence.Config{Loop: p.Loop, Trust: trust, Disk: p.Disk, Log: p.Log})
	replaceKey := func(broker int, name string) {
		trust.Set(identitytest.Changed(trust.Cluster(), func(c *wire.Cluster) {
			key, _ := identity.KeyOf(keys.Key(name))
			c.Members[broker].BrokerKey = key[:]
		}))
	}
	k.Offer(3, falseHead())
	w.RunFor(time.Second)
	if replaceKey(4, "bystander"); k.Against(liar) == nil {
		t.Fatal("the evidence ended with a key that had no part in it")
	}
	replaceKey(0, "witness")
	k.Offer(3, evidence.OfVotes(keys.Cluster.Era(), vote(liar, 0, 1), vote(liar, 0, 2)))
	w.RunFor(time.Second)
	if _, err := evidence.Verify(trust.Cluster(), k.Against(liar)); err != nil {
		t.Fatal(err)
	}
}

func TestEvidenceOutlastsAFallOfFAndGivesWayAtARise(t *testing.T) {
	withF := func(c *identity.Cluster, f uint32) *identity.Cluster {
		return identitytest.Changed(c, func(config *wire.Cluster) {
			roster := &wire.Roster{Number: c.Roster().Number() + 1, Faulty: f}
			for m := range uint32(len(config.Members)) {
				roster.Seats = append(roster.Seats, &wire.RosterSeat{Member: &m})
			}
			config.Roster = wire.Encode(roster)
		})
	}
	w, trust := simhost.New(1), identity.NewTrust(withF(keys.Cluster, 1))
	if _, err := evidence.Verify(trust.Cluster(), falseHead()); err != nil {
		t.Errorf("a witness to spare spoils the evidence: %v", err)
	}
	p := w.Machine("broker").Start(nil, nil)
	k := evidence.NewKeeper(evidence.Config{Loop: p.Loop, Trust: trust, Disk: p.Disk, Log: p.Log})
	ofTwo := falseHead()
	ofTwo.GetHead().Witnesses = ofTwo.GetHead().Witnesses[:2]
	k.Offer(3, ofTwo)
	if w.RunFor(time.Second); k.Against(liar) == nil {
		t.Fatal("f+1 witnesses were too few")
	}
	trust.Set(withF(trust.Cluster(), 2))
	k.Offer(3, falseHead())
	w.RunFor(time.Second)
	if _, err := evidence.Verify(trust.Cluster(), k.Against(liar)); err != nil {
		t.Errorf("the broker shows evidence that does not hold: %v", err)
	}
}
