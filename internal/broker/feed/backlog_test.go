package feed

import (
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestOnlyAGroupThatIsLateBesideARivalEarnsByTheDelayOfNewEvents(t *testing.T) {
	for _, c := range []struct {
		group                        string
		rivalled, otherLate, pressed bool
		yields                       bool
		gain                         float64
	}{
		{"a", true, true, true, true, leastGain}, {"a", true, true, false, true, fullGain}, {"a", true, false, true, false, fullGain},
		{"a", false, true, true, false, fullGain}, {"bank-0/a", false, true, true, true, leastGain},
	} {
		r := newRig(t, Config{Delay: func() time.Duration { return 20 * ms }})
		f := &Feed{cfg: r.feed.cfg, lateGain: 1, pace: r.feed.pace}
		if f.leeway.Pressed = c.pressed; c.rivalled {
			f.rivalled = []string{c.group}
		}
		owner := func(member wire.MemberID) *subscription {
			s := &subscription{lane: lane.ID{Topic: 1}, allowance: allowance{from: 1}}
			s.consumer = &consumer{feed: f, member: member, hello: &wire.FeedHello{Group: c.group}, owned: []*wire.Grant{{}}, subscriptions: map[wire.Strand]*subscription{0: s}}
			f.consumers = append(f.consumers, s.consumer)
			return s
		}
		late, other := owner(0), owner(1)
		for range 30 {
			r.append(10, make([]uint32, 10)...)
			r.RunFor(statusPeriod)
			if f.block = r.feed.block; !c.otherLate {
				other.next = f.block.Lanes.End(other.lane)
			}
			f.surveyBacklogs()
		}
		if late.gain() != c.gain || late.consumer.yields != c.yields {
			t.Errorf("%+v: it earns %v times what is appended", c, late.gain())
		}
	}
}

// Nothing is appended meanwhile, so nothing is earned.
func TestAVotedGroupsBacklogGoesAsFastAsItCanBeHadUnlessItHasARival(t *testing.T) {
	const events, size = 40, 1_000_000
	for name, c := range map[string]struct {
		prepare func(*backlogRig)
		quick   bool
	}{
		"it is alone":                   {func(*backlogRig) {}, true},
		"another is on time":            {func(r *backlogRig) { r.rivalled = []string{identitytest.Group} }, false},
		"its member has wasted as much": {func(r *backlogRig) { r.feed.accountOf(1).spend(events * size) }, false},
		"an own group claims to be on time": {func(r *backlogRig) {
			r.ownWorker(lane.Topics{identitytest.TopicID}).send(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 1, Epoch: 1, From: math.MaxInt32}}})
		}, true},
	} {
		r := &backlogRig{rig: newRig(t, Config{CacheBytes: 1, Delayed: func() bool { return true }})}
		for range events {
			r.append(size, 0)
		}
		r.owner, r.fullReads = r.worker(), true
		r.RunFor(2 * time.Second)
		c.prepare(r)
		r.survey(0)
		r.owner.subscribe(plenty, 0)
		if r.RunFor(time.Second / 2); c.quick && r.owner.lastPart().GetEnd() != events || !c.quick && r.owner.bytes > minPaid {
			t.Errorf("%s: in half a second it was sent %d bytes", name, r.owner.bytes)
		}
	}
}

func TestAnOwnerWithNoRivalCannotHaveEventsReadOrSentWithoutBound(t *testing.T) {
	const events, size, lasts = 4, 900_000, 4 * time.Second
	for name, ask := range map[string]func(r *backlogRig, id uint64){
		"it asks for them again": func(r *backlogRig, id uint64) {
			r.owner.askAnew(id, 0)
			r.RunFor(40 * ms)
		},
		"it hangs up on each read": func(r *backlogRig, id uint64) {
			r.owner.askAnew(id, 0)
			r.RunFor(4 * ms)
			transport.Send(r.owner.conn, &wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{}}})
			r.RunFor(10 * ms)
		},
	} {
		r := newBacklogRig(t, events, size)
		r.survey(0)
		r.feed.spool.Clear() // so that every ask takes a read
		r.reads, r.readTime = 0, 8*ms
		for began, id := r.Now(), uint64(1); r.Now().Sub(began) < lasts; id++ {
			ask(r, id)
		}
		if read := r.reads * size; read == 0 || read > 2*minPaid*int(lasts.Seconds()) {
			t.Errorf("%s: %d bytes were read", name, read)
		}
	}
}

func TestRatesGoByTheTimeBetweenSurveysThoughOneComesLate(t *testing.T) {
	const perSecond = 1 << 20
	p, now := pace{}, time.Unix(0, 0)
	p.beginSurvey(now)
	for range 20 {
		now, p.appended.bytes = now.Add(time.Second), perSecond
		p.beginSurvey(now)
		p.measure(nil, now)
	}
	if rate := p.appended.rate.Mean; math.Abs(rate-perSecond) > 10 {
		t.Errorf("%d bytes in each second count as %.0f", perSecond, rate)
	}
}
