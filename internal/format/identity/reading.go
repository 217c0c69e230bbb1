package identity

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Private reports whether producers encrypt a topic's events. A forgotten topic may have been
// private, so a send that is made again for it must fail, and not go in the clear.
func (c *Cluster) Private(topic wire.TopicID) bool {
	t := c.Topic(topic)
	return c.PrivateUnder(c.Rules(), t) || t == nil && topic > 0 && uint32(topic) < LastTopic(c.Config)
}

// PrivateUnder is Private for a topic as it was at any time. Before the fifth rules the members
// were the founders, and a topic was private unless they all read it.
func (c *Cluster) PrivateUnder(rules Rules, t *wire.Topic) bool {
	if rules >= FifthRules {
		return t.GetPrivate()
	}
	return t != nil && len(t.Readers) < len(c.first.Members) && rules >= ThirdRules
}

// LeavesOut reports whether a topic's readers are not all the members, which is what makes it private.
func LeavesOut(config *wire.Cluster, t *wire.Topic) bool {
	present := 0
	for _, m := range config.Members {
		if !m.GetLeft() {
			present++
		}
	}
	return len(t.GetReaders()) < present
}

// SettlePrivacy decides it for a topic that a proposal makes or updates. A private one
// stays so when those whom it left out have gone, until it gains a reader.
func (c *Cluster) SettlePrivacy(next *wire.Cluster, t *wire.Topic) {
	was := c.Topic(wire.TopicID(t.Id))
	gains := slices.ContainsFunc(t.Readers, func(m uint32) bool { return !slices.Contains(was.GetReaders(), m) })
	tooWide := len(t.Readers) > MaxPrivateReaders && c.staysExposed(t)
	t.Private = c.Rules() >= FifthRules && (LeavesOut(next, t) && !tooWide || was.GetPrivate() && !gains)
}

// CheckPrivacy refuses a next configuration in which a topic comes to leave out a member, and is not private.
func (c *Cluster) CheckPrivacy(next *Cluster) error {
	for _, t := range next.Config.Topics {
		if c.Rules() >= FifthRules && !t.Private && LeavesOut(next.Config, t) && !c.staysExposed(t) {
			return fmt.Errorf("topic %s must be private, since its readers are not all the members", t.Name)
		}
	}
	return nil
}

// staysExposed reports whether a topic already left out participants without being private, as the fifth rules allowed.
func (c *Cluster) staysExposed(t *wire.Topic) bool {
	was := c.Topic(wire.TopicID(t.Id))
	return was != nil && !was.Private && LeavesOut(c.Config, was)
}

// leavesOutVoter is the part of LeavesOut that no configuration can escape, since every voter and candidate stores the events.
func (c *Cluster) leavesOutVoter(t *wire.Topic) bool {
	_, candidate := c.roster.Candidate()
	unlisted := func(m wire.MemberID) bool { return m != wire.NoMember && !slices.Contains(t.Readers, uint32(m)) }
	return unlisted(candidate) || slices.ContainsFunc(c.roster.members, unlisted)
}

// Readers lists the members that may read a topic.
func (c *Cluster) Readers(topic wire.TopicID) (readers []wire.MemberID) {
	for _, id := range c.Topic(topic).GetReaders() {
		if c.MayRead(wire.MemberID(id), topic) {
			readers = append(readers, wire.MemberID(id))
		}
	}
	return readers
}

// PrivateTopicsOf names the private topics that list a member as a reader.
func (c *Cluster) PrivateTopicsOf(m wire.MemberID) (names []string) {
	for _, t := range c.Config.Topics {
		if c.Private(wire.TopicID(t.Id)) && slices.Contains(t.Readers, uint32(m)) {
			names = append(names, t.Name)
		}
	}
	return names
}

// ReadingKeys returns those of a private topic's readers, as wire.Readership has them.
func (c *Cluster) ReadingKeys(topic wire.TopicID) [][]byte {
	return c.ReadingKeysUnder(c.Rules(), c.Topic(topic), c.Config.Members)
}

// ReadingKeysUnder is ReadingKeys for a topic and members as they were at any time.
func (c *Cluster) ReadingKeysUnder(rules Rules, topic *wire.Topic, members []*wire.Member) (keys [][]byte) {
	if !c.PrivateUnder(rules, topic) {
		return nil
	}
	for _, id := range topic.GetReaders() {
		switch m := members[id]; {
		case m.GetBanned():
			continue
		case len(m.GetReadingKey()) == 0:
			return nil
		case keys == nil:
			keys = make([][]byte, len(members))
		}
		keys[id] = KeyInForce(members[id], topic.GetName()).Public
	}
	return keys
}

// Readership returns a topic's under this version, or nil until an ordered answer has shown that
// the version is in force. A proof of new keys does not: that can be had sooner.
func (c *Cluster) Readership(topic wire.TopicID) *wire.Readership {
	if c.beacon == nil && c.Version() > 1 {
		return nil
	}
	keys := c.ReadingKeys(topic)
	return &wire.Readership{Keys: keys, Generations: Generations(keys, c.Topic(topic), c.Config.Members), Beacon: c.beacon, LatestVersion: c.Version()}
}

// WithBeacon returns the same cluster with the beacon of its version, or with none.
func (c *Cluster) WithBeacon(beacon []byte) *Cluster {
	if bytes.Equal(c.beacon, beacon) {
		return c
	}
	next := *c
	next.beacon = beacon
	return &next
}

// NamesReadingKeys reports whether any member of a configuration has one.
func NamesReadingKeys(config *wire.Cluster) bool {
	return slices.ContainsFunc(config.GetMembers(), func(m *wire.Member) bool { return len(m.GetReadingKey()) > 0 })
}

// prober finds the keys to which nothing can be encrypted: an exchange with one fails for every secret.
var prober, _ = ecdh.X25519().NewPrivateKey(make([]byte, 32)) // only a wrong size fails

// soundKeys spares each new version of a configuration an exchange for every member.
var soundKeys, _ = lru.New[string, struct{}](2 * MaxMembers) // only a wrong size fails

func checkReadingKey(key []byte) error {
	if _, sound := soundKeys.Get(string(key)); sound || len(key) == 0 {
		return nil
	}
	public, err := ecdh.X25519().NewPublicKey(key)
	if err != nil {
		return errors.New("the reading key must be 32 bytes")
	}
	if _, err := prober.ECDH(public); err != nil {
		return errors.New("the reading key is of low order, so nothing can be encrypted to it")
	}
	soundKeys.Add(string(key), struct{}{})
	return nil
}
