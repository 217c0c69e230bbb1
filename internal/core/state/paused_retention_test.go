package state_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// recoverLosingVotes runs the first block of a recovery that pauses retention.
func recoverLosingVotes(t *testing.T, l *statetest.Log, serial uint64) {
	t.Helper()
	height := l.State.Height()
	opening := identitytest.Opening(l.State.Cluster(), serial, height, height)
	opening.Time, opening.PausesRetention = l.Now, true
	block, err := l.State.OpenNext(control.OpeningBlock(height+1, wire.Encode(opening)))
	if err != nil {
		t.Fatal(err)
	}
	l.State.Apply(block)
	l.Machine.Execute(block, nil)
}

func TestAfterARecoveryThatMayLoseVotesNothingGoesUntilMembersReopenInThatEra(t *testing.T) {
	for name, limits := range map[string]func(*wire.Cluster){
		"age": retain(10*time.Second, 100*megabyte, 100_000), "size": retain(time.Hour, megabyte, 100_000),
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(limits)
			start := func() uint64 { return idle(l, 20*time.Second).Lanes.Start(laneID(0)) }
			resume := func(era uint64) {
				l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Settings.ReopenedIn = era })...)
			}
			for range 60 {
				l.Append(large(1))
			}
			recoverLosingVotes(t, l, control.SerialStep)
			resume(control.SerialStep)
			recoverLosingVotes(t, l, 2*control.SerialStep)
			l.Execute(nil, l.Change(noGroups)...) // which held the events until now
			restart(t, l)
			if now := start(); now > 0 || !retentionOf(l, 1).Paused {
				t.Fatalf("after another vote, the lane starts at %d: %v", now, retentionOf(l, 1))
			}
			if resume(2 * control.SerialStep); start() == 0 {
				t.Error("nothing goes once retention is resumed")
			}
		})
	}
}

func TestNoTopicIsForgottenWhileRetentionIsPaused(t *testing.T) {
	l := newLog()
	mustVote(t, l, creating("old"), creating("last"))
	mustVote(t, l, deleting("old"))
	recoverLosingVotes(t, l, control.SerialStep)
	if _, refusal := vote(l, forgetting("old")); !strings.Contains(refusal, "tallylog cluster reopen") {
		t.Fatalf("forgetting it gives %q", refusal)
	}
	mustVote(t, l, forgetting("old"), reopening(control.SerialStep))
}

func reopening(era uint64) func(*wire.Cluster) {
	return func(c *wire.Cluster) { c.Settings.ReopenedIn = era }
}

func TestAVoteReopensOnlyThePresentEra(t *testing.T) {
	l := newLog()
	if _, refusal := vote(l, reopening(control.SerialStep)); refusal == "" {
		t.Error("a recovery that is yet to come was reopened")
	}
	recoverLosingVotes(t, l, control.SerialStep)
	if _, refusal := vote(l, reopening(2*control.SerialStep)); refusal == "" {
		t.Error("the next recovery was reopened")
	}
	mustVote(t, l, reopening(control.SerialStep))
	if _, refusal := vote(l, reopening(0)); refusal == "" {
		t.Error("the cluster was closed again")
	}
}
