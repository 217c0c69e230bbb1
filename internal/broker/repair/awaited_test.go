package repair_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

// keptWaiting has some brokers keep a group waiting, whose three members have each committed a lane up to a height.
func (c *cluster) keptWaiting(by []wire.Seat, heights [datadirtest.Lanes]uint64) {
	commits := group.Commits{Topic: 1, Short: by}
	for number, height := range heights {
		commits.From = append(commits.From, c.script.End(number, height))
		commits.Served = append(commits.Served, group.ServedLane{Number: uint32(number), Member: wire.MemberID(number)})
	}
	c.commits = []group.Commits{commits}
}

// filled returns the heights of the chapters whose bundles were sought, in order.
func filled(log string) (heights []string) {
	for _, match := range regexp.MustCompile(`filling in history.* height=(\d+)`).FindAllStringSubmatch(log, -1) {
		heights = append(heights, match[1])
	}
	return heights
}

// rejoin starts the first broker on an empty disk while new events are late, and lets it learn of the groups.
func (c *cluster) rejoin(log *strings.Builder) *node {
	c.startAll(1, 2, 3, 4)
	c.Log, c.delayed, c.machines[0].Link = log, true, &simhost.Link{BytesPerSecond: 100 << 20}
	n := c.start(0)
	c.RunFor(300 * time.Millisecond)
	return n
}

func TestWhatAGroupWaitsForIsFilledFirstAndFromTheOldestUp(t *testing.T) {
	for name, test := range map[string]struct {
		by        []wire.Seat
		committed [datadirtest.Lanes]uint64
		want      string
	}{
		"this broker keeps it waiting":   {[]wire.Seat{0}, [...]uint64{10, 10, 10}, "15 20 10 5"},
		"over f others do":               {[]wire.Seat{1, 2, 3}, [...]uint64{10, 10, 10}, "15 20 10 5"},
		"f others say that they do":      {[]wire.Seat{5, 6}, [...]uint64{10, 10, 10}, "20 15 10 5"},
		"it is slow by itself":           {nil, [...]uint64{10, 10, 10}, "20 15 10 5"},
		"f members hold their lanes far": {[]wire.Seat{0}, [...]uint64{0, 0, 15}, "20 15 10 5"},
	} {
		t.Run(name, func(t *testing.T) {
			c, log := newCluster(t, 200_000), new(strings.Builder)
			c.keptWaiting(test.by, test.committed)
			c.expectWhole(c.rejoin(log), 5*time.Second)
			if got := strings.Join(filled(log.String()), " "); got != test.want {
				t.Errorf("the chapters came as %s, and not as %s", got, test.want)
			}
		})
	}
}

func TestWhatAGroupWaitsForDoesNotGiveWayToLateEvents(t *testing.T) {
	var took []time.Duration
	for _, by := range [][]wire.Seat{{0}, {5, 6}} {
		c := newCluster(t, 1_000_000)
		c.keptWaiting(by, [...]uint64{10, 10, 10})
		n := c.rejoin(new(strings.Builder))
		n.repair.Behind(1)
		if !c.RunUntil(time.Minute, func() bool { return n.store.Latest().Height > 0 && n.store.Usage().MissingBlocks <= 10 }) {
			t.Fatal("the newer half of history did not come")
		}
		must(t, c.script.Verify(n.store, 10, blocks))
		took = append(took, c.Elapsed())
	}
	if took[0] > took[1]/2 {
		t.Errorf("with a group waiting and without, 30 MB took %v", took)
	}
}

func TestAnAwaitedBundleThatNobodyHasHoldsUpNoOtherHistory(t *testing.T) {
	c := newCluster(t, 1000)
	c.keptWaiting([]wire.Seat{0}, [...]uint64{10, 10, 10})
	var before int64 // the bundles of the first two chapters
	for _, o := range c.script.Blocks[:10] {
		before += int64(len(o.Bundles))
	}
	for id := range wire.Seat(4) {
		c.flip(id+1, "bundles", before*disk.Align+1000)
		c.flip(id+1, "bundles", before*disk.Align+1001) // a checksum would locate one bit
	}
	n := c.rejoin(new(strings.Builder))
	if c.recover(n, 2*time.Second) {
		t.Fatal("the damaged bundle was supplied")
	}
	must(t, c.script.Verify(n.store, 0, 10))
	must(t, c.script.Verify(n.store, 15, blocks))
}

func TestARefillSparesThePeersThatKeepAGroupWaiting(t *testing.T) {
	c := newCluster(t, 200_000)
	c.keptWaiting([]wire.Seat{1, 2, 3}, [...]uint64{10, 10, 10})
	n := c.rejoin(new(strings.Builder))
	c.expectWhole(n, 5*time.Second)
	var spared int
	for member := range wire.MemberID(3) {
		spared += n.Usage.ReadFrom(member + 1)
	}
	if other := n.Usage.ReadFrom(4); spared > other/4 {
		t.Errorf("three such peers supplied %d bytes, and the fourth %d", spared, other)
	}
}
