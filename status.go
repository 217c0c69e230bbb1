package tallylog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/sdk/health"
)

// Status is the health of a cluster. Up to f brokers that lie in their answers can
// neither hide an honest broker's trouble nor make one look troubled.
type Status struct {
	// Leader is the broker that f+1 brokers name as their leader, or nil if there is none.
	Leader *int `json:"leader"`
	// Rules is the version of the rules in force, by the word of f+1 brokers.
	Rules int `json:"rules"`
	// Quorum is how many brokers must be voting for anything to be written.
	Quorum int `json:"quorum"`
	// Faulty is f, the number of voters that may be hostile.
	Faulty int `json:"faulty"`
	// Change says what a change of voters or of f waits for, while one is under way. No other can begin until then.
	Change string `json:"change,omitempty"`
	// Spare is how many more brokers may fail before writes stop: the most sound ones
	// that all hear each other, less the quorum. A hostile broker that has not shown itself counts as sound.
	Spare int `json:"spare_faults"`
	// HeldBy lists the groups whose uncommitted events keep retention from freeing the
	// disks, by the word of f+1 brokers.
	HeldBy []string `json:"held_by"`
	// Late lists the groups with lanes past their stall age, by the word of f+1 brokers.
	Late []LateGroup `json:"late"`
	// Archives has each that a topic lists, by the word of f+1 brokers.
	Archives []ArchiveStatus `json:"archives,omitempty"`
	// Proposals has those that lack approvals, by the word of f+1 brokers.
	Proposals []ProposalStatus `json:"proposals,omitempty"`
	// Problems is empty for a healthy cluster.
	Problems []Problem `json:"problems"`
	// Brokers is in order of their members' ids, which are never used again.
	Brokers []BrokerStatus `json:"brokers"`

	report *health.Report
}

// LateGroup is a group with lanes whose oldest uncommitted event is past its stall age.
type LateGroup struct {
	Group string `json:"group"`
	Lanes int    `json:"lanes"`
	// Owned counts those of the lanes that have an owner.
	Owned int `json:"owned"`
}

// ArchiveStatus is how far behind one member's archive of a topic is, by that member's own claims.
type ArchiveStatus struct {
	Topic  string `json:"topic"`
	Member string `json:"member"`
	// Behind is the age of the oldest step that it lacks.
	Behind Duration `json:"behind"`
	// Holds is set if expired events stay on the brokers' disks for it.
	Holds bool `json:"holds_retention"`
}

// ProposalStatus names the voters that have not approved an open proposal. [Admin.Proposal] gives its contents.
type ProposalStatus struct {
	ID     string   `json:"id"`
	Awaits []string `json:"awaits"`
}

// ProblemKind is a stable name for scripts.
type ProblemKind string

// Those before ProblemLied are the cluster's, and the rest one broker's.
const (
	ProblemQuorum        ProblemKind = health.ProblemQuorum        // fewer than a quorum of brokers are sound and hear each other
	ProblemRecovery      ProblemKind = health.ProblemRecovery      // the cluster needs a recovery, or has not finished one
	ProblemClosed        ProblemKind = health.ProblemClosed        // a recovery may have lost votes, and members have yet to reopen the cluster
	ProblemLeader        ProblemKind = health.ProblemLeader        // no f+1 brokers name the same leader
	ProblemRetention     ProblemKind = health.ProblemRetention     // a group's uncommitted events, or a recovery, keep expired history on the disks
	ProblemArchive       ProblemKind = health.ProblemArchive       // an archive does that, or is over five minutes behind
	ProblemHeld          ProblemKind = health.ProblemHeld          // a topic's sends, or some members', wait for room on the disks
	ProblemLost          ProblemKind = health.ProblemLost          // a quorum lack the same events; only an admin is shown this
	ProblemRules         ProblemKind = health.ProblemRules         // the cluster or this program is due for an upgrade
	ProblemReadingKey    ProblemKind = health.ProblemReadingKey    // writes to a private topic wait for a reader's key
	ProblemLate          ProblemKind = health.ProblemLate          // a group has owned lanes that are past its stall age
	ProblemConfiguration ProblemKind = health.ProblemConfiguration // this client judged the brokers by an older configuration
	ProblemSeat          ProblemKind = health.ProblemSeat          // a seat is empty, which counts as a fault
	ProblemLied          ProblemKind = health.ProblemLied          // there is signed evidence against the broker
	ProblemDown          ProblemKind = health.ProblemDown          // it did not answer within 2 s
	ProblemUnready       ProblemKind = health.ProblemUnready       // it is starting, catching up or stopping
	ProblemHung          ProblemKind = health.ProblemHung          // its disk has left a call unfinished for 10 s
	ProblemUnheard       ProblemKind = health.ProblemUnheard       // it answers clients, but a quorum of brokers do not hear it
	ProblemNoStore       ProblemKind = health.ProblemNoStore       // each of its stores is full, hung or not connected
	ProblemBehind        ProblemKind = health.ProblemBehind        // its last executed block is over 5 s old
	ProblemDisk          ProblemKind = health.ProblemDisk          // its disk is nearly full or too full for given-up events, or it or its stores will fill within a day
	ProblemLink          ProblemKind = health.ProblemLink          // it does not hear some sound brokers, or lacks a link for their members' events
	ProblemStore         ProblemKind = health.ProblemStore         // one of its stores is not connected, or is slow, full, hung or not ready
	ProblemRelay         ProblemKind = health.ProblemRelay         // a relay of its member is missing or unwell; only commands and metrics look for this
	ProblemHistory       ProblemKind = health.ProblemHistory       // it has yet to fetch part of the kept history
	ProblemCertificate   ProblemKind = health.ProblemCertificate   // its certificate, or a store's, ends within 30 days
	// ProblemClock is one broker's, or the cluster's if most clocks or block time are wrong.
	ProblemClock ProblemKind = health.ProblemClock
)

// Problem is something that an operator should act on.
type Problem struct {
	Kind ProblemKind `json:"kind"`
	// Member is the broker's, or empty for a problem of the whole cluster.
	Member string `json:"member,omitempty"`
	Text   string `json:"text"`
}

// Status asks every broker about itself, and waits up to 2 s for a silent one. It needs no
// quorum. It fails with ErrDenied if the brokers refuse the client's certificate.
func (c *Client) Status(ctx context.Context) (Status, error) {
	report, err := c.conn.Health(ctx)
	if err != nil {
		return Status{}, err
	}
	return newStatus(report), nil
}

func newStatus(r *health.Report) Status {
	s := Status{Faulty: r.Faulty, Change: r.Change, Rules: r.Rules, Quorum: r.Quorum, Spare: r.Spare, HeldBy: r.HeldBy, Late: []LateGroup{}, Problems: []Problem{}, report: r}
	for _, g := range r.Late {
		s.Late = append(s.Late, LateGroup(g))
	}
	for _, a := range r.Archives {
		s.Archives = append(s.Archives, ArchiveStatus(a))
	}
	for _, p := range r.Proposals {
		s.Proposals = append(s.Proposals, ProposalStatus(p))
	}
	for _, p := range r.Problems {
		s.Problems = append(s.Problems, Problem{ProblemKind(p.Kind), p.Member, p.Text})
	}
	for _, b := range r.Brokers {
		if b.Member != "" {
			s.Brokers = append(s.Brokers, newBrokerStatus(r, b))
		}
	}
	if r.Attendee != nil {
		b := newBrokerStatus(r, *r.Attendee)
		b.State = BrokerState(r.Attendee.Standing)
		s.Brokers = append(s.Brokers, b)
	}
	slices.SortFunc(s.Brokers, func(a, b BrokerStatus) int { return a.ID - b.ID })
	if r.Leader != nil {
		s.Leader = &r.Brokers[*r.Leader].MemberID
	}
	return s
}

// ClockAhead is how far the brokers' middle clock is ahead of this machine's. With a
// quorum of answers it lies between two honest clocks; with fewer it is taken to be 0.
func (s Status) ClockAhead() time.Duration {
	var ahead []time.Duration
	for _, b := range s.Brokers {
		if b.State == Voting || b.State == Recovering {
			ahead = append(ahead, b.ClockAhead.Duration)
		}
	}
	return health.MiddleClock(ahead, s.Quorum)
}

// SafeToStop returns nil if the cluster can do without one broker and then still take
// spare more faults, and otherwise says why not. The Status must be from [Client.Status].
func (s Status) SafeToStop(broker, spare int) error {
	if s.report == nil {
		return errors.New("this Status is not from Client.Status")
	}
	if !slices.ContainsFunc(s.Brokers, func(b BrokerStatus) bool { return b.ID == broker }) {
		return fmt.Errorf("broker %d %w", broker, ErrNotFound)
	}
	return s.report.SafeToStop(s.report.SeatOf(broker), spare)
}
