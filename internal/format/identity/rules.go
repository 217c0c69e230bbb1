package identity

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Rules numbers what makes a block valid, what executing it does, and the layout of a
// snapshot. The agreed configuration names the version in force, so that members can
// install a release on different days and still compute the same roots.
type Rules uint32

const (
	// FirstRules are those of a configuration that names none. They stay for as long as
	// a folder written under them must open.
	FirstRules Rules = 1
	// SecondRules are those of the second release. A cluster may skip them.
	SecondRules Rules = 2
	// ThirdRules add stores, and turns with a late lane, among other things.
	ThirdRules Rules = 3
	// FourthRules mend faults of the third that lie in execution.
	FourthRules Rules = 4
	// FifthRules add eras, numbered runs and clusters of any size, among other things.
	FifthRules Rules = 5
	// SixthRules mend faults of the fifth that lie in execution.
	SixthRules Rules = 6
	// SeventhRules add groups of several topics and sources' debts, among other things.
	SeventhRules Rules = 7
	// EighthRules mend faults of the seventh that lie in execution. They are not released yet.
	EighthRules Rules = 8
	// NewestRules are the highest that this build has. A new cluster starts with them.
	NewestRules = EighthRules
)

// thirdRulesFields are those that requests gained with the third rules.
var thirdRulesFields = map[protoreflect.FullName]bool{
	"tallylog.DescribeCluster.proposal": true, "tallylog.DescribeCluster.readership_topic": true, "tallylog.DescribeCluster.readership_version": true,
	"tallylog.Member.stores": true, "tallylog.Member.reading_key": true, "tallylog.Member.former_ca": true,
	"tallylog.Group.allow_skips": true, "tallylog.Silence.unheard": true,
}

// fourthRulesFields are those that requests gained with the fourth rules.
var fourthRulesFields = map[protoreflect.FullName]bool{
	"tallylog.DescribeGroup.workers_from": true,
	"tallylog.RenewProducer.acked":        true, "tallylog.CloseProducer.acked": true,
	"tallylog.RenewProducer.told": true, "tallylog.CloseProducer.told": true,
	"tallylog.OpenProducer.begun": true,
	"tallylog.RenewProducer.had":  true,
	"tallylog.Rejection.more":     true,
	"tallylog.Request.recovery":   true,
	"tallylog.Join.topic":         true, "tallylog.Join.again": true, "tallylog.Join.group_id": true,
}

// fifthRulesFields are those that requests gained with the fifth rules.
var fifthRulesFields = map[protoreflect.FullName]bool{
	"tallylog.Commit.pace": true,

	"tallylog.Commit.emission": true, "tallylog.Topic.only_from": true,

	"tallylog.Topic.dictionary": true, "tallylog.Propose.dictionaries": true, "tallylog.Group.bounds": true, "tallylog.Topic.deleted": true,
	"tallylog.Member.left": true, "tallylog.Ping.whole_under": true,
	"tallylog.Member.allowance": true, "tallylog.Group.may_stall": true,

	"tallylog.Cluster.roster": true, "tallylog.Topic.private": true, "tallylog.Topic.lost": true,
	"tallylog.Member.topic_keys": true, "tallylog.Revoke.publication": true,
	"tallylog.Topic.first_lanes": true, "tallylog.Group.paused": true, "tallylog.GroupRequest.pause": true,

	"tallylog.Topic.archives": true, "tallylog.Topic.archive_age": true, "tallylog.Request.claim": true,
	"tallylog.Cluster.own_groups": true, "tallylog.Revoke.own_group": true,
}

// sixthRulesFields are those that requests gained with the sixth rules.
var sixthRulesFields = map[protoreflect.FullName]bool{
	"tallylog.Request.writer": true,
}

// seventhRulesFields are those that requests gained with the seventh rules.
var seventhRulesFields = map[protoreflect.FullName]bool{
	"tallylog.Group.more_topics":            true,
	"tallylog.Join.more_topics":             true,
	"tallylog.RenewProducer.awaited_topics": true,
	"tallylog.Settings.reopened_in":         true,
	"tallylog.Request.retire_relay":         true,
	"tallylog.Silence.debts":                true,
}

// eighthRulesFields are those that requests gained with the eighth rules.
var eighthRulesFields = map[protoreflect.FullName]bool{}

// firstKnownTo gives the rules with which requests gained each of those fields.
var firstKnownTo = func() map[protoreflect.FullName]Rules {
	all := map[protoreflect.FullName]Rules{}
	for i, fields := range []map[protoreflect.FullName]bool{thirdRulesFields, fourthRulesFields, fifthRulesFields, sixthRulesFields, seventhRulesFields, eighthRulesFields} {
		for name := range fields {
			all[name] = ThirdRules + Rules(i)
		}
	}
	return all
}()

// rulesNeeded returns the earliest rules that know every field of a request, or else the newest.
func rulesNeeded(s *wire.SignedRequest) Rules {
	needed := FirstRules
	if !wire.EveryField(s.Body, (*wire.Request)(nil), func(name protoreflect.FullName) bool {
		needed = max(needed, firstKnownTo[name])
		return true
	}) {
		return NewestRules
	}
	return needed
}

// ErrOutdated means that the cluster follows rules that this build does not have.
var ErrOutdated = errors.New("upgrade tallylog")

// Cover returns ErrOutdated unless a build whose newest rules are r has those in force.
func (r Rules) Cover(inForce Rules) error {
	if inForce > r {
		return fmt.Errorf("%w: the cluster follows version %d of the rules, and this program has only up to version %d", ErrOutdated, inForce, r)
	}
	return nil
}

// RulesOf returns the version of the rules that a configuration puts in force.
func RulesOf(config *wire.Cluster) Rules { return max(Rules(config.GetRules()), FirstRules) }

// Rules returns the version of the rules in force.
func (c *Cluster) Rules() Rules { return RulesOf(c.Config) }
