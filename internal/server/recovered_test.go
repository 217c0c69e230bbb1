package server_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// In each of these, a release restored all four brokers from backups, and a recovery gave up a round
// of events with their commits. Later events took their offsets. The group audit has committed only what
// came before. The release proved one event of each kind, and exported the cluster file at the end.
var recoveredFixtures = map[string]struct{ listed bool }{
	// These have stores and a private topic. The third release's cluster file lists no recovery.
	"format-3-recovered.zip": {false},
	"format-4-recovered.zip": {true},
	// The recovery put two members' lost changes of CA in force again, and then a third replaced its keys.
	rekeyedFixture: {true},
}

const (
	rekeyedFixture = "format-4-rekeyed.zip"
	// earlierClusterFile was exported before the keys were replaced.
	earlierClusterFile = "before-new-keys.toml"
)

func TestFoldersThatWentThroughARecoveryOpenWhole(t *testing.T) {
	t.Parallel()
	for name, fixture := range recoveredFixtures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := unpackFixture(t, filepath.Join("testdata", name))
			for m := range members {
				wantWhole(t, dir, m)
			}
			c := start(t, dir)
			c.wantProved(dir.Cluster(), c.readFile(dir, "later.pem"), "later0")
			if fixture.listed {
				c.wantGivenUp(dir.Cluster(), c.readFile(dir, "lost.pem"))
				c.wantGivenUp(dir.Cluster(), c.readFile(dir, "kept.pem")) // nothing signed tells it from the lost one
			} else {
				c.wantProved(dir.Cluster(), c.readFile(dir, "kept.pem"), "early0")
			}
			c.wantContents(dir)
			recovery := c.lastRecovery()
			c.upgrade()
			c.wantContents(dir)
			if after := c.lastRecovery(); after != recovery {
				t.Errorf("the upgrade renamed the recovery %s to %s", recovery, after)
			}
			c.wantProofsOfWhatWasKept(dir)
			c.stop()
			if fixture.listed {
				c.wantProved(dir.Cluster(), c.readFile(dir, "later.pem"), "later0") // by the copy that now has the upgrade's era
			}

			c = start(t, dir)
			if anew := c.lastRecovery(); anew != recovery {
				t.Errorf("a new client names the recovery %s as %s", recovery, anew)
			}
			c.wantToGoOnFrom(dir)
			c.wantProofsOfWhatWasKept(dir)
			audit, err := c.DescribeGroup(c.ctx, "audit")
			check(t, err)
			var committed uint64
			for _, l := range audit.Lanes {
				committed += l.Committed
			}
			if committed != 2*round {
				t.Errorf("the group audit has committed %d events", committed)
			}
		})
	}
}

func TestAClusterFileFromBeforeAnEarlierBuildsChangeOfKeysFollowsIt(t *testing.T) {
	t.Parallel()
	dir := unpackFixture(t, filepath.Join("testdata", rekeyedFixture))
	c := start(t, dir)
	c.upgrade()
	c.stop()

	check(t, os.Remove(dir.Cluster()+".newest"))
	check(t, os.WriteFile(dir.Cluster(), c.readFile(dir, earlierClusterFile), 0o644))
	own, _, _ := strings.Cut(string(c.readFile(dir, "client.toml")), "[[approver]]")
	check(t, os.WriteFile(dir.Profile(), []byte(own), 0o644))
	start(t, dir).wantToGoOnFrom(dir) // which waits to hear from the broker with the new key
}

// lastRecovery returns the id that a Kafka gateway's operator must accept.
func (c *cluster) lastRecovery() string {
	c.t.Helper()
	_, err := c.DescribeCluster(c.ctx)
	check(c.t, err)
	id := blocking.Of(c.Client).Core.Recovery()
	if id == "" {
		c.t.Error("the client names no recovery")
	}
	return id
}

// wantProofsOfWhatWasKept judges by a cluster file that is exported now.
func (c *cluster) wantProofsOfWhatWasKept(dir devnet.Dir) {
	c.t.Helper()
	file, err := c.ClusterFile(c.ctx)
	check(c.t, err)
	exported := filepath.Join(c.t.TempDir(), "cluster.toml")
	check(c.t, os.WriteFile(exported, file, 0o644))
	c.wantGivenUp(exported, c.readFile(dir, "lost.pem"))

	keys := []string{"early0", "later0"}
	for r, err := range c.Read(c.ctx, tallylog.Span{Topic: devnet.Topic, UntilEnd: true}) {
		check(c.t, err)
		if i := slices.Index(keys, string(r.Key)); i >= 0 {
			proof, err := c.Prove(c.ctx, devnet.Topic, r.Lane, r.Offset)
			check(c.t, err)
			c.wantProved(exported, proof, keys[i])
			keys = slices.Delete(keys, i, i+1)
		}
	}
	if len(keys) > 0 {
		c.t.Errorf("no event has the keys %q", keys)
	}
}

func (c *cluster) wantProved(clusterFile string, proof []byte, key string) {
	c.t.Helper()
	finding, err := tallylog.Verify(clusterFile, proof)
	if check(c.t, err); string(finding.Event.Key) != key && (finding.Event.Claimed == nil || string(finding.Event.Claimed.Key) != key) {
		c.t.Errorf("the proof of %s shows %+v", key, finding.Event)
	}
}

func (c *cluster) wantGivenUp(clusterFile string, proof []byte) {
	c.t.Helper()
	if _, err := tallylog.Verify(clusterFile, proof); err == nil || !strings.Contains(err.Error(), "recovery") {
		c.t.Errorf("the proof of a lost event gives %v", err)
	}
}
