package server_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// Each of these is four brokers of a release, killed under load while one was a
// checkpoint behind. A producer was sending rows 1, 2, 3..., each with its number as key and
// cursor, and a worker was committing. Each line of its contentsFile is a fact that a client
// had read by then, or the start of one for a row that was acknowledged. From the third on, the
// topic is private, and three members have stores.
var killedFixtures = []string{
	"format-1-killed.zip", "format-2-killed.zip", "format-3-killed.zip", "format-4-killed.zip",
	"format-5-killed.zip", "format-6-killed.zip", "format-7-killed.zip",
}

func TestFoldersOfAnEarlierBuildThatWasKilledUnderLoadOpenWhole(t *testing.T) {
	t.Parallel()
	for _, name := range killedFixtures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			openKilled(t, unpackFixture(t, filepath.Join("testdata", name)))
		})
	}
}

func openKilled(t *testing.T, dir devnet.Dir) {
	c := start(t, dir)
	if c.rules() >= int(identity.FourthRules) {
		c.wantEachRowOnce()
	}
	c.wantAllThatWasKnown(dir)
	c.upgrade()
	c.wantEachRowOnce()
	c.wantAllThatWasKnown(dir)
	c.stop()

	c = start(t, dir)
	c.wantEachRowOnce()
	c.wantAllThatWasKnown(dir)
	c.work()
	next := make([]uint64, 4)
	for entry, err := range c.Ledger(c.ctx, tallylog.HistoryFilter{Group: devnet.Group}) {
		if check(t, err); entry.From != next[entry.Lane] {
			t.Fatalf("the ledger credits lane %d from %d, after crediting it up to %d", entry.Lane, entry.From, next[entry.Lane])
		}
		next[entry.Lane] = entry.To
	}
}

func (c *cluster) wantEachRowOnce() {
	c.t.Helper()
	p, err := c.OpenProducer(c.ctx, producerName) // no row in flight is appended after this
	check(c.t, err)
	check(c.t, p.Close(c.ctx))
	var rows []int
	for r, err := range c.Read(c.ctx, tallylog.Span{Topic: devnet.Topic, UntilEnd: true}) {
		check(c.t, err)
		row, err := strconv.Atoi(string(r.Key))
		check(c.t, err)
		rows = append(rows, row)
	}
	slices.Sort(rows)
	if last := len(rows); rows[last-1] != last || len(slices.Compact(rows)) != last || string(p.Cursor()) != fmt.Sprint(last) {
		c.t.Fatalf("the cursor is %q, and the rows are %v", p.Cursor(), rows)
	}
}

func (c *cluster) wantAllThatWasKnown(dir devnet.Dir) {
	c.t.Helper()
	facts := "\n" + c.contents()
	for known := range strings.Lines(string(c.readFile(dir, contentsFile))) {
		if known = strings.TrimSpace(known); !strings.Contains(facts, "\n"+known+"\n") && !strings.Contains(facts, "\n"+known+" ") {
			c.t.Fatalf("the cluster has lost this: %s", known)
		}
	}
	proofNow, err := c.Prove(c.ctx, devnet.Topic, 0, 0)
	check(c.t, err)
	for _, proof := range [][]byte{c.readFile(dir, "proof.pem"), proofNow} {
		finding, err := tallylog.Verify(dir.Cluster(), proof)
		if check(c.t, err); len(finding.Event.Rejections) != 1 {
			c.t.Errorf("a proof of the first event, which was rejected, shows %+v", finding.Event)
		}
	}
}

func (c *cluster) readFile(dir devnet.Dir, name string) []byte {
	contents, err := os.ReadFile(filepath.Join(string(dir), name))
	check(c.t, err)
	return contents
}

func (c *cluster) rules() int {
	status, err := c.Status(c.ctx)
	check(c.t, err)
	return status.Rules
}

// upgrade takes a cluster from earlier rules to the newest.
func (c *cluster) upgrade() {
	c.t.Helper()
	status, err := c.Status(c.ctx)
	if check(c.t, err); status.Rules >= tallylog.NewestRules || !slices.ContainsFunc(status.Problems, func(p tallylog.Problem) bool { return p.Kind == tallylog.ProblemRules }) {
		c.t.Fatalf("the cluster follows rules %d, and has the problems %v", status.Rules, status.Problems)
	}
	_, err = c.Admin().Upgrade(c.ctx, "", tallylog.NewestRules)
	check(c.t, err)
	c.await(func() (bool, error) { return c.rules() == tallylog.NewestRules, nil })
}
