package sim_test

import (
	"context"
	"io"
	"regexp"
	"runtime"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/lab/sim"
)

// testSeeds is few, since CI runs hundreds more with tallylab sim.
func testSeeds() uint64 {
	if testing.Short() {
		return 5
	}
	return 20
}

var players = slices.Repeat([]sim.Player{func(_ context.Context, seed uint64) sim.Result { return sim.Run(seed, nil) }}, runtime.GOMAXPROCS(0))

func TestEveryPromiseHolds(t *testing.T) {
	t.Parallel()
	acknowledged := 0
	for result := range sim.Seeds(t.Context(), 1, testSeeds(), nil, players...) {
		if acknowledged += result.Acknowledged; len(result.Violations) > 0 {
			t.Error(result)
		}
	}
	if uint64(acknowledged) < testSeeds() {
		t.Errorf("only %d events were acknowledged", acknowledged)
	}
}

func TestSeedReplaysExactlyWithOrWithoutItsLog(t *testing.T) {
	t.Parallel()
	traces := map[uint64]bool{}
	for first := range sim.Seeds(t.Context(), 1, testSeeds()/5, nil, players...) {
		if again := sim.Run(first.Seed, io.Discard); again.Trace != first.Trace || traces[first.Trace] {
			t.Errorf("seed %d gave the traces %x and %x", first.Seed, first.Trace, again.Trace)
		}
		traces[first.Trace] = true
	}
}

func TestOnlyTheSeedsWhosePlansMatchArePlayed(t *testing.T) {
	var played []uint64
	for result := range sim.Seeds(t.Context(), 1, 60, regexp.MustCompile("old backups"), players[0]) {
		if played = append(played, result.Seed); result.Plan != sim.Plan(result.Seed) {
			t.Errorf("%v was to be %s", result, sim.Plan(result.Seed))
		}
	}
	if !slices.Equal(played, []uint64{49}) {
		t.Errorf("played %v", played)
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		sim.Run(seed, nil)
	}
}

func TestClientsThatOutliveALossyRecoveryStopAndNoIdIsUsedAgain(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{49, 99, 149} {
		if result := sim.Run(seed, nil); len(result.Violations) > 0 || result.Fired["lossy-recovery"] < 2 {
			t.Error(result)
		}
	}
}
