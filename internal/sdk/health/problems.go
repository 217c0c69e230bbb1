package health

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Problem is something that an operator should act on.
type Problem struct {
	Kind string
	// Member is the broker's, or empty for a problem of the whole cluster.
	Member string
	Text   string
}

// The kinds of problem are stable names for scripts. The public package has a constant for each.
const (
	ProblemQuorum        = "quorum"
	ProblemRecovery      = "recovery"
	ProblemLeader        = "leader"
	ProblemRetention     = "retention"
	ProblemArchive       = "archive"
	ProblemLost          = "lost"
	ProblemRules         = "rules"
	ProblemReadingKey    = "reading_key"
	ProblemLate          = "late"
	ProblemConfiguration = "configuration"
	ProblemSeat          = "seat"
	ProblemLied          = "lied"
	ProblemDown          = "down"
	ProblemUnready       = "unready"
	ProblemUnheard       = "unheard"
	ProblemNoStore       = "no_store"
	ProblemBehind        = "behind"
	ProblemDisk          = "disk"
	ProblemLink          = "link"
	ProblemStore         = "store"
	ProblemHistory       = "history"
	ProblemCertificate   = "certificate"
	ProblemClock         = "clock"
)

func (s *Report) complain(kind, member, format string, args ...any) {
	s.Problems = append(s.Problems, Problem{kind, member, fmt.Sprintf(format, args...)})
}

func (s *Report) clusterProblems(cluster *identity.Cluster) []Problem {
	problems := []Problem{}
	add := func(kind, format string, args ...any) {
		problems = append(problems, Problem{Kind: kind, Text: fmt.Sprintf(format, args...)})
	}
	voters := quorum.Count(s.Brokers, Broker.votes)
	switch {
	case voters < s.Quorum:
		add(ProblemQuorum, "only %d brokers say that they vote, and writes need %d", voters, s.Quorum)
	case s.Spare < 0:
		add(ProblemQuorum, "only %d brokers are sound, and writes need %d that all hear each other", len(s.sound()), s.Quorum)
	case s.Leader == nil:
		add(ProblemLeader, "the brokers do not agree on a leader")
	}
	if advice := cmp.Or(s.planAdvice(cluster), s.recoveryAdvice(), s.stuckAdvice()); advice != "" {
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
	for _, a := range s.Archives {
		if advice := a.advice(); advice != "" {
			add(ProblemArchive, "%s", advice)
		}
	}
	if advice := s.lostAdvice(cluster); advice != "" {
		add(ProblemLost, "%s", advice)
	}
	if advice := s.rulesAdvice(); advice != "" {
		add(ProblemRules, "%s", advice)
	}
	return problems
}

// recoveryAdvice says what to do if brokers wait to rejoin and too few others are there to let them.
func (s *Report) recoveryAdvice() string {
	marked := quorum.Count(s.Brokers, func(b Broker) bool { return b.MustRejoin })
	down := quorum.Count(s.Brokers, func(b Broker) bool { return b.down() && b.Member != "" })
	others := len(s.Brokers) - marked - quorum.Count(s.Brokers, Broker.down)
	if marked == 0 || others >= s.Quorum {
		return ""
	}
	what := fmt.Sprintf("the disks of %d of the brokers are new or restored, and their return takes %d others, of which %d answer", marked, s.Quorum, others)
	if others+down >= s.Quorum {
		return what + ": start those that are down or, if they cannot run, see tallylog recover --help"
	}
	return what + ": leave every broker and data folder as it is, and run tallylog recover plan"
}

// fault returns the first reason not to count on a broker, if there is one.
func (s *Report) fault(b *Broker) (kind, text string) {
	switch {
	case b.Member == "":
		return ProblemSeat, "an empty seat counts as a fault: fill it with tallylog member admit, or close it with member remove"
	case b.Lied:
		return ProblemLied, "it signed a lie: tallylog prove lie writes the evidence"
	case b.down():
		return ProblemDown, "it does not answer"
	case !b.votes():
		return ProblemUnready, "it is not ready"
	case b.DiskLow: // before what may only follow from it
		return ProblemDisk, "its disk is full, or has run out of inodes"
	case s.deafTo(b.ID) >= s.Quorum:
		return ProblemUnheard, "its votes and reports do not reach the other brokers in time: try tallylog doctor"
	case b.lostAllStores():
		return ProblemNoStore, "none of its stores is connected, so it votes but keeps and serves no events"
	case b.storesTakeNothing():
		return ProblemNoStore, "each of its stores is full, hung or not connected, so it votes but takes no new events"
	case b.Behind > maxBehind:
		return ProblemBehind, fmt.Sprintf("its last executed block is %v old", b.Behind.Round(time.Second))
	}
	return "", ""
}

// warn adds the problems that leave a broker sound for now.
func (s *Report) warn(b *Broker, now time.Time) {
	if b.down() {
		return
	}
	if left := time.Duration(b.DiskFullIn); !b.DiskLow && left > 0 && left < fillWarning {
		s.complain(ProblemDisk, b.Member, "its disk fills in %v at the recent rate", left)
	}
	s.warnOfStores(b)
	if b.MissingBlocks > 0 {
		s.complain(ProblemHistory, b.Member, "%s", b.lacking())
	}
	if expires := time.Unix(0, b.CertificateExpires).UTC(); expires.Sub(now) < config.ExpiryWarning {
		s.complain(ProblemCertificate, b.Member, "its certificate expires at %s: run tallylog cert renew", expires.Format(time.RFC3339))
	}
}
