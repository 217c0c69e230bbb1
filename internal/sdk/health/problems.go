package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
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
	ProblemClosed        = "closed"
	ProblemLeader        = "leader"
	ProblemRetention     = "retention"
	ProblemHeld          = "held"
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
	ProblemHung          = "hung"
	ProblemUnheard       = "unheard"
	ProblemNoStore       = "no_store"
	ProblemBehind        = "behind"
	ProblemDisk          = "disk"
	ProblemLink          = "link"
	ProblemStore         = "store"
	ProblemRelay         = "relay"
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
	case s.Spare < 0 && len(s.sound()) >= s.Quorum:
		add(ProblemQuorum, "%d brokers are sound, but at most %d of them have all links to each other, and writes need %d", len(s.sound()), s.Quorum+s.Spare, s.Quorum)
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
	if quorum.Count(s.Brokers, func(b Broker) bool { return b.GetAwaitsReopening() }) >= s.witnesses {
		add(ProblemClosed, "clients and retention wait, since %s", identity.ClosedBecause)
	} else if quorum.Count(s.Brokers, func(b Broker) bool { return b.GetRetentionPaused() }) >= s.witnesses {
		add(ProblemRetention, "retention is paused, since %s", identity.ClosedBecause)
	}
	for _, group := range s.HeldBy {
		var topics []string
		for _, id := range lane.TopicsOf(cluster.Group(group)) {
			topics = append(topics, cluster.Topic(id).GetName())
		}
		add(ProblemRetention, "group %s keeps expired events of topic %s on the disks: run its workers, or delete it", group, strings.Join(topics, " or "))
	}
	for _, t := range cluster.Config.GetTopics() {
		if whose := s.heldSends(cluster, t.Id); whose != "" {
			add(ProblemHeld, "the disks are short, so %s to topic %s wait: see tallylog topic describe %[2]s", whose, t.Name)
		}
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
func (s *Report) fault(b *Broker, now time.Time) (kind, text string) {
	switch {
	case b.Member == "":
		return ProblemSeat, "an empty seat counts as a fault: fill it with tallylog member admit, or close it with member remove"
	case b.Lied:
		return ProblemLied, "it signed a lie: tallylog prove lie writes the evidence"
	case b.down():
		return ProblemDown, "it does not answer"
	case hung(b.Problems) != nil:
		return ProblemHung, hung(b.Problems).Text
	case !b.votes():
		return ProblemUnready, "it is not ready"
	case now.UnixNano() > b.CertificateExpires:
		return ProblemCertificate, "its certificate has expired, so it can make and take no new connection"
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
	s.warnOfOwn(b)
	s.warnOfStores(b, now)
	if b.MissingBlocks > 0 {
		s.complain(ProblemHistory, b.Member, "%s", b.lacking())
	}
	if when := Expiring(time.Unix(0, b.CertificateExpires), now); when != "" {
		s.complain(ProblemCertificate, b.Member, "its certificate %s: run tallylog cert renew", when)
	}
}

// Expiring words a certificate's end if that is near enough to be a problem, and is otherwise empty.
func Expiring(end, now time.Time) string {
	if end.Sub(now) >= config.ExpiryWarning {
		return ""
	}
	return "expires at " + end.UTC().Format(time.RFC3339)
}

// Awaited says which members' brokers hold up a recovery plan, and what to do, or nothing. It takes the word of f+1 brokers, so
// that liars can blame nobody. But they can keep one honest broker waiting, and then only that one knows.
func Awaited[T interface{ GetAwaited() []uint32 }](c *identity.Cluster, bySeat []T) string {
	blamed := func(seat uint32) bool {
		return quorum.Count(bySeat, func(s T) bool { return slices.Contains(s.GetAwaited(), seat) }) >= c.Witnesses()
	}
	var names, excuses []string
	for _, seat := range c.Roster().Held() {
		if !blamed(uint32(seat)) {
			continue
		}
		var behind []string
		for _, other := range c.Roster().Held() {
			if int(seat) < len(bySeat) && slices.Contains(bySeat[seat].GetAwaited(), uint32(other)) && !blamed(uint32(other)) {
				behind = append(behind, c.Broker(other).GetName())
			}
		}
		name := c.Broker(seat).GetName()
		if names = append(names, name); 0 < len(behind) && len(behind) <= c.Faulty() {
			excuses = append(excuses, fmt.Sprintf("%s says that it waits for %s", name, strings.Join(behind, ", ")))
		}
	}
	switch {
	case len(names) == 0:
		return ""
	case len(excuses) > 0:
		return fmt.Sprintf("wait for %s, and %s: nothing shows which is at fault, so if that lasts, run tallylog recover plan --without the latter first",
			strings.Join(names, ", "), strings.Join(excuses, ", and "))
	}
	return fmt.Sprintf("wait for %s: if that lasts, run tallylog recover plan --without %s", strings.Join(names, ", "), strings.Join(names, ","))
}

// planAdvice says what to do if brokers have taken a recovery plan that has opened no era.
func (s *Report) planAdvice(c *identity.Cluster) string {
	var statuses []*wire.BrokerStatus
	for _, b := range s.Brokers {
		statuses = append(statuses, b.BrokerStatus)
	}
	sealed := quorum.Count(statuses, (*wire.BrokerStatus).GetSealed)
	what := fmt.Sprintf("%d of the brokers say that they have taken a recovery plan, and vote no more until one opens an era", sealed)
	switch awaited := Awaited(c, statuses); {
	case sealed == 0:
		return ""
	case awaited != "":
		return what + ". They " + awaited
	}
	return what + ": if that lasts, run tallylog recover plan again"
}

// stuckAdvice speaks if an honest broker lacks a bundle that was ordered, and no honest one is known to be past that block.
func (s *Report) stuckAdvice() string {
	for _, b := range s.Brokers {
		same := func(other Broker) bool { return other.StuckAt == b.StuckAt }
		past := func(other Broker) bool { return other.Executed >= b.StuckAt }
		if b.StuckAt > 0 && quorum.Count(s.Brokers, same) >= s.witnesses && quorum.Count(s.Brokers, past) < s.witnesses {
			return fmt.Sprintf("the brokers cannot execute block %d, since they find one of its bundles nowhere: "+
				"bring back any disk that may have it, or else give the block up with tallylog recover plan", b.StuckAt)
		}
	}
	return ""
}

// RulesOffered returns the newest rules that f+1 brokers say they have, or else those in force.
func (s *Report) RulesOffered() int { return s.rulesOf(s.witnesses) }

// rulesOf returns the newest rules that so many brokers say they have.
func (s *Report) rulesOf(brokers int) int {
	var newest []int
	for _, b := range s.Brokers {
		newest = append(newest, int(b.NewestRules))
	}
	return max(s.Rules, quorum.Reached(brokers, newest))
}

// rulesInForce goes by f+1 brokers' word, since a client may not have heard of an upgrade, or of a recovery
// that gave one up. With fewer than n-f answers, that word may be a liar's.
func rulesInForce(cluster *identity.Cluster, answers []*wire.BrokerStatus) int {
	var said []int
	for _, a := range answers {
		said = append(said, int(a.Rules))
	}
	rules := quorum.Reached(cluster.Witnesses(), said)
	if quorum.Count(said, func(r int) bool { return r > 0 }) < cluster.Quorum() {
		return max(rules, int(cluster.Rules()))
	}
	return rules
}

// rulesAdvice says what to upgrade, if anything. It is silent until n-f brokers have
// later rules, so that the first members to install a release see a healthy cluster.
func (s *Report) rulesAdvice() string {
	if s.Rules > int(identity.NewestRules) {
		return identity.NewestRules.Cover(identity.Rules(s.Rules)).Error()
	}
	offered := s.rulesOf(s.Quorum)
	if offered == s.Rules || quorum.Count(s.Brokers, Broker.votes) < s.Quorum { // no vote could be held
		return ""
	}
	var lacking []string
	for _, b := range s.Brokers {
		if int(b.NewestRules) < offered && b.Member != "" { // an empty seat has none
			lacking = append(lacking, b.Member)
		}
	}
	advice := fmt.Sprintf("the cluster still follows version %d of the rules, and brokers have version %d: run tallylog cluster upgrade", s.Rules, offered)
	if lacking != nil {
		advice += ", which will wait for " + strings.Join(lacking, ", ")
	}
	return advice
}
