package order

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// unnamed stands in the roll for a log that was met without a name, and equals no name.
var unnamed = []byte{0}

// enrolment keeps a broker that is set up again from trusting its empty log. Each new log draws a name, and each
// broker enrols only the first log of a peer that it meets. A log needs n-f others, or one fewer if it is the sole one made
// where its keys were. So any two logs of one broker need f+1 of the same peers, and an honest one refuses the second.
type enrolment struct {
	pending, sole bool
	// roll has the name of each broker's first log, or nil for one not met. It is empty if this broker cannot know.
	roll           [][]byte
	unsaved, saves bool // the roll has changed since a write began, and a write is under way
}

// Unenrolled is how far a new log is from being trusted.
type Unenrolled struct {
	Has, Needs int
}

// String gives the cause and the remedy.
func (u *Unenrolled) String() string {
	return fmt.Sprintf("its new vote log is enrolled by %d of the %d peers that it needs: start those that are down", u.Has, u.Needs)
}

// unenrolled is nil unless the log is new, and those that vote are too few to order a rejoin instead.
func (o *Order) unenrolled() *Unenrolled {
	if !o.rejoin.enrolment.pending || o.voting || o.quorumSaysItVotes() {
		return nil
	}
	return &Unenrolled{Has: quorum.Count(o.voters, func(p *peer) bool { return p.enrolled }), Needs: o.enrolmentsNeeded()}
}

// loadEnrolment gives a log that has no block its name, which is on disk before any peer hears it. It blocks.
func (o *Order) loadEnrolment(before *past, name []byte) (enrolment, error) {
	votes := o.cfg.Votes
	stored, err := votes.Enrolment()
	if err != nil || votes.MustRejoin() {
		return enrolment{}, err
	}
	roll := new(wire.OrderRoll)
	if stored.Roll != nil || before.reached > 1 {
		err = wire.Decode(stored.Roll, roll)
	} else {
		stored.Pending, roll.Logs = true, make([][]byte, o.cfg.Trust.Cluster().Seats())
		roll.Logs[o.self] = name
		err = votes.BeginEnrolment(wire.Encode(roll))
	}
	return enrolment{pending: stored.Pending, sole: stored.Sole, roll: roll.GetLogs()}, err
}

func (o *Order) beginEnrolment() {
	switch e := &o.rejoin.enrolment; {
	case !e.pending:
	case len(e.roll) == 0:
		o.distrustLog("it was never enrolled, and has lost its name")
	default:
		o.cfg.Log.Info("the vote log is new, so this broker votes only once enough others are up to say that it had no earlier one", "needed", o.enrolmentsNeeded())
	}
}

func (o *Order) enrolmentsNeeded() int {
	if o.rejoin.enrolment.sole {
		return o.state.Cluster().Quorum() - 1
	}
	return o.state.Cluster().Quorum()
}

// logToEnrol returns the name of this broker's log, or nil if it asks for no enrolment.
func (o *Order) logToEnrol() []byte {
	if e := &o.rejoin.enrolment; e.pending {
		return e.roll[o.self]
	}
	return nil
}

// meetLog follows a peer's hello, which has a name if the peer asks to be enrolled.
func (o *Order) meetLog(p *peer, name []byte) {
	if len(name) != identity.NonceSize {
		name = nil
	}
	if e := &o.rejoin.enrolment; int(p.id) < len(e.roll) && len(e.roll[p.id]) == 0 {
		if e.roll[p.id], e.unsaved = name, true; name == nil || o.mayHaveRejoined(p.id) {
			e.roll[p.id] = unnamed
		}
	}
	p.link.enrolling = name
	o.answerEnrolments()
}

// mayHaveRejoined is true in f+1 honest brokers once a log of that broker has come to vote by a rejoin, without enrolment.
func (o *Order) mayHaveRejoined(id wire.Seat) bool {
	return o.state.HasRejoined(id) || slices.ContainsFunc(o.core.Locks(), func(lock *agree.Message) bool {
		return slices.ContainsFunc(controlBlock(lock.Block).Requests, func(r *identity.Request) bool {
			return r.Peer.Member == o.state.Cluster().MemberAt(id) && r.Body.GetRejoin() != nil
		})
	})
}

// answerEnrolments answers those who have asked, once the roll is on disk.
func (o *Order) answerEnrolments() {
	e := &o.rejoin.enrolment
	if e.unsaved || e.saves {
		o.saveRoll()
		return
	}
	for _, p := range o.peers {
		if l := p.link; l != nil && l.enrolling != nil {
			answer := &wire.OrderEnrolment{Granted: int(p.id) < len(e.roll) && bytes.Equal(e.roll[p.id], l.enrolling)}
			l.enrolling = nil
			o.send(p.id, &wire.OrderFrame{Content: &wire.OrderFrame_Enrolment{Enrolment: answer}})
		}
	}
}

func (o *Order) saveRoll() {
	e := &o.rejoin.enrolment
	if e.saves {
		return
	}
	e.unsaved, e.saves = false, true
	encoded := wire.Encode(&wire.OrderRoll{Logs: e.roll})
	var err error
	o.cfg.Loop.Go(func() { err = o.cfg.Votes.SetRoll(encoded) }, func() {
		ended := func() {
			e.saves = false
			o.answerEnrolments()
		}
		switch {
		case disk.IsFull(err):
			e.unsaved = true
			o.cfg.Loop.After(fullRetry, ended)
		case err != nil:
			o.cfg.Fatal(fmt.Errorf("writing the roll of the brokers' first logs: %w", err))
		default:
			ended()
		}
	})
}

func (o *Order) takeEnrolment(from *peer, granted bool) {
	if !o.rejoin.enrolment.pending {
		return
	}
	from.enrolled, from.refused = granted, !granted
	if quorum.Count(o.voters, func(p *peer) bool { return p.enrolled }) >= o.enrolmentsNeeded() {
		o.endEnrolment()
	} else if quorum.Count(o.voters, func(p *peer) bool { return p.refused }) >= o.state.Cluster().Witnesses() {
		o.distrustLog("it is new, and too many brokers have met an earlier one or cannot tell")
	}
}

// endEnrolment holds up no vote: a broker that crashes before it is on disk only asks again.
func (o *Order) endEnrolment() {
	if !o.rejoin.enrolment.pending {
		return
	}
	o.rejoin.enrolment.pending = false
	var err error
	o.cfg.Loop.Go(func() { err = o.cfg.Votes.EndEnrolment() }, func() {
		if err != nil {
			o.cfg.Fatal(fmt.Errorf("noting that the vote log is enrolled: %w", err))
		}
	})
}

// dropEnrolment follows distrust of the log. Only a rejoin can let it vote now, and its roll may be as old as its votes.
func (o *Order) dropEnrolment() {
	e := &o.rejoin.enrolment
	e.pending, e.roll, e.unsaved = false, nil, false
}
