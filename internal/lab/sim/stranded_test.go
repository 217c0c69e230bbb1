package sim

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
)

// quietPlan has four sound members, and no faults.
func (r *run) quietPlan() {
	r.plan = drawPlan(r.rand)
	p := &r.plan
	p.characters, p.stores = []character{sound, sound, sound, sound}, make([]int, 4)
	p.faults, p.flood, p.topics, p.jumps, p.vandal, p.storm, p.retention = nil, nil, nil, false, false, time.Second, ampleRetention
	r.upgrade = &upgrade{run: r, done: true}
}

// strandBesideRecovery strands a bundle at member 0. While its voter is down, meanwhile runs, and two others lose their disks.
func strandBesideRecovery(meanwhile func(holder *storeNode)) Result {
	return play(1, nil, func(r *run) {
		r.quietPlan()
		r.plan.stores[0], r.plan.strand = 1, true
		var watch func()
		watch = func() {
			if r.result.Fired["stranded-bundle"] == 0 || r.brokers[0].alive() {
				r.After(time.Millisecond, watch)
				return
			}
			meanwhile(r.brokers[0].stores[0])
			for _, b := range r.brokers[2:] {
				b.diskReplaced = true
				b.wipe(time.Millisecond)
			}
			(&rescuer{run: r, admin: r.steadyClient("rescuer", r.keys.Credential(0, identity.Admin)), survivors: r.brokers[:2]}).watch()
		}
		r.After(0, watch)
		r.weatherStorm()
	})
}

func TestAStrandedBundleMayGoOnceARecoveryHasClosedItsStream(t *testing.T) {
	if result := strandBesideRecovery(func(*storeNode) {}); len(result.Violations) > 0 || result.Fired["recovery-plan"] == 0 {
		t.Error(result, result.Fired)
	}
}

func dropNewest(holder *storeNode) {
	loose := holder.store.Folder.Loose()
	holder.store.Folder.Discard(loose[len(loose)-1]) // of the newest stream
}

func TestARecoveryDoesNotExcuseAStoreThatDroppedAStrandedBundleBefore(t *testing.T) {
	result := strandBesideRecovery(dropNewest)
	if len(result.Violations) != 1 || result.Violations[0].Promise != KeptUntilTold || result.Fired["recovery-plan"] == 0 {
		t.Error(result, result.Fired)
	}
}

// A recovery under the second rules does not raise the ids of streams, so later ones are below its term too.
func TestAnEarlierRecoveryExcusesNoStoreThatDropsAStrandedBundle(t *testing.T) {
	result := play(1, nil, func(r *run) {
		r.quietPlan()
		r.plan.stores[0] = 1
		r.weatherStorm()
		r.plan.strand, r.witness.recovered = true, agree.RecoveryGap
		var watch func()
		watch = func() {
			if r.brokers[0].alive() {
				r.After(time.Millisecond, watch)
				return
			}
			dropNewest(r.brokers[0].stores[0])
		}
		r.After(0, watch)
		r.strand()
	})
	if len(result.Violations) != 1 || result.Violations[0].Promise != KeptUntilTold {
		t.Error(result, result.Fired)
	}
}
