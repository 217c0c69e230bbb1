package client

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// A change that a recovery gave up still proves itself, and hides the real ones of lower versions. An ordered read
// puts Trust right, but the brokers that it takes may have keys that only the hidden changes name.

// Comparison is what brokers say of a cluster file's changes.
type Comparison struct {
	// Standing counts those before the first that is known to be given up.
	Standing int
	// InForce has the changes that f+1 brokers show, from the first.
	InForce []*wire.MembersChange
}

// fileCheck is how far a client is with the file that its Trust started from.
type fileCheck struct {
	comparing bool
	// inForceAt is the last recovery's term when f+1 brokers showed all of the file's changes, if they have.
	inForceAt *uint64
}

// Compare asks the brokers for all their changes. They answer under the keys that Trust has, and
// what they show does not move it, so keys that were replaced long ago have no say.
func (c *Client) Compare(filed []*wire.MembersChange, patience time.Duration, done func(Comparison)) (cancel func()) {
	if len(filed) == 0 {
		c.Loop.Post(func() { done(Comparison{}) })
		return nil
	}
	c.Connect()
	cluster := c.Trust.Cluster()
	// Only an ordered read that came before the answers shows that what they lack is not just yet to come.
	described := c.history.described
	var shown [][]*wire.MembersChange // by each broker that has come to its end
	waiting, ended := len(cluster.Roster().Held()), false
	end := func() {
		if ended {
			return
		}
		ended = true
		inForce := commonChanges(cluster.Witnesses(), shown)
		standing := c.Recoveries().Standing(filed, inForce)
		for i, change := range filed[:standing] {
			lacking := quorum.Count(shown, func(s []*wire.MembersChange) bool { return !startsWith(s, filed[:i+1]) })
			if described != nil && (described.GetCluster().GetVersion() < change.GetVersion() || lacking >= cluster.Quorum()) {
				standing = i
				break
			}
		}
		done(Comparison{standing, inForce})
	}
	timer := c.Loop.After(min(patience, askingPatience), end)
	for _, id := range cluster.Roster().Held() {
		c.walkChanges(channel.Request, id, cluster.First(), func(Changes) {}, func(changes Changes, err error) {
			if err == nil {
				shown = append(shown, changes.Proofs)
			}
			if waiting--; waiting == 0 || startsWith(commonChanges(cluster.Witnesses(), shown), filed) {
				timer.Stop()
				end()
			}
		})
	}
	return func() {
		timer.Stop()
		ended = true
	}
}

// commonChanges returns the longest list that so many of them start with.
func commonChanges(needed int, lists [][]*wire.MembersChange) (common []*wire.MembersChange) {
	for _, list := range lists {
		for n := len(list); n > len(common); n-- {
			if quorum.Count(lists, func(other []*wire.MembersChange) bool { return startsWith(other, list[:n]) }) >= needed {
				common = list[:n]
			}
		}
	}
	return common
}

func startsWith(list, first []*wire.MembersChange) bool {
	return len(list) >= len(first) && slices.EqualFunc(list[:len(first)], first, control.SameChange)
}

// checkFile takes Trust off a given-up change, while no ordered read has spoken for it.
func (c *Client) checkFile() {
	filed, cluster := c.Trust.Filed(), c.Trust.Cluster()
	if len(filed) == 0 || c.history.described != nil && !c.missedRecovery() {
		return
	}
	// Before the third rules, nothing else hints at a recovery.
	behind := quorum.Count(c.brokers, func(b *broker) bool { return b.heard && b.version < cluster.Version() })
	if behind >= cluster.Witnesses() || c.Trust.PastAgreement() {
		c.describeOnce()
	}
	f, term, up := &c.follower.file, c.Recoveries().Term(), quorum.Count(c.brokers, isUp)
	suspect := up < cluster.Quorum() || term > 0 || c.isStale()
	if !suspect || up < cluster.Witnesses() || f.comparing || f.inForceAt != nil && *f.inForceAt == term {
		return
	}
	f.comparing = true
	c.Compare(filed, askingPatience, func(found Comparison) {
		f.comparing = false
		if found.Standing < len(filed) {
			if inForce, err := control.Follow(cluster.First(), slices.Concat(filed[:found.Standing], found.InForce)...); err == nil {
				c.Trust.LeaveFile(inForce)
			}
		} else if startsWith(found.InForce, filed) {
			f.inForceAt = &term
		}
	})
}
