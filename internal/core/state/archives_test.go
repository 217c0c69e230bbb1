package state_test

import (
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func archivedBy(members ...uint32) func(*wire.Cluster) {
	return func(c *wire.Cluster) { c.Topics[0].Archives = identity.ListArchives(members) }
}

func newestStep(l *statetest.Log) *wire.ArchiveClaim {
	next := describeTopic(l, 1).GetTopic().GetRetention().GetNext()
	return &wire.ArchiveClaim{Topic: 1, Era: l.Machine.Era().Serial, Height: next.After, Seal: next.Previous}
}

func claim(l *statetest.Log, c *wire.ArchiveClaim, members ...wire.MemberID) (refusal *wire.Refusal) {
	for _, m := range members {
		refusal = l.Do(l.Keys.Credential(m, identity.Archiver), &wire.Request{Op: &wire.Request_Claim{Claim: wire.Encode(c)}}).GetRefusal()
	}
	return refusal
}

func appendLarge(l *statetest.Log, events int) {
	for range events {
		l.Append(large(1))
	}
}

func check(l *statetest.Log, shares uint64, members ...wire.MemberID) {
	claim(l, &wire.ArchiveClaim{Topic: 1, Era: l.Machine.Era().Serial, Seal: make([]byte, 32), Checked: math.MaxUint64, Shares: shares}, members...)
}

// wantStart has every member check whatever falls due.
func wantStart(t *testing.T, l *statetest.Log, when string, want uint64) {
	t.Helper()
	if restart(t, l); idle(l, 5*time.Second).Cluster.Rules() >= identity.SixthRules {
		check(l, state.AllShares, 0, 1, 2, 3, 4, 5, 6)
	}
	wantUncheckedStart(t, l, when, want)
}

func wantUncheckedStart(t *testing.T, l *statetest.Log, when string, want uint64) {
	t.Helper()
	restart(t, l)
	if start := idle(l, 10*time.Second).Lanes.Start(laneID(0)); start != want {
		t.Fatalf("%s, the lane starts at %d, want %d", when, start, want)
	}
}

func TestPastItsAgeAStepWaitsForEveryArchive(t *testing.T) {
	l := newLog(noGroups, retain(4*time.Second, 64*megabyte, 1000), archivedBy(0, 1, 2, 3, 4))
	appendLarge(l, 3)
	first := newestStep(l)
	appendLarge(l, 2)
	claim(l, newestStep(l), 0, 1, 2, 3, 5, 6)
	wantStart(t, l, "with one listed archive silent", 0)
	for _, s := range describeTopic(l, 1).GetTopic().GetRetention().GetArchives() {
		if silent := s.Member == 4; s.Holds != silent || (s.Behind > int64(9*time.Second)) != silent {
			t.Errorf("an archive stands at %v", s)
		}
	}
	claim(l, first, 4, 0)
	wantStart(t, l, "with the first steps claimed by all", 3)
	l.Execute(nil, l.Change(archivedBy(0, 1))...)
	wantStart(t, l, "with the slow one unlisted", 5)
}

func TestPastItsSizeAStepWaitsForAllButFArchivesAndForAnHonestOne(t *testing.T) {
	for rules, needs := range map[identity.Rules]map[int]int{
		identity.FifthRules:  {1: 1, 2: 1, 3: 1, 4: 2, 7: 5},
		identity.NewestRules: {1: 1, 2: 2, 3: 3, 4: 3, 5: 3, 7: 5},
	} {
		for listed, needed := range needs {
			l := newLog(noGroups, retain(time.Hour, megabyte, 1000), archivedBy([]uint32{0, 1, 2, 3, 4, 5, 6}[:listed]...), func(c *wire.Cluster) { c.Rules = uint32(rules) })
			appendLarge(l, 5)
			early := newestStep(l)
			appendLarge(l, 30)
			for member := range wire.MemberID(needed) {
				wantStart(t, l, "with too few claims", 0)
				claim(l, early, member)
			}
			wantStart(t, l, "with enough", 5)
		}
	}
}

func TestAStepWaitsAgainForAnArchiveThatTakesBackItsClaims(t *testing.T) {
	l := newLog(noGroups, retain(4*time.Second, megabyte, 1000), archivedBy(1))
	appendLarge(l, 2)
	claim(l, newestStep(l), 1)
	claim(l, &wire.ArchiveClaim{Topic: 1, Era: l.Machine.Era().Serial, Seal: make([]byte, 32)}, 1)
	wantStart(t, l, "with the claim taken back", 0)
	if s := describeTopic(l, 1).GetTopic().GetRetention().GetArchives()[0]; !s.Holds || s.Behind < int64(9*time.Second) || s.Behind > int64(time.Minute) {
		t.Errorf("the archive stands at %v", s)
	}
	claim(l, newestStep(l), 1)
	wantStart(t, l, "with a new one", 2)
}

func TestAStepWaitsForACheckThatFollowsItsExpiry(t *testing.T) {
	aged := func(age time.Duration) func(*wire.Cluster) {
		return func(c *wire.Cluster) { c.Settings.RetentionAge = int64(age) }
	}
	l := newLog(noGroups, retain(time.Hour, megabyte, 1000), archivedBy(1, 2))
	appendLarge(l, 2)
	claim(l, newestStep(l), 1, 2)
	check(l, state.AllShares, 1, 2)
	l.Execute(nil, l.Change(aged(4*time.Second))...)
	wantUncheckedStart(t, l, "with checks from before the vote", 0)

	check(l, state.AllShares, 1)
	idle(l, time.Minute)
	for _, s := range describeTopic(l, 1).GetTopic().GetRetention().GetArchives() {
		if stopped := s.Member == 2; s.Holds != stopped || (s.Behind > int64(time.Minute)) != stopped {
			t.Errorf("an archive stands at %v", s)
		}
	}
	l.Execute(nil, l.Change(aged(time.Hour))...)
	l.Execute(nil, l.Change(aged(4*time.Second))...)
	check(l, state.AllShares, 2)
	wantUncheckedStart(t, l, "with one check from an earlier expiry", 0)
	l.Execute(nil, l.Change(archivedBy(2))...)
	wantUncheckedStart(t, l, "with a check that has waited for an unlisted archive", 0)
	check(l, 0xff, 2)
	wantUncheckedStart(t, l, "with one part's check", 0)
	check(l, state.AllShares&^0xff, 2)
	wantUncheckedStart(t, l, "with both parts'", 2)
}

func TestAStoppedArchiverHoldsOnlyWhatItHasNotStored(t *testing.T) {
	l := newLog(noGroups, retain(4*time.Second, 64*megabyte, 1000), archivedBy(0, 1, 2, 3, 4))
	appendLarge(l, 3)
	claim(l, newestStep(l), 3, 4)
	appendLarge(l, 2)
	claim(l, newestStep(l), 0, 1, 2, 3)
	idle(l, 2*time.Minute)
	check(l, state.AllShares, 0, 1)
	wantUncheckedStart(t, l, "with only f checks", 0)
	check(l, state.AllShares, 2)
	wantUncheckedStart(t, l, "with f archivers stopped", 3)
	claim(l, newestStep(l), 4)
	wantUncheckedStart(t, l, "before the one that is back has checked", 3)
	check(l, state.AllShares, 4)
	wantUncheckedStart(t, l, "after that", 5)
}

// Only an archiver reads its bucket back, and no step goes unread.
func TestATopicsOnlyArchiverHoldsNothingThatItStoredBeforeItStopped(t *testing.T) {
	known.Bug(t)
	l := newLog(noGroups, retain(4*time.Second, 64*megabyte, 1000), archivedBy(1))
	appendLarge(l, 3)
	claim(l, newestStep(l), 1)
	idle(l, 5*time.Minute)
	wantUncheckedStart(t, l, "long past their age", 3)
}

func TestChecksThatWaitedForADeadArchiveAreMadeAgainOnceTheTopicIsPastItsSize(t *testing.T) {
	l := newLog(noGroups, retain(4*time.Second, megabyte, 1000), archivedBy(0, 1, 2, 3))
	appendLarge(l, 2)
	claim(l, newestStep(l), 0, 1, 2)
	wantStart(t, l, "past its age", 0)
	appendLarge(l, 30)
	wantUncheckedStart(t, l, "past its size", 0)
	wantStart(t, l, "with new checks", 2)
}

func TestNoCheckCountsWhileAGroupHoldsTheStep(t *testing.T) {
	l := newLog(retain(4*time.Second, megabyte, 1000), archivedBy(1))
	appendLarge(l, 2)
	claim(l, newestStep(l), 1)
	wantStart(t, l, "with the group", 0)
	l.Execute(nil, l.Change(noGroups)...)
	wantUncheckedStart(t, l, "without it", 0)
	wantStart(t, l, "after another check", 2)
}

func TestADeletedTopicGoesOnceItsArchivesHaveIt(t *testing.T) {
	l := newLog(noGroups, retain(4*time.Second, megabyte, 1000), archivedBy(1))
	appendLarge(l, 2)
	last := newestStep(l)
	l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Topics[0].Deleted = true })...)
	wantStart(t, l, "before the claim", 0)
	describe := &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}}
	if refusal := l.Do(l.Keys.Credential(1, identity.Archiver), describe).GetRefusal(); refusal != nil {
		t.Errorf("its archiver is refused: %v", refusal)
	}
	claim(l, last, 1)
	wantStart(t, l, "after it", 2)
}

func TestALongerArchiveAgeRemembersWhatAShorterOneLetGo(t *testing.T) {
	aged := func(age time.Duration) func(*wire.Cluster) {
		return func(c *wire.Cluster) { c.Topics[0].ArchiveAge = int64(age) }
	}
	l := newLog(noGroups, retain(time.Hour, megabyte, 1000), archivedBy(1), aged(time.Second))
	appendLarge(l, 2)
	want := l.Execute(nil, l.Change(aged(time.Hour))...).Time - int64(time.Second)
	claim(l, newestStep(l), 1)
	restart(t, l)
	l.Execute(nil, l.Change(aged(0))...)
	if s := describeTopic(l, 1).GetTopic().GetRetention().GetArchives()[0]; s.Expired != want {
		t.Errorf("the archive stands at %v, want steps expired up to %d", s, want)
	}
}

func TestAClaimMustNameAStepOfThisEra(t *testing.T) {
	l := newLog(noGroups, retain(4*time.Second, megabyte, 1000), archivedBy(1))
	appendLarge(l, 2)
	for _, c := range []struct {
		spoil func(*wire.ArchiveClaim)
		want  wire.Refusal_Code
	}{
		{func(c *wire.ArchiveClaim) { c.Height++ }, wire.Refusal_CONFLICT},
		{func(c *wire.ArchiveClaim) { c.Era++ }, wire.Refusal_CONFLICT},
		{func(c *wire.ArchiveClaim) { c.Seal[0]++ }, wire.Refusal_CONFLICT},
		{func(c *wire.ArchiveClaim) { c.Seal = nil }, wire.Refusal_INVALID},
		{func(c *wire.ArchiveClaim) { c.Topic = 2 }, wire.Refusal_INVALID},
	} {
		spoilt := newestStep(l)
		c.spoil(spoilt)
		wantRefusal(t, claim(l, spoilt, 1), c.want)
	}
	asReader := l.Do(l.Keys.Credential(1, identity.Reader), &wire.Request{Op: &wire.Request_Claim{Claim: wire.Encode(newestStep(l))}})
	wantRefusal(t, asReader.GetRefusal(), wire.Refusal_DENIED)
	wantStart(t, l, "after refused claims", 0)
}

func TestEarlierRulesKnowNoArchiverAndNoClaim(t *testing.T) {
	l := newLog(func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) })
	if peer := l.Keys.Credential(1, identity.Archiver).Peer; l.Keys.Cluster.Admits(peer, peer.NotBefore) == nil {
		t.Error("an archiver is admitted, whose certificate the last release cannot read")
	}
	admin := l.Keys.Credential(1, identity.Admin)
	got, unknown := l.Do(admin, &wire.Request{Op: &wire.Request_Claim{Claim: []byte{0xff}}}).GetRefusal(), l.Do(admin, &wire.Request{}).GetRefusal()
	if got.GetCode() != unknown.Code || got.GetReason() != unknown.Reason {
		t.Errorf("a claim gets %v, and an unknown operation %v", got, unknown)
	}
}

func TestUnderTheFifthRulesAGroupBelowTheKeptStartHoldsOnlyWhatTooFewArchivesHave(t *testing.T) {
	var group *wire.Group
	l := newLog(func(c *wire.Cluster) { group, c.Rules = c.Groups[0], uint32(identity.FifthRules) }, noGroups, retain(4*time.Second, 64*megabyte, 1000))
	appendLarge(l, 2)
	wantStart(t, l, "with no archive", 2)
	floor := describeTopic(l, 1).Floor
	l.Execute(nil, l.Change(func(c *wire.Cluster) {
		archivedBy(0, 1)(c)
		group.Start = make([]uint64, c.Topics[0].Lanes)
		c.Groups = []*wire.Group{group}
	})...)
	appendLarge(l, 3)
	claim(l, newestStep(l), 0, 1)
	wantStart(t, l, "with f claims", 2)
	l.Execute(nil, l.Change(archivedBy(0, 1, 2))...)
	claim(l, newestStep(l), 2)
	wantStart(t, l, "with f+1", 5)
	for _, s := range describeTopic(l, 1).GetTopic().GetRetention().GetArchives() {
		if s.From != floor {
			t.Errorf("an archive was listed at the floor %d, and stands at %v", floor, s)
		}
	}
}

func TestAGroupThatReplaysAnArchiveHoldsEveryKeptEventBeforeItsEnd(t *testing.T) {
	for name, c := range map[string]struct{ until, want uint64 }{"no end": {0, 2}, "an end among those kept": {3, 2}, "an end in the archive": {2, 5}} {
		var group *wire.Group
		l := newLog(func(c *wire.Cluster) { group = c.Groups[0] }, noGroups, retain(4*time.Second, 64*megabyte, 1000), archivedBy(0, 1, 2))
		appendLarge(l, 2)
		claim(l, newestStep(l), 0, 1, 2)
		wantStart(t, l, "with no group", 2)
		replayed := func() bool { return describeTopic(l, 1).GetTopic().GetRetention().GetReplayedFrom() != nil }
		before := replayed()
		l.Execute(nil, l.Change(func(next *wire.Cluster) {
			if group.Start = make([]uint64, next.Topics[0].Lanes); c.until > 0 {
				group.Bounds = wire.Encode(&wire.GroupBounds{Until: append([]uint64{c.until}, group.Start[1:]...)})
			}
			next.Groups = []*wire.Group{group}
		})...)
		appendLarge(l, 3)
		step := newestStep(l)
		if blamed := idleReporting(l, 0, 10*time.Second, nil).Figures.Groups[0].Holding; blamed != (c.want < 5) {
			t.Errorf("with %s, that the group holds what the archives lack is %t", name, blamed)
		}
		claim(l, step, 0, 1, 2)
		if wantStart(t, l, "with "+name, c.want); before || !replayed() {
			t.Errorf("with %s, archivers are told of a replay before it (%t), or not during it", name, before)
		}
	}
}
