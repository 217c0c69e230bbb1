package identity_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The model keeps every era's blocks. A recovery cuts any earlier era, and may put other blocks in the place of those that it doubts.
func TestJudgeAgreesWithTheBlocksThatErasHold(t *testing.T) {
	type era struct {
		*identity.Cluster
		blocks []int
	}
	first, fates := identitytest.New(4, 1).Cluster, map[identity.Fate]int{}
	for seed := range uint64(200) {
		random, made := rand.New(rand.NewPCG(seed, 0)), 0
		grow := func(blocks []int, by int) []int {
			for range by {
				made++
				blocks = append(slices.Clip(blocks), made)
			}
			return blocks
		}
		eras := []era{{first, grow(nil, 8)}}
		for serial := range uint64(5) {
			parent := eras[random.IntN(len(eras))]
			last := random.IntN(len(parent.blocks) + 1)
			proven := max(last-random.IntN(3), 0)
			same := proven + random.IntN(last-proven+1)
			opened, err := first.Opened(wire.Encode(identitytest.Opening(parent.Cluster, serial+1, uint64(proven), uint64(last))))
			if err != nil {
				t.Fatal(err)
			}
			eras = append(eras, era{opened, grow(parent.blocks[:same], last-same+1+random.IntN(6))})
		}
		now := eras[len(eras)-1]
		for _, then := range eras {
			for i, block := range then.blocks {
				fate, kept := now.Era().Judge(identity.Position{Era: then.Era(), Height: uint64(i + 1)}), slices.Contains(now.blocks, block)
				if fates[fate]++; fate == identity.Kept && !kept || fate == identity.Lost && kept {
					t.Fatalf("seed %d: block %d of era %d has the fate %d", seed, i+1, then.Era().Serial, fate)
				}
			}
		}
	}
	if fates[identity.Doubted] == 0 || fates[identity.Doubted] > min(fates[identity.Kept], fates[identity.Lost]) {
		t.Errorf("the fates were %v", fates)
	}
}

func TestAPositionOfNoKnownEraIsLost(t *testing.T) {
	_, recovered := identitytest.New(4, 1).Recover(1, 10, 10)
	era := recovered.Cluster.Era()
	for name, p := range map[string]identity.Position{"no era": {Height: 1}, "another cluster's": {Era: identitytest.New(4, 2).Cluster.Era(), Height: 1}} {
		if era.Judge(p) != identity.Lost {
			t.Errorf("a position of %s is not lost", name)
		}
	}
	if era.Judge(identity.Position{}) != identity.Kept {
		t.Error("the zero position is not kept")
	}
}

func TestASignatureCountsOnlyInItsEra(t *testing.T) {
	first := identitytest.New(4, 1)
	_, second := first.Recover(1, 0, 0)
	_, sibling := first.Recover(2, 0, 0)
	all := []*identitytest.Keys{first, second, sibling}
	for i, signer := range all {
		root := signer.Notary(0).Sign(identity.DomainRoot, &wire.Root{})
		request, err := signer.Credential(0, identity.Worker).SignRequest(signer.Cluster, &wire.Request{})
		if err != nil {
			t.Fatal(err)
		}
		for j, checker := range all {
			_, live := checker.Cluster.OpenRequest(request.Signed)
			_, kept := checker.Cluster.OpenKeptRequest(request.Signed)
			if opened := checker.Cluster.Open(identity.DomainRoot, root, &wire.Root{}); (opened == nil) != (i == j) || (live == nil) != (i == j) || (kept == nil) != (i == j || i == 0) {
				t.Errorf("signed in era %d and checked in %d: %v, %v, %v", i, j, opened, live, kept)
			}
		}
	}
}

func TestOnlyAQuorumsAcceptsOpenAnEra(t *testing.T) {
	keys := identitytest.New(7, 1)
	c, brokers := keys.Cluster, keys.Notaries()
	opening, other := identitytest.Opening(c, 5, 10, 11), identitytest.Opening(c, 5, 10, 12)
	other.Plan = opening.Plan
	revote := func(e *wire.EraCertificate, edit func(*wire.Vote)) {
		var vote wire.Vote
		if err := wire.Decode(e.Accepts[4].Body, &vote); err != nil {
			t.Fatal(err)
		}
		edit(&vote)
		e.Accepts[4] = brokers[4].In(&identity.Era{ID: [32]byte(opening.Plan)}).Sign(identity.DomainVote, &vote)
	}
	for name, forge := range map[string]func(*wire.EraCertificate){
		"nothing wrong":        func(e *wire.EraCertificate) { revote(e, func(*wire.Vote) {}) },
		"an abandoned opening": func(e *wire.EraCertificate) { e.Accepts = e.Accepts[:4] },
		"one broker twice":     func(e *wire.EraCertificate) { e.Accepts[4] = e.Accepts[0] },
		"a WRITE":              func(e *wire.EraCertificate) { revote(e, func(v *wire.Vote) { v.Kind = wire.Vote_WRITE }) },
		"two rounds":           func(e *wire.EraCertificate) { revote(e, func(v *wire.Vote) { v.Term++ }) },
		"another cut":          func(e *wire.EraCertificate) { e.Opening = wire.Encode(other) },
		"a vote for another opening": func(e *wire.EraCertificate) {
			e.Accepts[4] = identitytest.Certify(c, other, brokers[4]).GetEra().Accepts[0]
		},
		"a stranger's key": func(e *wire.EraCertificate) {
			e.Accepts[4] = identitytest.Certify(c, opening, identitytest.New(7, 2).Notary(4)).GetEra().Accepts[0]
		},
	} {
		link, trust := identitytest.Certify(c, opening, brokers[:5]...), identity.NewTrust(c)
		forge(link.GetEra())
		err := trust.Follow(link)
		if sound := name == "nothing wrong"; (err == nil) != sound || (trust.Cluster().Era().Serial == 5) != sound || (len(trust.Chain().Links()) == 1) != sound {
			t.Errorf("with %s it is in era %d: %v", name, trust.Cluster().Era().Serial, err)
		}
	}
}

func TestTrustFollowsOnlyHigherSerials(t *testing.T) {
	keys := identitytest.New(4, 1)
	dead, inDead := keys.Recover(1, 10, 10)
	alive, inAlive := keys.Recover(2, 5, 5)
	revived, _ := inDead.Recover(3, 20, 20)
	trust := identity.NewTrust(keys.Cluster)
	if err := trust.Follow(alive, dead); err != nil || trust.Cluster().Era().ID != inAlive.Cluster.Era().ID {
		t.Fatalf("it is in era %d: %v", trust.Cluster().Era().Serial, err)
	}
	// It never took the parent's certificate, and needs none.
	if err := trust.Follow(revived); err != nil || trust.Cluster().Era().Parent.ID != inDead.Cluster.Era().ID {
		t.Fatalf("it is in era %d: %v", trust.Cluster().Era().Serial, err)
	}
	if since := trust.Chain().Since(identity.Stage{Serial: 2, Version: 9}); len(since) != 1 || since[0] != revived {
		t.Errorf("%d links come after the second era", len(since))
	}
}

// Trust has the new keys from an ordered read, and its chain does not.
func TestReplacedKeysOpenNoEra(t *testing.T) {
	keys, fresh := identitytest.New(4, 1), identitytest.New(4, 2)
	trust := identity.NewTrust(keys.Cluster)
	trust.Set(identitytest.Changed(keys.Cluster, func(c *wire.Cluster) { c.Members[0].BrokerKey = fresh.Cluster.Member(0).BrokerKey }))
	forged := identitytest.Certify(keys.Cluster, identitytest.Opening(keys.Cluster, 1, 0, 0), keys.Notaries()[:3]...)
	if err := trust.Follow(forged); err == nil || len(trust.Chain().Links()) > 0 {
		t.Errorf("it took the certificate: %v", err)
	}
}

func TestAnEraTakesItsKeysAtOnceAndAnyOfItsConfigurationsLater(t *testing.T) {
	keys := identitytest.New(4, 1)
	kept := identitytest.Changed(keys.Cluster, func(*wire.Cluster) {})
	givenUp := identitytest.Changed(kept, func(c *wire.Cluster) { c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "lost", Lanes: 1}) })
	opening := identitytest.Opening(keys.Cluster, 1, 0, 0)
	opening.Members[3].Address = "moved:1"
	trust := identity.NewTrust(givenUp)
	if err := trust.Follow(identitytest.Certify(keys.Cluster, opening, keys.Notaries()...)); err != nil {
		t.Fatal(err)
	}
	provisional := trust.Cluster()
	trust.Set(identitytest.Changed(givenUp, func(*wire.Cluster) {}))
	if trust.Cluster() != provisional || !provisional.Provisional() || provisional.Member(3).Address != "moved:1" {
		t.Fatalf("it holds %v", trust.Cluster().Config)
	}
	trust.Confirm(provisional.Era(), &wire.ClusterInfo{Cluster: kept.Config})
	if now := trust.Cluster(); now.Provisional() || now.Era() != provisional.Era() || !proto.Equal(now.Config, kept.Config) {
		t.Errorf("it holds %v", now.Config)
	}
}

func FuzzOpening(f *testing.F) {
	keys := identitytest.New(4, 1).Cheap()
	_, second := keys.Recover(1, 3, 4)
	f.Add(wire.Encode(identitytest.Opening(second.Cluster, 2, 5, 6)))
	f.Fuzz(func(t *testing.T, opening []byte) {
		if opened, err := keys.Cluster.Opened(opening); err == nil {
			opened.Era().LastRecovery().Judge(identity.Position{Era: second.Cluster.Era(), Height: 1})
		}
		if next, err := keys.Cluster.Follow(&wire.Link{Kind: &wire.Link_Era{Era: &wire.EraCertificate{Opening: opening}}}); err == nil && next != keys.Cluster {
			t.Error("it followed an opening that nobody signed")
		}
	})
}

func TestOnlyAQuorumRestatesAConfiguration(t *testing.T) {
	keys := identitytest.New(4, 1).Cheap()
	moved := identitytest.Changed(keys.Cluster, func(c *wire.Cluster) { c.Members[3].Address = "moved:1" })
	other := identitytest.Changed(keys.Cluster, func(c *wire.Cluster) { c.Members[3].Address = "other:1" })
	_, recovered := keys.Recover(1, 0, 0)
	for name, third := range map[string]*wire.MembersChange{
		"nothing wrong":         moved.Restatement(keys.Notary(2)),
		"one broker twice":      moved.Restatement(keys.Notary(1)),
		"another configuration": other.Restatement(keys.Notary(2)),
		"another era":           moved.In(recovered.Cluster.Era()).Restatement(keys.Notary(2)),
		"a stranger":            moved.Restatement(identitytest.New(4, 2).Cheap().Notary(2)),
	} {
		change := moved.Restatement(keys.Notary(0))
		change.Confirmations = slices.Concat(change.Confirmations, moved.Restatement(keys.Notary(1)).Confirmations, third.Confirmations)
		if _, err := keys.Cluster.Follow(identity.Links(change)[0]); (err == nil) != (name == "nothing wrong") {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

func TestJunkKeepsNoEndorsementOutOfACertificate(t *testing.T) {
	keys := identitytest.New(4, 1).Cheap()
	opening, trust := identitytest.Opening(keys.Cluster, 1, 0, 0), identity.NewTrust(keys.Cluster)
	padded := identitytest.Certify(keys.Cluster, opening, keys.Notaries()[:3]...)
	forged := identitytest.Certify(keys.Cluster, opening, identitytest.New(4, 2).Cheap().Notary(3)).GetEra()
	padded.GetEra().Accepts = append(padded.GetEra().Accepts, slices.Repeat(forged.Accepts, identity.MaxSeats-3)...)
	if err := trust.Follow(padded); err != nil {
		t.Fatal(err)
	}
	trust.Endorse(trust.Cluster().Era(), keys.Notary(3))
	trust.TakeEndorsements(forged)
	if got, want := trust.Chain().LastRecovery(), identitytest.Certify(keys.Cluster, opening, keys.Notaries()...); !proto.Equal(got, want) {
		t.Errorf("the certificate has %d votes", len(got.GetEra().Accepts))
	}
}
