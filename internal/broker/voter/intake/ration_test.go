package intake

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// lanes is also the number of members, which have one each.
const lanes = 4

// rationsBeside has a group that can handle 120 events a second.
func rationsBeside(short []wire.Seat) []float64 {
	return rationsOf(short, short, lanes, func(time.Duration) (float64, time.Duration) { return 120, 0 })
}

// rationsOf returns member 0's ration at each second of a load of 160 events a second. Workers all commit at once, every 1.25 s.
// So many of them have run out of events. At each time, at gives what they can handle in a second, and the length of the outages so far.
func rationsOf(short, awaited []wire.Seat, starved uint32, at func(time.Duration) (capacity float64, outages time.Duration)) (rations []float64) {
	const step, stepsPerCommit, offered = time.Second / 4, 5, 10.0 // for a lane, in a step
	log, r := statetest.New(identitytest.New(lanes, 0)), &rationer{cfg: &Config{}}
	commits := group.Commits{Group: "g", Topic: identitytest.TopicID, Interval: stepsPerCommit * step, Short: short}
	for number := range uint32(lanes) {
		commits.Served = append(commits.Served, group.ServedLane{Number: number, Member: wire.MemberID(number)})
		if number < starved {
			commits.Served[number].Awaited = awaited
		}
	}
	var allowed, handled float64
	var end, committed uint64
	for i := 1; i <= 160; i++ {
		if ration := r.Events() * step.Seconds() / lanes; ration > 0 {
			allowed += min(ration, offered)
		} else {
			allowed += offered
		}
		var events []lane.Fields
		for ; end < uint64(allowed); end++ {
			for number := range uint32(lanes) {
				events = append(events, statetest.Event(number, "x"))
			}
		}
		o := *log.Append(events...)
		o.Height, o.Steady, o.Figures = uint64(i), int64(i)*int64(step), nil
		capacity, outages := at(time.Duration(o.Steady))
		o.Time = o.Steady + int64(outages)
		if handled = min(handled+capacity*step.Seconds()/lanes, float64(end)); i%stepsPerCommit == 0 {
			committed = uint64(handled)
			for number := range uint32(lanes) {
				o.Records = append(o.Records, &wire.GroupRecord{Group: "g", Topic: uint32(identitytest.TopicID), Lane: number})
			}
		}
		if o.Steady%int64(time.Second) == 0 {
			commits.From = slices.Repeat([]uint64{committed}, lanes)
			o.Figures = &state.Figures{Time: o.Steady, Commits: []group.Commits{commits}}
		}
		if r.executed(&state.Executed{Outcome: &o}, false); o.Figures != nil {
			rations = append(rations, r.Events())
		}
	}
	return rations
}

func TestARationSettlesAtWhatIsHandledThoughCommitsComeInBursts(t *testing.T) {
	rations := rationsBeside([]wire.Seat{0})
	if settled := rations[20:]; slices.Min(settled) < 114 || slices.Max(settled) > 126 {
		t.Errorf("the rations were %.0f", rations)
	}
}

// Those that are short are also the last to execute a block, and the slowest to get word to a relay.
func TestAQuickBrokerStatesARationOnlyIfOverFOthersAreShort(t *testing.T) {
	if one, two := slices.Max(rationsBeside([]wire.Seat{1})), slices.Max(rationsBeside([]wire.Seat{1, 2})); one > 0 || two == 0 {
		t.Errorf("its ration was %.0f beside one, and %.0f beside two", one, two)
	}
}

func TestDeliveryThatIsSlowToResumeAfterAnOutageBringsNoRationAbout(t *testing.T) {
	const stop, resume = 20 * time.Second, 23 * time.Second
	for _, outage := range []time.Duration{0, 5 * time.Second} {
		rations := rationsOf([]wire.Seat{0}, []wire.Seat{0}, lanes, func(now time.Duration) (float64, time.Duration) {
			switch {
			case now < stop:
				return 200, 0
			case now < resume:
				return 0, outage
			}
			return 200, outage
		})
		if rationed := slices.Max(rations) > 0; rationed == (outage > 0) {
			t.Errorf("after an outage of %v, the rations were %.0f", outage, rations)
		}
	}
}

func TestDebtsOfWhatSlowWorkersReadAheadBringNoRationAbout(t *testing.T) {
	slow := func(time.Duration) (float64, time.Duration) { return 30, 0 }
	all := []wire.Seat{0, 1, 2, 3}
	for name, c := range map[string]struct {
		awaited  []wire.Seat
		starved  uint32
		rationed bool
	}{
		"one member has run out of events": {all, 1, false},
		"two have":                         {all, 2, true},
		"a liar says that all have":        {[]wire.Seat{3}, lanes, false},
	} {
		if most := slices.Max(rationsOf(all, c.awaited, c.starved, slow)); most > 0 != c.rationed {
			t.Errorf("%s: the ration was %.0f", name, most)
		}
	}
}
