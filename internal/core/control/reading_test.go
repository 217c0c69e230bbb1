package control_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func shortReadingKey(next *wire.Cluster) { next.Members[1].ReadingKey = []byte("short") }

func TestAReadingKeyIsAnUnknownFieldBeforeTheThirdRules(t *testing.T) {
	for rules, want := range map[identity.Rules]string{identity.SecondRules: "needs an upgrade", identity.ThirdRules: "must be 32 bytes"} {
		c := chainUnder(rules)
		if got := do(c, c.Propose(admin(c, 0), shortReadingKey)).GetRefusal(); !strings.Contains(got.String(), want) {
			t.Errorf("rules %d: got %v", rules, got)
		}
	}
	c := chainUnder(identity.FirstRules)
	for _, r := range c.Change(shortReadingKey) {
		do(c, r)
	}
	if next := c.State.Cluster(); next.Version() != 2 || identity.NamesReadingKeys(next.Config) {
		t.Errorf("version %d has the reading key %q", next.Version(), next.Member(1).ReadingKey)
	}
}

// Approvers cannot tell such a key by eye, and it would stop all writes to the topics that its member reads.
func TestAMemberCannotProposeAReadingKeyOfLowOrder(t *testing.T) {
	key, _ := hex.DecodeString("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800")
	c := newChain()
	got := do(c, c.Propose(admin(c, 1), func(next *wire.Cluster) { next.Members[1].ReadingKey = key })).GetRefusal()
	if !strings.Contains(got.String(), "low order") {
		t.Errorf("got %v", got)
	}
}

func TestEveryPastReadershipIsWhatItsVersionHad(t *testing.T) {
	c := newChain()
	key := func(member int, b byte) edit {
		return func(next *wire.Cluster) { next.Members[member].ReadingKey = bytes.Repeat([]byte{b}, 32) }
	}
	readers := func(ids ...uint32) edit {
		return func(next *wire.Cluster) {
			next.Topics[0].Readers, next.Topics[0].Private, next.Groups = ids, false, nil
		}
	}
	describe := func(op *wire.DescribeCluster) *wire.ClusterInfo {
		return do(c, c.Sign(admin(c, 0), &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: op}})).GetCluster()
	}
	versions, beacons := []*identity.Cluster{c.State.Cluster()}, map[string]bool{}
	for _, change := range []edit{
		both(key(1, 1), key(5, 5)), readers(5, 1), topicWithGroup("new"), key(1, 2), ban(5), readers(1, 2), key(2, 3), readers(0, 1, 2, 3, 4, 5, 6),
	} {
		for _, r := range c.Change(change) {
			do(c, r)
		}
		c.State = c.State.Clone()
		beacon := describe(&wire.DescribeCluster{}).GetBeacon()
		versions, beacons[string(beacon)] = append(versions, c.State.Cluster().WithBeacon(beacon)), true
	}
	private := 0
	for topic := wire.TopicID(1); topic <= 3; topic++ {
		for _, then := range versions {
			got, want := describe(&wire.DescribeCluster{ReadershipTopic: uint32(topic), ReadershipVersion: then.Version()}).GetReadership(), then.Readership(topic)
			if !slices.EqualFunc(got.GetKeys(), want.Keys, bytes.Equal) || !bytes.Equal(got.GetBeacon(), want.Beacon) {
				t.Errorf("topic %d, version %d: got %v, want %v", topic, then.Version(), got, want)
			}
			private += min(len(want.Keys), 1)
		}
	}
	if next := c.State.Readership(2, 10); private != 11 || len(beacons) != 8 || next.Keys != nil || next.LatestVersion != 9 {
		t.Errorf("%d readerships and %d beacons, and the next version has %v", private, len(beacons), next)
	}
}

func TestAQuestionForAReadershipIsAnUnknownFieldBeforeTheThirdRules(t *testing.T) {
	c := chainUnder(identity.SecondRules)
	op := &wire.DescribeCluster{ReadershipTopic: 1, ReadershipVersion: 1}
	result := do(c, c.Sign(admin(c, 0), &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: op}}))
	if result.GetRefusal().GetCode() != wire.Refusal_INVALID || c.State.Snapshot().GetBeacon() != nil {
		t.Errorf("got %v", result)
	}
}
