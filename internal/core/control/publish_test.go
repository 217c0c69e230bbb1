package control_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func readingKey(b byte) []byte { return bytes.Repeat([]byte{b}, 32) }

func keyedChain(c *controltest.Chain) *controltest.Chain {
	for _, r := range c.Change(func(next *wire.Cluster) {
		next.Members[1].ReadingKey, next.Members[2].ReadingKey = readingKey(1), readingKey(2)
		next.Topics[0].Readers, next.Groups = []uint32{1, 2}, nil
	}) {
		do(c, r)
	}
	return c
}

func generation(c *controltest.Chain, g byte) [][]byte {
	return identity.EncodeTopicKeys([]identity.TopicKey{{Topic: c.State.Cluster().Topic(1).Name, Generation: uint32(g), Public: readingKey(100 + g)}})
}

func publication(c *controltest.Chain, m wire.MemberID, entries [][]byte) *wire.Request {
	request, _ := c.State.Cluster().Publish(c.Keys.Authority(m).Signer, m, entries)
	return request
}

func publish(c *controltest.Chain, m wire.MemberID, entries [][]byte) *wire.Refusal {
	return do(c, c.Sign(admin(c, m), publication(c, m, entries))).GetRefusal()
}

func TestAPublicationMovesATopicsKeyAndVoidsNoProposal(t *testing.T) {
	c := keyedChain(newChain())
	banning := c.Change(ban(1))
	do(c, banning[0])
	for g := range byte(2) {
		if refusal := publish(c, 1, generation(c, g+1)); refusal != nil {
			t.Fatal(refusal)
		}
		c.State = c.State.Clone()
	}
	for _, r := range banning[1:] {
		do(c, r)
	}
	if m := c.State.Cluster().Member(1); !m.Banned || len(m.TopicKeys) != 1 {
		t.Errorf("the ban left %v", m)
	}
	for version, want := range map[uint64]byte{2: 1, 3: 101, 4: 102} {
		got := c.State.Readership(1, version)
		if !bytes.Equal(got.Keys[1], readingKey(want)) || !bytes.Equal(got.Keys[2], readingKey(2)) || version > 2 && got.Generations[1] != uint32(want-100) {
			t.Errorf("version %d has %v", version, got)
		}
		if since := c.State.ReadersSince(1, version); since != version {
			t.Errorf("version %d takes sends for version %d", version, since)
		}
	}
}

func TestOnlyASoundPublicationOfTheMembersCACounts(t *testing.T) {
	c := keyedChain(newChain())
	replayed := publication(c, 1, generation(c, 1))
	do(c, c.Sign(admin(c, 1), replayed))
	byAdmin, _ := c.State.Cluster().Publish(admin(c, 1).Signer, 1, generation(c, 2))
	one := func(k identity.TopicKey) *wire.Request {
		return publication(c, 1, identity.EncodeTopicKeys([]identity.TopicKey{k}))
	}
	for _, test := range []struct {
		want    string
		request *wire.Request
	}{
		{"is taken", &wire.Request{Op: replayed.Op}},
		{"must be signed by its member", byAdmin},
		{"must be signed by its member", publication(c, 2, generation(c, 2))},
		{"must be whole", &wire.Request{Op: &wire.Request_Revoke{Revoke: &wire.Revoke{Publication: []byte{0x1a, 9}}}}},
		{"must be whole", publication(c, 1, [][]byte{{1}})},
		{"at most 320", publication(c, 1, slices.Repeat(generation(c, 2), identity.MaxTopicKeys+1))},
		{"rising order", publication(c, 1, slices.Repeat(generation(c, 2), 2))},
		{"low order", one(identity.TopicKey{Public: readingKey(0)})},
		{"generation from 1", one(identity.TopicKey{Topic: "a", Public: readingKey(3)})},
		{"ASCII", one(identity.TopicKey{Topic: "a b", Generation: 1, Public: readingKey(3)})},
	} {
		if got := do(c, c.Sign(admin(c, 1), test.request)).GetRefusal(); !strings.Contains(got.String(), test.want) || c.State.Cluster().Version() != 3 {
			t.Errorf("got %v, want %q", got, test.want)
		}
	}
	// It could then take them back, and so stop a topic's writers with no vote.
	if got := publish(c, 3, generation(c, 1)); !strings.Contains(got.String(), "voted in") {
		t.Errorf("a member with no reading key got %v", got)
	}
}

func TestAMemberPublishesOnceInTenMinutesAfterABurst(t *testing.T) {
	c := keyedChain(newChain())
	passed := 0
	for g := range byte(20) {
		if publish(c, 1, generation(c, g+1)) == nil {
			passed++
		}
		c.State = c.State.Clone()
	}
	if other := publish(c, 2, generation(c, 1)); passed != 16 || other != nil {
		t.Fatalf("%d passed, and another member got %v", passed, other)
	}
	for end := c.State.Elapsed() + int64(10*time.Minute); c.State.Elapsed() < end; c.Decide(nil) {
		c.Advance(time.Second)
	}
	if first, second := publish(c, 1, generation(c, 21)), publish(c, 1, generation(c, 22)); first != nil || second.GetCode() != wire.Refusal_LIMIT {
		t.Errorf("ten minutes on, it got %v and %v", first, second)
	}
}

func TestOtherPublicationsNeverUseUpThoseThatRevocationsNeed(t *testing.T) {
	c := keyedChain(newChain())
	next := byte(1)
	for publish(c, 1, generation(c, next)) == nil {
		next++
	}
	for revoked := range 17 {
		if refusal := do(c, c.Revoke(c.Keys.Credential(1, identity.Reader))).GetRefusal(); refusal != nil {
			t.Fatal(refusal)
		}
		first, second := publish(c, 1, generation(c, next)), publish(c, 1, generation(c, next+1))
		if next++; first == nil != (revoked < 16) || second.GetCode() != wire.Refusal_LIMIT {
			t.Fatalf("after %d revocations, it got %v and %v", revoked+1, first, second)
		}
	}
}

func TestAVoteForAnotherReadingKeyDropsWhatWasPublished(t *testing.T) {
	for voted, kept := range map[byte]int{7: 1, 8: 0} {
		c := keyedChain(newChain())
		publish(c, 1, identity.EncodeTopicKeys([]identity.TopicKey{{Public: readingKey(7)}}))
		for _, r := range c.Change(func(next *wire.Cluster) { next.Members[1].ReadingKey = readingKey(voted) }) {
			do(c, r)
		}
		if now := c.State.Cluster(); len(now.Member(1).TopicKeys) != kept || !bytes.Equal(now.ReadingKeys(1)[1], readingKey(voted)) {
			t.Errorf("after a vote for key %d, the member is %v", voted, now.Member(1))
		}
	}
}

func TestAPublicationIsAnUnknownFieldBeforeTheFifthRules(t *testing.T) {
	c := keyedChain(chainUnder(identity.FourthRules))
	if got := publish(c, 1, generation(c, 1)); !strings.Contains(got.String(), "needs an upgrade") {
		t.Errorf("got %v", got)
	}
}

// publishInTurn has member 3 publish keys for the most topics that there can be, as often as its rate allows.
func publishInTurn(t *testing.T, rounds uint32) *life {
	l, keys := newLife(t, identity.NewestRules), []identity.TopicKey{}
	l.vote(func(c *wire.Cluster) {
		c.Members[3].ReadingKey = readingKey(3)
		for id := uint32(len(c.Topics)) + 1; id <= identity.MaxTopics; id++ {
			c.Topics = append(c.Topics, &wire.Topic{Id: id, Name: fmt.Sprintf("%064d", id), Lanes: 1, Readers: []uint32{3}, Private: true})
			keys = append(keys, identity.TopicKey{Topic: c.Topics[id-1].Name, Public: readingKey(4)})
		}
	})
	for round := range rounds {
		for i := range keys {
			keys[i].Generation++
		}
		if refusal := publish(l.Chain, 3, identity.EncodeTopicKeys(keys)); refusal != nil {
			t.Fatalf("publication %d: %v", round+1, refusal)
		}
		l.pass(10 * time.Minute)
	}
	return l
}

func (l *life) pass(span time.Duration) {
	for range span / time.Second {
		l.Advance(time.Second)
		l.Decide(nil)
	}
}

func TestAMemberCanAlwaysReplaceTheKeysOfItsTopics(t *testing.T) { publishInTurn(t, 40) }

func TestTheKeysOfVotedTopicsDoNotGrowTheStateWithoutBound(t *testing.T) {
	if size := len(wire.Encode(publishInTurn(t, 50).State.Snapshot())); size > 2<<20 {
		t.Errorf("every checkpoint has %d bytes for ever", size)
	}
}

func TestAMemberThatKeepsPublishingNeedsARevocationOrAVoteForEach(t *testing.T) {
	l := publishInTurn(t, 50)
	again := func() *wire.Refusal {
		keys := identity.TopicKeys(l.State.Cluster().Member(3))
		keys[0].Generation++
		l.pass(10 * time.Minute)
		return publish(l.Chain, 3, identity.EncodeTopicKeys(keys))
	}
	for more := 0; again() == nil; more++ {
		if more == 20 {
			t.Fatal("it may publish for ever")
		}
	}
	if size := len(wire.Encode(l.State.Snapshot())); size > 2<<20 {
		t.Errorf("every checkpoint has %d bytes for ever", size)
	}
	do(l.Chain, l.Revoke(l.Keys.Credential(3, identity.Reader)))
	if refusal := again(); refusal != nil {
		t.Fatalf("after a revocation it got %v", refusal)
	}
	restart(t, l.Chain)
	if refusal := again(); refusal.GetCode() != wire.Refusal_LIMIT {
		t.Fatalf("a second publication for that got %v", refusal)
	}
	l.vote(func(c *wire.Cluster) { c.Settings.MaxWorkers++ })
	if refusal := again(); refusal != nil {
		t.Errorf("after a vote it got %v", refusal)
	}
}

func TestEveryVersionKeepsItsReadersKeysThroughASnapshot(t *testing.T) {
	l := publishInTurn(t, 4)
	before := l.State
	restart(t, l.Chain)
	for version := range before.Cluster().Version() {
		if want, got := before.Readership(2, version+1), l.State.Readership(2, version+1); !proto.Equal(want, got) {
			t.Errorf("version %d had %v, and has %v", version+1, want, got)
		}
	}
}

func TestAParticipantPublishesFewKeysSeldom(t *testing.T) {
	l := newLife(t, identity.NewestRules)
	l.vote(func(c *wire.Cluster) { _ = identity.Admit(c, l.Keys.Participant(4)) })
	l.vote(func(c *wire.Cluster) { c.Members[4].ReadingKey = readingKey(4) })
	l.Keys = l.Keys.In(l.State.Cluster())
	want := func(code wire.Refusal_Code, g byte) {
		t.Helper()
		if got := publish(l.Chain, 4, generation(l.Chain, g)); got.GetCode() != code {
			t.Fatalf("generation %d got %v, want %v", g, got, code)
		}
	}
	want(wire.Refusal_INVALID, 1) // the topic is open
	l.vote(func(c *wire.Cluster) { c.Topics[0].Readers, c.Topics[0].Private, c.Groups = []uint32{4}, true, nil })
	for g := range byte(identity.MaxParticipantRevoked + 1) {
		want(0, g+1)
		want(wire.Refusal_CONFLICT, g+2)
		l.pass(2 * time.Minute)
	}
	want(wire.Refusal_LIMIT, 100)
	l.pass(10 * time.Minute)
	l.vote(func(c *wire.Cluster) { c.Members[4].Allowance = wire.Encode(&wire.Allowance{Producers: 9}) })
	want(0, 100)
}
