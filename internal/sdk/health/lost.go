package health

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// lacking returns what each broker says it lacks, but for those of some members. A broker that lacks
// something also lists what is voted lost and has not expired.
func (s *Report) lacking(without ...string) (sets []lost.Set, members []string) {
	for _, b := range s.Brokers {
		if b.Member != "" && !slices.Contains(without, b.Member) {
			set, _ := lost.Parse(b.Lacking) // only a liar's is malformed
			sets, members = append(sets, set), append(members, b.Member)
		}
	}
	return sets, members
}

// lostAdvice says what to do if a quorum lack the same events.
func (s *Report) lostAdvice(cluster *identity.Cluster) string {
	sets, members := s.lacking()
	gone := lost.Common(sets, s.Quorum, s.witnesses).Beyond(cluster.Lost())
	if gone.Len() == 0 {
		return ""
	}
	command := "tallylog cluster declare-lost"
	if !cluster.Rules().HaveLosses() {
		command = "tallylog cluster upgrade, and then " + command
	}
	var advice, others []string
	everywhere := lost.Common(sets, len(sets), s.witnesses).Beyond(cluster.Lost())
	if everywhere.Len() > 0 {
		advice = append(advice, fmt.Sprintf("no broker has %s. Restore one from a backup, or else run %s", config.DescribeLost(cluster.Config, everywhere), command))
	}
	if rest := gone.Beyond(everywhere); rest.Len() > 0 {
		for i, set := range sets {
			if rest.Beyond(set).Len() > 0 {
				others = append(others, members[i])
			}
		}
		advice = append(advice, fmt.Sprintf("the brokers cannot get %s, which only %s may still have. If none of those can supply it, run %s --without %[2]s",
			config.DescribeLost(cluster.Config, rest), strings.Join(others, ","), command))
	}
	return strings.Join(advice, ". Also, ")
}

// Lost returns the list to vote for: what all brokers lack but for those of some members, and what is voted already and is still kept or archived.
func (s *Report) Lost(cluster *identity.Cluster, without []string) (lost.Set, error) {
	sets, _ := s.lacking(without...)
	switch {
	case !cluster.Rules().HaveLosses():
		return lost.Set{}, errors.New("these rules have no vote on lost events: run tallylog cluster upgrade first")
	case len(sets) < s.Quorum:
		return lost.Set{}, fmt.Errorf("it can go without at most %d of the cluster's brokers", cluster.Faulty())
	}
	gone := lost.Common(sets, len(sets), s.witnesses)
	if gone.Beyond(cluster.Lost()).Len() > 0 {
		kept := lost.Union(listedBy(1, cluster.Lost(), sets), gone)
		return lost.Union(archived(cluster, kept), kept), nil
	}
	if advice := s.lostAdvice(cluster); advice != "" {
		return lost.Set{}, errors.New(advice)
	}
	return lost.Set{}, errors.New("there is no event that every broker says it lacks, other than those voted lost already")
}

// archived returns the losses of topics with archives, which need them long after they expire, if those fit beside some others.
func archived(cluster *identity.Cluster, beside lost.Set) (all lost.Set) {
	for _, t := range cluster.Config.GetTopics() {
		if id := wire.TopicID(t.Id); cluster.Archived(id) {
			all = lost.Union(all, cluster.Lost().Of(id))
		}
	}
	if lost.Union(all, beside).Len() > lost.MaxEntries {
		return lost.Set{}
	}
	return all
}

// listedBy returns the entries of a set that so many brokers list.
func listedBy(least int, s lost.Set, sets []lost.Set) lost.Set {
	few := func(entry lost.Set) bool {
		return quorum.Count(sets, func(theirs lost.Set) bool { return entry.Beyond(theirs).Len() == 0 }) < least
	}
	return lost.Set{
		Ranges: slices.DeleteFunc(slices.Clone(s.Ranges), func(r lost.Range) bool { return few(lost.Set{Ranges: []lost.Range{r}}) }),
		Steps:  slices.DeleteFunc(slices.Clone(s.Steps), func(st lost.Steps) bool { return few(lost.Set{Steps: []lost.Steps{st}}) }),
	}
}

// BearsOut returns nil if a quorum of brokers lack all that a proposal adds to the lost events, f+1 give its hashes, and
// it drops only what is no longer needed.
func (s *Report) BearsOut(cluster *identity.Cluster, next lost.Set) error {
	const again = "so have it withdrawn, and run tallylog status"
	sets, _ := s.lacking()
	voted := cluster.Lost()
	if next.Beyond(voted).Len() == 0 {
		return errors.New("the proposal changes the list of lost events, and adds nothing to it, " + again)
	}
	if unfounded := next.Beyond(lost.Union(voted, lost.Common(sets, s.Quorum, s.witnesses))); unfounded.Len() > 0 {
		return fmt.Errorf("fewer than %d brokers say that they lack %s, %s", s.Quorum, config.DescribeLost(cluster.Config, unfounded), again)
	}
	needed := listedBy(s.witnesses, voted, sets)
	if cluster.Rules() >= identity.SixthRules { // the fifth release drops all that has expired
		needed = lost.Union(needed, archived(cluster, next))
	}
	if dropped := needed.Beyond(next); dropped.Len() > 0 {
		return fmt.Errorf("the proposal no longer lists %s as lost, %s", config.DescribeLost(cluster.Config, dropped), again)
	}
	if !next.Witnessed(voted, sets, s.witnesses) {
		return errors.New("the proposal has other running hashes or seals than the brokers, " + again)
	}
	return nil
}
