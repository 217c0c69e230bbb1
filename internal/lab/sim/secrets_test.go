package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// afterPrivateReads runs a script on one reader of a sound cluster, once every reader has had all of a private topic.
func afterPrivateReads(t *testing.T, script func(r *run, reader *node)) {
	result := play(1, nil, func(r *run) {
		r.plan = plan{
			rules: identity.NewestRules, characters: slices.Repeat([]character{sound}, 4), stores: make([]int, 4), secrets: true,
			latency: simhost.Delay{Max: time.Millisecond}, scheduling: r.Scheduling, work: r.Work,
			lanes: 1, checkpointBytes: 1 << 20, retention: ampleRetention, rowGap: 100 * time.Millisecond,
		}
		r.upgrade = &upgrade{run: r, done: true}
		r.buildServers(r.plan.keys())
		r.addSecrets()
		if !r.runUntil(calmLimit, func() bool { return r.secrets.end >= 10 }) {
			t.Fatal("too little was written")
		}
		r.endFaults()
		r.wait(time.Second)
		r.secrets.settle()
		script(r, r.clients[slices.IndexFunc(r.clients, func(n *node) bool { return strings.HasPrefix(n.Address, "secrets-reader-") })])
	})
	if len(result.Violations) > 0 {
		t.Error(result)
	}
}

func TestZombieDoesNotSetBackItsSuccessorsReading(t *testing.T) {
	afterPrivateReads(t, func(r *run, reader *node) {
		reader.kill()
		reader.start()
		old := reader.process
		old.Freeze()
		reader.start()
		r.wait(time.Second)
		r.secrets.settle()
		old.Thaw()
		if r.runUntil(time.Second, func() bool { return !r.secrets.allRead() }) {
			t.Errorf("the readers went back to %v of %d", r.secrets.reached, r.secrets.end)
		}
	})
}

func TestZombieDoesNotHideThatItsSuccessorReadsNothing(t *testing.T) {
	afterPrivateReads(t, func(r *run, reader *node) {
		reader.kill()
		reader.start()
		reader.start()
		reader.process.Freeze()
		if r.runUntil(time.Second, r.secrets.allRead) {
			t.Error("a reader that has read nothing passed")
		}
	})
}
