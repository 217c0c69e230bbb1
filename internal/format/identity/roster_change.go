package identity

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A vote only makes a change of voters or of f pending. The brokers then take it a step further, each time that a quorum
// of the roster to come have all history: it takes force, and then any seat that it closed has drained. An expulsion waits for nothing.

// ErrLeft refuses all certificates of a member that was removed or expelled.
var ErrLeft = errors.New("has left the cluster")

// Admit makes a newcomer the candidate for an empty seat, or a new one. It reads every open topic, and is added to
// each other list of those topics and their groups that has every voter. A participant joins the same lists, and is a member at once.
func Admit(config *wire.Cluster, newcomer *wire.Member) error {
	return editRoster(config, func(r *Roster, w *wire.Roster) error {
		id := uint32(len(config.Members))
		join := func(list *[]uint32) {
			if !slices.ContainsFunc(r.held, func(seat wire.Seat) bool { return !slices.Contains(*list, uint32(r.members[seat])) }) {
				*list = append(*list, id)
			}
		}
		var open lane.Topics
		for _, t := range config.Topics {
			if t.Private || IsParticipant(newcomer) && LeavesOut(config, t) {
				continue
			}
			join(&t.Readers)
			join(&t.Writers)
			open = append(open, wire.TopicID(t.Id))
		}
		for _, g := range config.Groups {
			if !slices.ContainsFunc(lane.TopicsOf(g), func(topic wire.TopicID) bool { return !open.Has(topic) }) {
				join(&g.Members)
			}
		}
		if config.Members = append(config.Members, newcomer); IsParticipant(newcomer) {
			return nil
		}
		return r.begin(w, &wire.RosterChange{Closes: r.emptySeat(), Faulty: w.Faulty}, &id)
	})
}

// Swap is Admit for a candidate that takes a voter's place.
func Swap(config *wire.Cluster, newcomer *wire.Member, leaver wire.MemberID) error {
	if IsParticipant(newcomer) {
		return fmt.Errorf("%s has no broker, so it cannot take a voter's place", newcomer.Name)
	} else if err := Admit(config, newcomer); err != nil {
		return err
	}
	return editRoster(config, func(r *Roster, w *wire.Roster) (err error) {
		w.Pending.Closes, err = r.seatToClose(config, leaver)
		return err
	})
}

// Remove has a voter's seat closed, or the one that an expelled member left empty. A candidate or participant leaves at once.
func Remove(config *wire.Cluster, m wire.MemberID) error {
	return editRoster(config, func(r *Roster, w *wire.Roster) error {
		if _, candidate := r.Candidate(); candidate == m || IsParticipant(config.Members[m]) {
			r.expel(config, w, m)
			return nil
		}
		seat, err := r.seatToClose(config, m)
		return cmp.Or(r.begin(w, &wire.RosterChange{Closes: seat, Faulty: w.Faulty}, nil), err)
	})
}

// SetFaulty has f changed, together with any other change that the configuration makes to the roster in force.
func SetFaulty(config *wire.Cluster, inForce *Roster, f int) error {
	return editRoster(config, func(r *Roster, w *wire.Roster) error {
		if err := within("f", f, 1, MostFaulty(MaxVoters)); err != nil {
			return err
		}
		if w.Pending == nil || inForce.terms.Pending != nil {
			return r.begin(w, &wire.RosterChange{Faulty: uint32(f)}, nil)
		}
		w.Pending.Faulty = uint32(f)
		return nil
	})
}

// Expel has a member leave at once. Its seat stays empty, so n, f and the quorum are as they were.
func Expel(config *wire.Cluster, m wire.MemberID) error {
	return editRoster(config, func(r *Roster, w *wire.Roster) error {
		if _, runs := r.PlaceOf(m); config.Members[m].Left && !runs {
			return fmt.Errorf("member %s %w", config.Members[m].Name, ErrLeft)
		}
		r.expel(config, w, m)
		return nil
	})
}

// Cancel gives up the pending change, and with it any candidate.
func Cancel(config *wire.Cluster) error {
	return editRoster(config, func(r *Roster, w *wire.Roster) error {
		if _, candidate := r.Candidate(); candidate != wire.NoMember {
			r.expel(config, w, candidate)
		} else if w.Pending == nil {
			return errors.New("no change of voters or of f is pending")
		}
		w.Number, w.Pending = r.Number()+1, nil
		return nil
	})
}

func editRoster(config *wire.Cluster, edit func(*Roster, *wire.Roster) error) error {
	if rules := RulesOf(config); rules < FifthRules {
		return fmt.Errorf("version %d of the rules cannot change members or f: run tallylog cluster upgrade first", rules)
	}
	r, err := readRoster(config)
	if err != nil {
		return err
	}
	w := proto.CloneOf(r.terms)
	err = edit(r, w)
	config.Roster = wire.Encode(w)
	return err
}

func (r *Roster) emptySeat() *uint32 {
	if i := slices.IndexFunc(r.terms.Seats, func(s *wire.RosterSeat) bool { return s.Member == nil && !s.Closed }); i >= 0 {
		return new(uint32(i))
	}
	return nil
}

func (r *Roster) seatToClose(config *wire.Cluster, m wire.MemberID) (*uint32, error) {
	if seat, votes := r.SeatOf(m); votes {
		return new(uint32(seat)), nil
	} else if empty := r.emptySeat(); empty != nil && config.Members[m].Left && !IsParticipant(config.Members[m]) {
		return empty, nil
	}
	return nil, fmt.Errorf("member %s has no seat", config.Members[m].Name)
}

// begin gives a candidate the seat that it will keep, so that its broker need not start again.
func (r *Roster) begin(w *wire.Roster, change *wire.RosterChange, candidate *uint32) error {
	switch {
	case w.Draining:
		return errors.New("the last change of voters is still draining: the next must wait until a quorum of the new voters have all history")
	case w.Pending != nil:
		return errors.New("another change of voters or of f is pending, and there is one at a time: wait for it, or run tallylog member cancel")
	case candidate == nil && change.Closes == nil && change.Faulty == w.Faulty:
		return errors.New("this would change no voter, nor f")
	}
	if w.Number, w.Pending = w.Number+1, change; candidate != nil {
		seat := slices.IndexFunc(w.Seats, (*wire.RosterSeat).GetClosed)
		if seat < 0 {
			seat, w.Seats = len(w.Seats), append(w.Seats, &wire.RosterSeat{Closed: true})
		}
		w.Seats[seat].Member = candidate
	}
	return nil
}

func (r *Roster) expel(config *wire.Cluster, w *wire.Roster, m wire.MemberID) {
	if _, candidate := r.Candidate(); candidate == m {
		w.Pending = nil
	}
	if seat, runs := r.PlaceOf(m); runs {
		w.Seats[seat].Member = nil
	}
	if config.Members[m].Left = true; !IsParticipant(config.Members[m]) {
		w.Number++
	}
	unlistLeavers(config)
}

func unlistLeavers(config *wire.Cluster) {
	gone := func(m uint32) bool { return int(m) >= len(config.Members) || config.Members[m].Left }
	for _, t := range config.Topics {
		t.Readers, t.Writers = slices.DeleteFunc(t.Readers, gone), slices.DeleteFunc(t.Writers, gone)
		t.Archives = ListArchives(slices.DeleteFunc(ArchivesOf(t), gone))
	}
	for _, g := range config.Groups {
		g.Members = slices.DeleteFunc(g.Members, gone)
	}
}

// Voted returns a copy of the configuration without what each member decides alone.
func (c *Cluster) Voted() *wire.Cluster {
	config := proto.CloneOf(c.Config)
	config.OwnGroups = nil
	for _, m := range config.Members {
		m.Revoked, m.TopicKeys = nil, nil
	}
	return config
}

// Unchanged returns the configuration of a proposal that changes nothing.
func (c *Cluster) Unchanged() *wire.Cluster {
	next := c.Voted()
	next.Version++
	return next
}

// Stepped returns the configuration after the next step of the change under way.
func (c *Cluster) Stepped() *wire.Cluster {
	config, w := c.Unchanged(), proto.CloneOf(c.roster.terms)
	if seat, candidate := c.roster.Candidate(); candidate != wire.NoMember {
		w.Seats[seat].Closed = false
	} else if seat, leaver := c.roster.Attendee(); leaver != wire.NoMember {
		w.Seats[seat].Member = nil
	}
	change := w.Pending
	w.Number, w.Pending, w.Faulty = w.Number+1, nil, cmp.Or(change.GetFaulty(), w.Faulty)
	if w.Draining = change != nil && change.Closes != nil; w.Draining {
		closed := w.Seats[*change.Closes]
		if closed.Closed = true; closed.Member != nil {
			config.Members[*closed.Member].Left = true
			unlistLeavers(config)
		}
	}
	config.Roster = wire.Encode(w)
	return config
}

// CheckVote refuses a configuration unless it keeps c's members and roster, or makes one change that a vote may make.
func (c *Cluster) CheckVote(next *Cluster) error {
	if SameRoster(c, next) {
		return nil
	}
	config := c.Unchanged()
	config.Rules, config.Roster = next.Config.Rules, c.roster.encoded // a chain need not show the upgrade that wrote those down
	// Nor need it show each participant's admission.
	admitted := next.Config.Members[min(c.Members(), next.Members()):]
	var err error
	switch pending := next.roster.terms.Pending; {
	case c.Expelled(next) != wire.NoMember:
		err = Expel(config, c.Expelled(next))
	case pending == nil && c.roster.terms.Pending == nil:
	case pending == nil:
		err = Cancel(config)
	default:
		var candidate *uint32
		if i := slices.IndexFunc(admitted, func(m *wire.Member) bool { return !IsParticipant(m) }); i >= 0 && !admitted[i].Left {
			config.Members, candidate = append(config.Members, admitted[:i+1]...), new(uint32(c.Members())+uint32(i))
		}
		err = editRoster(config, func(r *Roster, w *wire.Roster) error { return r.begin(w, pending, candidate) })
	}
	if err == nil && (!bytes.Equal(config.Roster, next.roster.encoded) || !sameLeavers(config, next.Config)) {
		return errors.New("a proposal may admit, swap, remove or expel one member, and may change the roster in no other way")
	}
	return err
}

// CheckLeaver refuses a next configuration in which a topic comes to list the archive of a voter that is about to leave.
// A step would take that off the list, with no vote, and retention would then remove what it lacks.
func (c *Cluster) CheckLeaver(next *Cluster) error {
	doomed := func(in *Cluster, topic, m uint32) bool {
		seat, votes := in.SeatOf(wire.MemberID(m))
		return votes && in.roster.Leaving(seat) && slices.Contains(ArchivesOf(in.Topic(wire.TopicID(topic))), m)
	}
	for _, t := range next.Config.Topics {
		for _, m := range ArchivesOf(t) {
			if doomed(next, t.Id, m) && !doomed(c, t.Id, m) {
				return fmt.Errorf("%s cannot leave while topic %s lists its archive: first vote for others, with tallylog topic update %[2]s --archives", next.Config.Members[m].Name, t.Name)
			}
		}
	}
	return nil
}

// Expelled returns the first member with a broker that a vote for next would put out, or wire.NoMember.
func (c *Cluster) Expelled(next *Cluster) wire.MemberID {
	for m := range c.Members() {
		if !c.Participant(m) && !c.Gone(m) && next.Gone(m) {
			return m
		}
	}
	return wire.NoMember
}

// Gone reports whether a member has left, and is not draining.
func (c *Cluster) Gone(m wire.MemberID) bool {
	_, runs := c.roster.PlaceOf(m)
	return c.Member(m).GetLeft() && !runs
}

// SameRoster reports whether two configurations have one roster, and as many members with a broker, of whom the same have left.
func SameRoster(a, b *Cluster) bool {
	return a == b || a.roster.hash == b.roster.hash && sameLeavers(a.Config, b.Config)
}

func sameLeavers(a, b *wire.Cluster) bool {
	left := func(config *wire.Cluster) map[int]bool {
		left := map[int]bool{}
		for id, m := range config.GetMembers() {
			if !IsParticipant(m) {
				left[id] = m.GetLeft()
			}
		}
		return left
	}
	return maps.Equal(left(a), left(b))
}
