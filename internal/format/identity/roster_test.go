package identity_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const closed = identitytest.Closed

func TestAtEverySizeQuorumsShareAnHonestBrokerAndOutlastTheFaulty(t *testing.T) {
	for n := identity.MinSeats; n <= identity.MaxVoters; n++ {
		r := identitytest.New(n, 1).Cluster.Roster()
		f, shared := r.Faulty(), 2*r.Quorum()-n
		if r.Size() != n || 3*f >= n || 3*(f+1) < n || shared <= f || r.Quorum() > n-f || r.Witnesses()+r.Quorum() <= n {
			t.Errorf("%d brokers have f = %d, a quorum of %d and %d witnesses", n, f, r.Quorum(), r.Witnesses())
		}
	}
}

func TestARosterCountsEmptySeatsAndNotClosedOnes(t *testing.T) {
	c := identitytest.New(40, 1, identitytest.Seated(35, closed, 2, wire.NoMember, 7)).Cluster
	r := c.Roster()
	if r.Size() != 4 || r.Quorum() != 3 || r.Seats() != 5 || !slices.Equal(r.Held(), []wire.Seat{0, 2, 4}) {
		t.Errorf("n = %d with a quorum of %d, and %v of %d seats are held", r.Size(), r.Quorum(), r.Held(), r.Seats())
	}
	if turns := []wire.Seat{r.Leader(0), r.Leader(1), r.Leader(2), r.Leader(3)}; !slices.Equal(turns, []wire.Seat{0, 2, 4, 0}) {
		t.Errorf("the leaders are %v", turns)
	}
	if got := identity.Counted(r, []int{0, 1, 2, 3, 4}); !slices.Equal(got, []int{0, 2, 3, 4}) {
		t.Errorf("the seats that count are %v", got)
	}
	if seat, votes := c.SeatOf(7); seat != 4 || !votes || c.Broker(0).GetName() != "bank-35" || c.Broker(3) != nil || c.Votes(0) || c.Votes(wire.NoMember) {
		t.Error("a seat and its member do not match")
	}
}

func TestAMemberWithNoSeatRunsClientsAndSignsNothingThatCounts(t *testing.T) {
	keys := identitytest.New(6, 1, identitytest.Seated(5, 4, 3, 2))
	c := keys.Cluster
	if err := c.Admits(keys.Credential(0, identity.Clients).Peer, 1); err != nil {
		t.Error(err)
	}
	broker := keys.Credential(0, identity.Broker)
	wantError(t, c.Admits(broker.Peer, 1), "has no seat")
	wantError(t, c.Admits(keys.Credential(0, identity.Relay).Peer, 1), "has no seat")
	signed := identity.NewNotary(c, 0, broker.Signer).Sign(identity.DomainRoot, &wire.Root{})
	for signed.Broker = range uint32(identity.MaxVoters + 1) {
		wantError(t, c.Open(identity.DomainRoot, signed, &wire.Root{}), "bad signature")
	}
}

func TestBadRostersAreNamed(t *testing.T) {
	c := identitytest.New(40, 1, identitytest.Seated(0, 1, 2, 3)).Cluster
	numbers := func(number uint64, faulty uint32) func(*wire.Cluster) {
		return func(w *wire.Cluster) {
			var roster wire.Roster
			if err := wire.Decode(w.Roster, &roster); err != nil {
				t.Fatal(err)
			}
			roster.Number, roster.Faulty = number, faulty
			w.Roster = wire.Encode(&roster)
		}
	}
	for want, edit := range map[string]func(*wire.Cluster){
		"4 to 31 brokers, not 3":  identitytest.Seated(0, 1, 2, closed),
		"4 to 31 brokers, not 40": func(w *wire.Cluster) { w.Roster = nil },
		"seat 3 must be":          identitytest.Seated(0, 1, 2, 2),
		"seat 2 must be":          identitytest.Seated(0, 1, 40, 3),
		"empty seats":             identitytest.Seated(0, 1, wire.NoMember, wire.NoMember),
		"seats and f cannot":      identitytest.Seated(0, 1, 3, 2),
		"from 1 to 1, not 2":      numbers(1, 2),
		"from 1 to 1, not 0":      numbers(1, 0),
		"numbered from 1":         numbers(0, 1),
		"malformed":               func(w *wire.Cluster) { w.Roster = slices.Concat(w.Roster, []byte{8, 1}) },
		"at most 32 readers":      func(w *wire.Cluster) { w.Groups, w.Topics[0].Readers = nil, w.Topics[0].Readers[1:34] },
	} {
		config := proto.CloneOf(c.Config)
		config.Version++
		edit(config)
		_, err := c.Next(config)
		wantError(t, err, want)
	}
}

func TestTheUpgradeStoresTheRosterAndWhatWasPrivate(t *testing.T) {
	before := identitytest.New(4, 1, func(w *wire.Cluster) {
		w.Rules, w.Topics = uint32(identity.FourthRules), append(w.Topics, &wire.Topic{Id: 2, Name: "own", Lanes: 1, Readers: []uint32{1}})
	}).Cluster
	if before.Config.Roster != nil || before.Topic(2).Private || !before.Private(2) {
		t.Fatalf("the fourth rules have %v", before.Config)
	}
	after := identitytest.Changed(before, func(w *wire.Cluster) { w.Rules = uint32(identity.FifthRules) })
	if len(after.Config.Roster) == 0 || after.Roster().Hash() != before.Roster().Hash() || after.Topic(1).Private || !after.Topic(2).Private {
		t.Errorf("the fifth rules have %v", after.Config)
	}
}

func TestOnlyAVoteOpensAPrivateTopicAndOnlyToEveryVoter(t *testing.T) {
	c := identitytest.New(6, 1, identitytest.Seated(5, 4, 3, 2)).Cluster
	for _, step := range []struct {
		readers    []uint32
		flag, want bool
	}{{[]uint32{2, 3, 4, 5}, false, false}, {[]uint32{0, 1, 2, 3, 4}, false, true}, {[]uint32{0, 1, 2, 3, 4, 5}, true, true}} {
		c = identitytest.Changed(c, func(w *wire.Cluster) {
			w.Groups, w.Topics[0].Readers, w.Topics[0].Private = nil, step.readers, step.flag
		})
		if c.Private(1) != step.want {
			t.Errorf("%+v does not hold", step)
		}
	}
}
