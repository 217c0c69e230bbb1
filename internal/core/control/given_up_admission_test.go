package control_test

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func TestARecoveryThatGivesUpAnAdmissionLeavesTheNewcomerNoRightToRead(t *testing.T) {
	known.Limit(t)
	l := newLife(t, identity.NewestRules)
	backup := l.State.Clone()
	l.vote(func(c *wire.Cluster) { _ = identity.Admit(c, l.Keys.Member(4)) })
	if c, _ := l.recoverFrom(backup, l.export()); slices.Contains(c.Config.Topics[0].Readers, 4) && !c.Gone(4) {
		t.Errorf("member 4 was admitted in history that is given up, and the readers are %v", c.Config.Topics[0].Readers)
	}
}

func TestACandidatesBareWordOfItsHistoryDoesNotSeatIt(t *testing.T) {
	known.Bug(t)
	l := newLife(t, identity.NewestRules)
	l.vote(func(c *wire.Cluster) { _ = identity.Admit(c, l.Keys.Member(4)) })
	if l.step(); l.State.Cluster().Votes(4) {
		t.Error("it votes, and has shown no event")
	}
}

func TestARecoveryKeepsAPublishedReadingKeyThatReplacedARevokedReaders(t *testing.T) {
	known.Limit(t)
	l := newLife(t, identity.NewestRules)
	l.vote(func(c *wire.Cluster) { c.Members[3].ReadingKey = l.readingKey() })
	backup, replacement := l.State.Clone(), l.readingKey()
	publication, err := l.State.Cluster().Publish(l.Keys.Key("ca-3"), 3, identity.EncodeTopicKeys([]identity.TopicKey{{Public: replacement}}))
	if err != nil {
		t.Fatal(err)
	}
	l.Decide(nil, l.Sign(l.Keys.Credential(3, identity.Admin), publication))
	if c, _ := l.recoverFrom(backup, l.export()); !slices.Equal(identity.KeyInForce(c.Member(3), "").Public, replacement) {
		t.Error("writers use the revoked reader's key again")
	}
}
