package sim

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// playScript gives a script four sound members and a light load. Its seed picks no fault, only the timing.
func playScript(t *testing.T, storesEach int, latency time.Duration, script func(*run)) Result {
	result := play(1, nil, func(r *run) {
		r.plan = plan{
			rules: identity.NewestRules, characters: slices.Repeat([]character{sound}, 4), stores: slices.Repeat([]int{storesEach}, 4),
			storm: 5 * time.Second, latency: simhost.Delay{Min: latency / 2, Max: latency}, scheduling: r.Scheduling, work: r.Work,
			syncTime: time.Millisecond, lanes: 2, copies: wire.Copies_COPIES_FULL, checkpointBytes: 1 << 20, retention: ampleRetention,
			cacheBytes: 1 << 20, producers: 1, workers: 1, rowGap: 200 * time.Millisecond, rowsAtOnce: 6, sizeBits: 12,
		}
		r.upgrade = &upgrade{run: r, done: true}
		script(r)
	})
	for _, v := range result.Violations {
		t.Error(v)
	}
	return result
}

func TestAFloodGetsNoMoreOfASmallBudgetThanOfALargeOne(t *testing.T) {
	for name, test := range map[string]struct {
		flood   string
		stores  int
		latency time.Duration
	}{
		"at a store":                    {"flood-stray-bundles", 1, 20 * time.Millisecond},
		"at a broker with no stores":    {"flood-stray-bundles", 0, 20 * time.Millisecond},
		"at the brokers that must pull": {"flood-withheld-bundles", 0, 800 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			result := playScript(t, test.stores, test.latency, func(r *run) {
				r.plan.flood = &floods[slices.IndexFunc(floods, func(f flood) bool { return f.name == test.flood })]
				r.weatherStorm()
			})
			if result.Fired[test.flood] == 0 {
				t.Error("the flood was not judged")
			}
		})
	}
}

// The voter may show a store as drained while the store's last start has failed.
func TestStoreIsDrainedJustAfterItFailedToRestart(t *testing.T) {
	playScript(t, 2, time.Millisecond, func(r *run) {
		r.build()
		r.RunFor(2 * time.Second)
		s := r.brokers[0].stores[0]
		s.kill()
		s.syncMayFail = true
		s.Disk.FailSyncAt(1)
		if s.node.start(); s.alive() {
			t.Fatal("the store started")
		}
		s.checkDrained()
		r.settle()
		r.judge()
	})
}

// Four of seven disks are lost before one of the other three brokers has been enrolled.
// That one is marked, and must be whole again after the recovery.
func TestABrokerThatKeptItsDiskIsWholeAfterADisasterAtTheFounding(t *testing.T) {
	result := playScript(t, 0, 20*time.Millisecond, func(r *run) {
		r.plan.characters, r.plan.stores = slices.Repeat([]character{sound}, 7), make([]int, 7)
		r.build()
		survivors, lost := r.brokers[:3], r.brokers[3:]
		r.Partition(survivors[0].Machine)
		if r.RunFor(200 * time.Millisecond); !survivors[0].isNewcomer() {
			t.Fatal("the broker that was cut off does not wait to be enrolled")
		}
		for _, b := range lost {
			b.diskReplaced = true
			b.wipe(100 * time.Millisecond)
		}
		r.Heal()
		admin := r.steadyClient("rescuer", r.keys.Credential(r.voters()[0], identity.Admin))
		(&rescuer{run: r, admin: admin, survivors: survivors}).watch()
		r.settle()
		r.judge()
	})
	if result.Fired["recovery-plan"] == 0 {
		t.Error("the admins signed no plan")
	}
}

// Broker 0 goes through a first recovery, and is cut off for a second from the same backups.
func TestABrokerThatAPlanLeftOutComesBackAtItsFirstStartOnAnEmptyFolder(t *testing.T) {
	result := playScript(t, 0, time.Millisecond, func(r *run) {
		r.buildServers(r.plan.keys())
		r.RunFor(2 * time.Second)
		var backups []simhost.Snapshot
		for _, b := range r.brokers {
			backups = append(backups, b.Disk.Snapshot())
		}
		r.witness.retired = true
		(&rescuer{run: r, admin: r.steadyClient("rescuer", r.keys.Credential(0, identity.Admin))}).watch()
		awaitEraAfter := func(serial uint64, brokers []*brokerNode) {
			waits := func(b *brokerNode) bool {
				return !b.alive() || b.broker.Status().Era <= serial || b.broker.Status().State != wire.BrokerStatus_VOTING
			}
			if !r.runUntil(calmLimit, func() bool { return !slices.ContainsFunc(brokers, waits) }) {
				r.violate(Progress, "not all vote in an era after %d", serial)
			}
		}
		var ended uint64
		for _, heard := range [][]*brokerNode{r.brokers, r.brokers[1:]} {
			ended = r.brokers[0].broker.Status().Era
			for _, b := range heard {
				b.restoreMarked(backups[b.id])
			}
			awaitEraAfter(ended, heard)
			r.Partition(r.brokers[0].Machine)
		}
		r.Heal()
		awaitEraAfter(ended, r.brokers)
	})
	if emptied := result.Fired["given-up-folder"]; emptied != 1 {
		t.Errorf("its folder was emptied %d times", emptied)
	}
}

// Only a liar sees the ACCEPTs of the block that gives broker 3 a new key and address. It falls silent, and broker 1 loses its disk.
func TestARecoveryGoesThroughAChangeOfKeysThatOnlyALiarExecuted(t *testing.T) {
	result := playScript(t, 0, time.Millisecond, func(r *run) {
		r.plan.characters[2] = lying
		r.build()
		r.RunFor(time.Second)
		w, lost, liar, moved := r.witness, r.brokers[1], r.brokers[2], r.brokers[3]
		next := r.nextConfig()
		next.Members[moved.member].BrokerKey = r.brokerKey(moved.member, next.Version).Public().(ed25519.PublicKey)
		next.Members[moved.member].Address = "broker-3:7402"
		r.propose(next)
		isBoundary := func(encoded []byte) bool {
			var block wire.Block
			return wire.Decode(encoded, &block) == nil && !slices.Equal(block.NextRoster, r.keys.Cluster.Roster().Hash().OrNil())
		}
		r.runUntil(5*time.Second, func() bool { return slices.ContainsFunc(slices.Collect(maps.Values(w.blocks)), isBoundary) })
		w.losing, w.spared, liar.silent = map[wire.Vote_Kind]bool{agree.Accept: true}, 1<<liar.id, true
		if !r.runUntil(time.Second, func() bool { return len(liar.trust.Chain().Changes()) > 0 }) || moved.trust.Cluster().Version() == next.Version {
			t.Fatal("the liar does not alone have the change")
		}
		w.losing, lost.diskReplaced = nil, true
		lost.wipe(100 * time.Millisecond)
		(&rescuer{run: r, admin: r.steadyClient("rescuer", r.keys.Credential(0, identity.Admin)), survivors: []*brokerNode{r.brokers[0], moved}}).watch()
		r.settle()
		r.judge()
	})
	if result.Fired["recovery-plan"] == 0 || result.Fired["new-broker-key"] != 1 {
		t.Error("there was no recovery under the new key: ", result.Fired)
	}
}
