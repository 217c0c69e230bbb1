// Package sweep fills a member's spools. It finds the events that are late, that a group has yet to commit
// and that no spool has, and has them read in the order of their bundles and dealt out by lane.
//
// It is the same after a restart, a jump or a spool's loss as for a group that has stopped, since it
// remembers nothing but what the spools last said. While groups keep up, no event is late and it moves none.
// It also says which lanes are so late that their new events are to be gathered for the spools.
package sweep

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/pass"
	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
	"github.com/tallyway/tallylog/internal/storage/spool"
)

const (
	// An event is late once so many surveys have followed the first that it came before. Workers commit more often than that.
	lateAfter = 2
	// What is under way to a keeper takes at most one part in windowParts of its memory, and is about windowSteps steps.
	windowParts, windowSteps, maxWindow = 2, 8, 32 << 20
	// settleFor lets a member's homes connect and take their first blocks before they are surveyed.
	settleFor = 10 * time.Millisecond
	// Yielding events go at paceGain times what their owners take, and at least leastRate bytes a second, in steps for about pacedStep.
	paceGain, leastRate, pacedStep = 2, 4 << 20, 20 * time.Millisecond
	// What was sent counts as held for between one and two of these, by when a survey shows whether it is.
	// So events that cannot be read hold up no others.
	retryAfter = 4 * time.Second
	// Only a survey tells how far owners have got. So a sweep that has its lead rests for less while they use that up, as with small spools.
	// The least rest leaves the loops nearly idle, however many lanes are late.
	longestRest, leastRest, restPerLane = time.Second, 5 * time.Millisecond, 20 * time.Microsecond
	// meanOver is about how many stretches the mean size of a topic's events goes by.
	meanOver = 16
)

// Config is what a Sweep needs.
type Config struct {
	Loop    loop.Loop
	Network transport.Network
	Trust   *identity.Trust
	Self    wire.MemberID
	History *datadir.History
	// Own is the voter's feed. Homes are keepers too, while they are connected.
	Own spoollink.Keeper
	// Keep is told, after each survey, the lanes whose new events are to be gathered though no owner wants them. They are in order.
	Keep func([]lane.ID)
}

// Sweep is one voter's. Its exported methods are safe from any loop.
type Sweep struct {
	cfg     Config
	serving bool
	keepers []*keeper
	stamp   spoollink.Stamp
	views   []*state.LaneView // of the latest surveys, oldest first
	commits []group.Commits   // as of the last of those
	again   *loop.Alarm       // for a survey that does not wait for the next
	surveys uint64
	known   *survey // the latest that all have answered
	// outdated is the number of the last survey that may have been answered before a spool's loss.
	outdated uint64

	sent, sentBefore lane.Table[lane.Ranges]
	sentSince        time.Time
	eventBytes       map[wire.TopicID]float64 // the mean in a spool, for each topic that has been swept

	passage *passage
	turn    uint64
	rate    float64       // of yielding events, in bytes a second
	paced   *loop.Alarm   // is set until a passage that is not urgent may go on
	busy    bool          // with the disk
	resting bool          // until the next survey
	rest    time.Duration // how soon that comes, if it has its lead
}

type keeper struct {
	spoollink.Keeper
	flying, window int // bytes
}

// New answers homes. It does nothing until StartServing.
func New(cfg Config) *Sweep {
	s := &Sweep{cfg: cfg, eventBytes: map[wire.TopicID]float64{}}
	s.rate, s.rest, s.paced = leastRate, longestRest, loop.NewAlarm(cfg.Loop, s.advance)
	s.again = loop.NewAlarm(cfg.Loop, s.survey)
	s.forgetSent()
	s.add(cfg.Own)
	cfg.Network.Serve(cfg.Loop, spoollink.Channel, pass.Siblings(cfg.Trust, cfg.Self, s.accept))
	return s
}

func (s *Sweep) add(one spoollink.Keeper) *keeper {
	k := &keeper{Keeper: one}
	s.keepers = append(s.keepers, k)
	k.OnLoss(func() { s.cfg.Loop.Post(s.startOver) })
	k.OnWait(func() { s.cfg.Loop.Post(func() { s.again.Within(s.leastRest()) }) })
	return k
}

// startOver follows a spool's loss, or a keeper's. A passage that went on without the lost lanes would leave its bundles to be read again for them.
func (s *Sweep) startOver() {
	s.outdated = s.surveys
	s.forgetSent()
	s.again.Within(settleFor)
}

// StartServing says that the voter has recovered.
func (s *Sweep) StartServing() {
	s.cfg.Loop.Post(func() {
		s.serving = true
		s.again.Within(settleFor)
	})
}

// Executed takes the next executed block, once History has it.
func (s *Sweep) Executed(e *state.Executed) {
	if e.Figures == nil {
		return
	}
	s.cfg.Loop.Post(func() {
		if stamp := spoollink.StampOf(e.Cluster.Era(), e.Recoveries); stamp != s.stamp {
			s.stamp, s.views, s.known, s.passage = stamp, nil, nil, nil
			s.forgetSent()
		}
		if s.views = append(s.views, e.Lanes); len(s.views) > lateAfter+1 {
			s.views = slices.Delete(s.views, 0, 1)
		}
		s.commits = e.Figures.Commits
		s.survey()
	})
}

func (s *Sweep) survey() {
	if s.serving && len(s.views) > 0 {
		s.ask(newSurvey(s.stamp, s.commits, s.views[len(s.views)-1], s.views[0]))
	}
}

func (s *Sweep) forgetSent() {
	s.sent, s.sentBefore, s.sentSince = lane.Table[lane.Ranges]{}, lane.Table[lane.Ranges]{}, s.cfg.Loop.Now()
}

// ask goes by a survey only once every keeper has answered, or it would fetch again what a slow one has.
func (s *Sweep) ask(v *survey) {
	s.surveys++
	keepers, answers, left := slices.Clone(s.keepers), make([]spoollink.Holdings, len(s.keepers)), len(s.keepers)
	v.number, v.at = s.surveys, s.cfg.Loop.Now()
	for i, k := range keepers {
		k.Survey(&v.Survey, func(h spoollink.Holdings) {
			s.cfg.Loop.Post(func() {
				if answers[i], left = h, left-1; left == 0 && v.Stamp == s.stamp && (s.known == nil || s.known.number < v.number) {
					v.take(keepers, answers)
					s.adopt(v)
				}
			})
		})
	}
}

func (s *Sweep) adopt(v *survey) {
	if now := s.cfg.Loop.Now(); now.Sub(s.sentSince) >= retryAfter {
		s.sent, s.sentBefore, s.sentSince = lane.Table[lane.Ranges]{}, s.sent, now
	}
	for _, id := range v.Late {
		for _, r := range slices.Concat(s.sentBefore.Get(id), s.sent.Get(id)) {
			if r.From = max(r.From, v.shed.Get(id)); !r.Empty() {
				v.hold(id, r)
			}
		}
	}
	if s.known != nil {
		// The rate is a mean over about a second, however often surveys come.
		passed := v.at.Sub(s.known.at).Seconds()
		s.rate = max(s.rate*max(1-passed, 0)+paceGain*v.taken(s.known, s.eventBytes)/max(passed, 1), leastRate)
	}
	if s.resting && v.starves() {
		s.rest = max(s.rest/4, s.leastRest())
	} else if s.resting {
		s.rest = min(s.rest*5/4, longestRest)
	}
	if s.known, s.resting = v, false; s.passage != nil && s.passage.rank != urgent && len(v.holes(urgent, s.eventBytes)) > 0 {
		s.passage = nil
	}
	if spool.Spare(v.room, v.capacity) {
		s.cfg.Keep(v.kept)
	} else {
		s.cfg.Keep(nil)
	}
	s.advance()
}

func (s *Sweep) leastRest() time.Duration {
	if s.known == nil {
		return settleFor
	}
	return leastRest + time.Duration(len(s.known.Late))*restPerLane
}

func (s *Sweep) noteSent(id lane.ID, r lane.Range) {
	s.sent.Set(id, s.sent.Get(id).With(r))
	s.known.hold(id, r)
}

// advance has the disk find the next passage, or the next step of this one.
func (s *Sweep) advance() {
	v := s.known
	if s.passage != nil && s.passage.survey <= s.outdated {
		s.passage = nil
	}
	switch {
	case v == nil || v.number <= s.outdated || len(v.keepers) == 0 || s.busy || s.resting:
	case slices.ContainsFunc(v.keepers, func(k *keeper) bool { return k.flying > k.window }):
	case s.passage == nil:
		s.plan(urgent)
	case s.passage.rank == urgent || !s.paced.IsSet():
		s.step(s.passage)
	}
}

// plan opens a passage of the first rank from one on that has any, or else rests.
func (s *Sweep) plan(r rank) {
	v := s.known
	var holes []hole
	for ; len(holes) == 0; r++ {
		if r == ranks {
			if s.resting = true; s.rest < longestRest {
				s.again.Within(s.rest)
			}
			return
		}
		holes = v.holes(r, s.eventBytes)
	}
	r--
	var p *passage
	var unreadable []hole
	lead, turn := v.lead(), s.turn
	if s.turn++; r == yielding {
		lead = min(lead, s.rate/float64(len(holes))) // a second's worth, which memory can hold until it is sent
	}
	s.onDisk(func() { p, unreadable = open(s.cfg.History, holes, lead, turn) }, func() {
		if s.pass(unreadable); p != nil {
			p.survey, p.rank, p.budget, s.passage = v.number, r, v.capacity/leadParts, p
		} else {
			s.plan(r + 1)
		}
	})
}

func (s *Sweep) step(p *passage) {
	var bytes, widest int64
	for _, k := range s.known.keepers {
		bytes, widest = bytes+int64(k.window/windowSteps), max(widest, int64(k.window))
	}
	bytes = min(bytes, widest, p.budget) // all of it may be for one keeper, in one frame
	if p.rank != urgent {
		bytes = min(bytes, int64(s.rate*pacedStep.Seconds()))
	}
	var stretches []payloads.Stretch
	var err error
	s.onDisk(func() { stretches, err = p.Next(int(max(bytes, 1))) }, func() {
		if p.survey <= s.outdated { // or what it deals to a keeper that has gone would count as held
			return
		} else if err != nil || len(stretches) == 0 {
			s.pass(p.ranges)
			return
		}
		dealt := s.deal(stretches)
		if p.budget -= int64(dealt); p.budget <= 0 {
			s.passage = nil
		}
		if p.rank != urgent {
			s.paced.Within(time.Duration(float64(dealt) / s.rate * float64(time.Second)))
		}
	})
}

// onDisk drops the result if the history has changed meanwhile.
func (s *Sweep) onDisk(work, done func()) {
	stamp := s.stamp
	s.busy = true
	s.cfg.Loop.Go(work, func() {
		if s.busy = false; stamp == s.stamp && s.known != nil {
			done()
		}
		s.advance()
	})
}

// pass ends the passage, and leaves whatever is still lacking of some ranges for a later try.
func (s *Sweep) pass(ranges []hole) {
	s.passage = nil
	for _, h := range ranges {
		s.noteSent(h.lane, h.Range)
	}
}

// deal sends each keeper its part of a step, and returns the bytes that they will take.
func (s *Sweep) deal(stretches []payloads.Stretch) (total int) {
	v := s.known
	if len(v.keepers) == 0 {
		return 0
	}
	steps, bytes := make([]spoollink.Step, len(v.keepers)), make([]int, len(v.keepers))
	for _, one := range stretches {
		i, size := v.keeperOf(one.Lane), spooledSize(one.Rows)
		steps[i].Stretches, bytes[i], total = append(steps[i].Stretches, one), bytes[i]+size, total+size
		s.noteSent(one.Lane, one.Range())
		mean := s.eventBytes[one.Lane.Topic]
		s.eventBytes[one.Lane.Topic] = mean + (float64(size)/float64(len(one.Rows))-mean)/meanOver
	}
	v.room -= int64(total)
	for i, k := range v.keepers {
		if bytes[i] == 0 {
			continue
		}
		steps[i].Stamp, k.flying = v.Stamp, k.flying+bytes[i]
		k.Refill(&steps[i], func(kept bool) {
			s.cfg.Loop.Post(func() {
				k.flying, s.resting = k.flying-bytes[i], s.resting || !kept
				s.advance()
			})
		})
	}
	return total
}
