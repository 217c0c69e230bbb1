package tallylog

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Up to f statuses may be lies. So a broker's word counts against itself alone, and
// anything about another or about the cluster needs an honest broker behind it.

const (
	// maxBehind is well above statusTimeout, by which two brokers' answers may differ in age.
	maxBehind = 5 * time.Second
	// fillWarning is how long before a disk fills that is a problem.
	fillWarning = 24 * time.Hour
)

// ProblemKind is a stable name for scripts.
type ProblemKind string

// Those before ProblemLied are the cluster's, and the rest one broker's.
const (
	ProblemQuorum      ProblemKind = "quorum"
	ProblemRecovery    ProblemKind = "recovery"
	ProblemLeader      ProblemKind = "leader"
	ProblemRetention   ProblemKind = "retention"
	ProblemRules       ProblemKind = "rules"
	ProblemReadingKey  ProblemKind = "reading_key"
	ProblemLate        ProblemKind = "late"
	ProblemLied        ProblemKind = "lied"
	ProblemDown        ProblemKind = "down"
	ProblemUnready     ProblemKind = "unready"
	ProblemUnheard     ProblemKind = "unheard"
	ProblemNoStore     ProblemKind = "no_store"
	ProblemBehind      ProblemKind = "behind"
	ProblemDisk        ProblemKind = "disk"
	ProblemLink        ProblemKind = "link"
	ProblemStore       ProblemKind = "store"
	ProblemHistory     ProblemKind = "history"
	ProblemCertificate ProblemKind = "certificate"
	// ProblemClock is one broker's, or the cluster's if most clocks or block time are wrong.
	ProblemClock ProblemKind = "clock"
)

// Problem is something that an operator should act on.
type Problem struct {
	Kind ProblemKind `json:"kind"`
	// Member is the broker's, or empty for a problem of the whole cluster.
	Member string `json:"member,omitempty"`
	Text   string `json:"text"`
}

// ClockAhead is how far the brokers' middle clock is ahead of this machine's. With a
// quorum of answers it lies between two honest clocks; with fewer it is taken to be 0.
func (s Status) ClockAhead() time.Duration {
	var all []time.Duration
	for _, b := range s.Brokers {
		if b.State != Unreachable {
			all = append(all, b.ClockAhead.Duration)
		}
	}
	if len(all) < s.Quorum {
		return 0
	}
	return quorum.Median(all)
}

// SafeToStop returns nil if the cluster can do without one broker and then still take
// spare more faults, and otherwise says why not.
func (s Status) SafeToStop(broker, spare int) error {
	if s.SpareWithout(broker) < spare {
		return s.tooFewSound(quorum.Count(s.Brokers, func(b BrokerStatus) bool { return b.Sound && b.ID != broker }), "other brokers", spare)
	}
	return s.readableWithout(broker)
}

func (s Status) tooFewSound(sound int, of string, spare int) error {
	return fmt.Errorf("%d %s are sound, and it takes %d that all hear each other", sound, of, s.Quorum+spare)
}

// readableWithout says if old events could not be read without one broker's copy.
func (s Status) readableWithout(broker int) error {
	whole := quorum.Count(s.Brokers, func(b BrokerStatus) bool { return b.Sound && b.ID != broker && b.MissingBlocks == 0 })
	if whole < s.witnesses {
		return fmt.Errorf("%d other brokers hold all kept history, and reading it takes %d", whole, s.witnesses)
	}
	return nil
}

// judge fills in all that no single broker says. Lied must be set already.
func (s *Status) judge(cluster *identity.Cluster, answers []*wire.BrokerStatus, now time.Time) {
	s.HeldBy, s.Late = heldBy(cluster, answers), lateGroups(cluster, answers)
	middle := s.ClockAhead()
	for id, a := range answers {
		b := &s.Brokers[id]
		if b.State != Unreachable && a.ExecutedTime != 0 {
			b.Behind.Duration = max(b.middleClock(a, middle).Sub(time.Unix(0, a.ExecutedTime)), 0).Round(time.Millisecond)
		}
		if kind, text := s.fault(b); kind != "" {
			s.complain(kind, b.Member, "%s", text)
		} else {
			b.Sound = true
		}
		s.warn(b, now)
	}
	s.judgeLinks()
	s.judgeClocks(answers)
	s.Problems = append(s.clusterProblems(cluster), s.Problems...)
}

func (s *Status) clusterProblems(cluster *identity.Cluster) []Problem {
	problems := []Problem{}
	add := func(kind ProblemKind, format string, args ...any) {
		problems = append(problems, Problem{Kind: kind, Text: fmt.Sprintf(format, args...)})
	}
	voters := quorum.Count(s.Brokers, func(b BrokerStatus) bool { return b.State == Voting })
	switch {
	case voters < s.Quorum:
		add(ProblemQuorum, "only %d brokers say that they vote, and writes need %d", voters, s.Quorum)
	case s.Spare < 0:
		add(ProblemQuorum, "only %d brokers are sound, and writes need %d that all hear each other", len(s.sound()), s.Quorum)
	case s.Leader == nil:
		add(ProblemLeader, "the brokers do not agree on a leader")
	}
	if advice := s.recoveryAdvice(); advice != "" {
		add(ProblemRecovery, "%s", advice)
	}
	for _, t := range cluster.Config.GetTopics() {
		if id := wire.TopicID(t.Id); private.Keyless(cluster, id) != nil {
			add(ProblemReadingKey, "writes wait, since %v", private.CheckReaders(cluster, id))
		}
	}
	for _, g := range s.Late {
		// With no workers, as between two runs of a job, a group is late by design.
		if g.Owned > 0 {
			add(ProblemLate, "the workers of group %s are behind in %d of its lanes: see tallylog group describe %[1]s", g.Group, g.Owned)
		}
	}
	for _, group := range s.HeldBy {
		topic := cluster.Topic(wire.TopicID(cluster.Group(group).GetTopic()))
		add(ProblemRetention, "group %s keeps expired events of topic %s on the disks: run its workers, or delete it", group, topic.GetName())
	}
	if advice := s.rulesAdvice(); advice != "" {
		add(ProblemRules, "%s", advice)
	}
	return problems
}

// recoveryAdvice says what to do if brokers wait to rejoin and too few others are there to let them.
func (s *Status) recoveryAdvice() string {
	marked := quorum.Count(s.Brokers, func(b BrokerStatus) bool { return b.MustRejoin })
	down := quorum.Count(s.Brokers, func(b BrokerStatus) bool { return b.State == Unreachable })
	others := len(s.Brokers) - marked - down
	if marked == 0 || others >= s.Quorum {
		return ""
	}
	what := fmt.Sprintf("the disks of %d of the brokers are new or restored, and their return takes %d others, of which %d answer", marked, s.Quorum, others)
	if others+down >= s.Quorum {
		return what + ": start those that are down or, if they cannot run, see tallylog recover --help"
	}
	return what + ": leave every broker and data folder as it is, and run tallylog recover plan"
}

func (s *Status) complain(kind ProblemKind, member, format string, args ...any) {
	s.Problems = append(s.Problems, Problem{kind, member, fmt.Sprintf(format, args...)})
}

// fault returns the first reason not to count on a broker, if there is one.
func (s *Status) fault(b *BrokerStatus) (ProblemKind, string) {
	switch {
	case b.Lied:
		return ProblemLied, "it signed a lie: tallylog prove lie writes the evidence"
	case b.State == Unreachable:
		return ProblemDown, "it does not answer"
	case b.State == Recovering:
		return ProblemUnready, "it is not ready"
	case s.deafTo(b.ID) >= s.Quorum:
		return ProblemUnheard, "its votes and reports do not reach the other brokers in time: try tallylog doctor"
	case b.lostAllStores():
		return ProblemNoStore, "none of its stores is connected, so it votes but keeps and serves no events"
	case b.Behind.Duration > maxBehind:
		return ProblemBehind, fmt.Sprintf("its last executed block is %v old", b.Behind.Round(time.Second))
	case b.DiskLow:
		return ProblemDisk, "its disk is full"
	}
	return "", ""
}

// warn adds the problems that leave a broker sound for now.
func (s *Status) warn(b *BrokerStatus, now time.Time) {
	if b.State == Unreachable {
		return
	}
	if left := b.DiskFullIn.Duration; !b.DiskLow && left > 0 && left < fillWarning {
		s.complain(ProblemDisk, b.Member, "its disk fills in %v at the recent rate", left)
	}
	s.warnOfStores(b)
	if b.MissingBlocks > 0 {
		s.complain(ProblemHistory, b.Member, "it has yet to fetch %d blocks of history", b.MissingBlocks)
	}
	if b.CertificateExpires.Sub(now) < config.ExpiryWarning {
		s.complain(ProblemCertificate, b.Member, "its certificate expires at %s: run tallylog cert renew", b.CertificateExpires.Format(time.RFC3339))
	}
}

func heldBy(cluster *identity.Cluster, answers []*wire.BrokerStatus) []string {
	groups, named := []string{}, map[string]int{}
	for _, a := range answers {
		for _, group := range slices.Compact(slices.Sorted(slices.Values(a.HeldBy))) {
			if named[group]++; named[group] == cluster.Witnesses() {
				groups = append(groups, group)
			}
		}
	}
	slices.Sort(groups)
	return groups
}
