package broker_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/sdk/health"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// damage flips two bits of some values in the files of one kind, while their servers are down.
func (l *loaded) damage(nodes []*brokertest.Node, kind string, values ...string) {
	spoil := func(p *simhost.Process) {
		p.Kill()
		names, _ := p.Machine.Disk.Mount().List()
		for _, name := range names {
			data, _ := disk.ReadFile(p.Machine.Disk.Mount(), name)
			for _, value := range values {
				if at := bytes.Index(data, []byte(value)); at >= 0 && strings.HasPrefix(name, kind) {
					spoilTwoBits(p.Machine.Disk, name, at)
				}
			}
		}
	}
	for id, n := range nodes {
		spoil(n.Process)
		l.Restart(wire.Seat(id))
		for k, store := range n.Stores {
			spoil(store)
			l.RestartStore(wire.Seat(id), k)
		}
	}
}

func (l *loaded) inForce() *identity.Cluster {
	admin, _ := l.Client(0, identity.Admin)
	info := l.request(admin, &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{}}}, 10*time.Second).GetCluster()
	c, err := l.Keys.Cluster.Instead(info.GetCluster())
	if err != nil {
		l.t.Fatal(err)
	}
	return c
}

// voteLost waits until the brokers all lack so many more events of the second topic, and has the members vote as the command does.
func (l *loaded) voteLost(events uint64) {
	l.t.Helper()
	c, next := l.inForce(), (*wire.Cluster)(nil)
	for waited := 0; next == nil; waited++ {
		answers := make([]*wire.BrokerStatus, len(l.Nodes))
		for id := range l.Nodes {
			answers[id] = l.status(id)
		}
		report := health.Judge(c, answers, make([]bool, len(answers)), l.Now())
		if gone, err := report.Lost(c, nil); err == nil && gone.Beyond(c.Lost()).Of(otherTopic).Events() == events && report.BearsOut(c, gone) == nil {
			next = control.Unchanged(c)
			identity.SetLost(next, gone)
		} else if l.RunFor(time.Second); waited == 60 {
			l.t.Fatalf("the brokers lack %v (%v), with the problems %v", gone, err, report.Problems)
		}
	}
	l.Carry(next, 0, 1, 2)
}

func (l *loaded) expectOther(want []string) {
	l.t.Helper()
	if got, err := l.readOther(uint64(len(want))); err != nil || !slices.Equal(got, want) {
		l.t.Fatalf("a reader gets %q and %v, not %q", got, err, want)
	}
}

func (l *loaded) awaitNoGaps() {
	l.t.Helper()
	l.Await("no broker has a gap", time.Minute, func() bool {
		return !slices.ContainsFunc(l.Nodes, func(n *brokertest.Node) bool { return n.Broker.Status().MissingBlocks > 0 })
	})
}

func (l *loaded) sendOther(value string) {
	if _, _, err := l.producer.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: otherTopic}, Value: []byte(value)}}); err != nil {
		l.t.Fatal(err)
	}
}

// appendOthers gives the second topic some values, each in a bundle with one event of the first.
func (l *loaded) appendOthers(values []string) {
	for _, value := range values {
		l.sendOther(value)
		l.appendMany(1, 1)
	}
}

func numbered(count int) (values []string) {
	for i := range count {
		values = append(values, fmt.Sprintf("the event numbered %02d", i))
	}
	return values
}

func (l *loaded) expectSound(m *simhost.Machine) {
	l.t.Helper()
	if found, err := datadir.Inspect(m.Disk.Mount(), func(_, _ int) error { return nil }); err != nil || len(found.Problems) > 0 {
		l.t.Errorf("the folder has %+v, %v", found, err)
	}
}

// restoreFrom leaves only a backup, at the last broker.
func (l *loaded) restoreFrom(backup *simhost.Machine) {
	l.recoverFrom(backup)
	l.awaitNoGaps()
}

func (l *loaded) recoverFrom(backup *simhost.Machine) {
	for _, n := range l.Nodes {
		n.Kill()
	}
	l.Nodes[3].Machine.Disk.Restore(backup.Disk.Snapshot())
	l.Restart(3)
	l.wipe(0, 1, 2)
	l.RunFor(10 * time.Second)
	l.apply(l.plan(3))
	l.Await("every broker votes", time.Minute, l.AllVoting)
	l.Reopen()
}

// One step has two holes in a lane, so no hash of the seal's leads to the events between them.
func TestTheEventsAroundHolesOutliveTheirChapterAndEveryDisk(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rules  identity.Rules
		stores int
	}{"plain": {identity.FifthRules, 0}, "with stores": {identity.FifthRules, 1}, "sealed before the upgrade": {identity.FourthRules, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startTwoTopics(t, func(config *wire.Cluster) {
				config.Groups, config.Rules = nil, uint32(c.rules)
				identitytest.Stores(c.stores)(config)
			})
			want := numbered(8)
			l.appendOthers(want)
			l.appendMany(40, 100_000)
			if c.rules < identity.FifthRules {
				l.Carry(control.Upgraded(l.Keys.Cluster, identity.FifthRules), 0, 1, 2)
			}
			l.damage(l.Nodes, "bundles-", want[2], want[5], want[7])
			want[2], want[5], want[7] = "lost", "lost", "lost"
			l.voteLost(3)
			l.expectOther(want)
			l.awaitNoGaps()
			backup := l.Machine("backup")
			l.Backup(backup)
			if l.Backup(backup).Mended {
				t.Error("the backup took its holes for damage")
			}
			l.expectSound(backup)

			l.appendMany(150, 100_000)
			if l.awaitNoGaps(); len(l.extracts()) == 0 {
				t.Fatal("the chapter is still there")
			}
			l.expectExtracted(8)
			l.replaceEveryDisk()
			l.expectOther(want)
			l.Backup(backup)
			if c.stores == 0 && c.rules == identity.FifthRules {
				l.restoreFrom(backup)
				l.expectOther(want)
			}
		})
	}
}

// The second of three extracts is damaged everywhere, and with it the hash that proves the first.
func TestTheExtractsAroundALostOneOutliveEveryDisk(t *testing.T) {
	t.Parallel()
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups = nil })
	want, times := numbered(6), []int64{}
	for values := range slices.Chunk(want, 2) {
		times = append(times, l.Now().UnixNano())
		l.appendOthers(values)
		l.appendMany(30, 100_000)
	}
	l.appendMany(120, 100_000)
	if len(l.extracts()) != 3 {
		t.Fatalf("the extracts are %v", l.extracts())
	}
	l.damage(l.Nodes, "extract-", want[3])
	want[2], want[3] = "lost", "lost"
	l.voteLost(2)
	l.awaitNoGaps()
	l.replaceEveryDisk()
	l.expectOther(want)
	for i, at := range times {
		q := &wire.OffsetsQuery{Topic: otherTopic, Time: at, Lanes: []*wire.LaneRange{{To: 6}}}
		// Nothing dates the lost events, so a read from just after them may begin with them.
		if got := l.ask(&wire.Query{Question: &wire.Query_Offsets{Offsets: q}}).Offsets[0]; got != uint64(2*i) {
			t.Errorf("the time of step %d gives offset %d", i, got)
		}
	}
	ledger := &wire.Query{Question: &wire.Query_Records{Records: &wire.RecordsQuery{Topic: otherTopic, Group: "audit"}}}
	if answer := l.ask(ledger); !strings.Contains(answer.GetRefusal().GetReason(), "lost") {
		t.Errorf("a ledger with a hole is given as %v", answer)
	}
	backup := l.Machine("backup")
	l.Backup(backup)
	l.expectSound(backup)
	l.appendMany(30, 100_000) // so that a checkpoint has the vote
	l.expectSound(l.Nodes[0].Machine)
	l.Backup(backup)
	l.restoreFrom(backup)
	l.expectOther(want)
}

// spoilChapter damages beyond repair, in the same way on each disk, the chapter that has a block.
func (l *loaded) spoilChapter(height uint64, inSummary bool, machines ...*simhost.Machine) {
	for _, m := range machines {
		names, _ := m.Disk.Mount().List()
		for _, name := range names {
			var after, upTo uint64
			if n, _ := fmt.Sscanf(name, "chapter-%d-%d", &after, &upTo); n == 2 && after < height && height <= upTo {
				file, _ := disk.ReadFile(m.Disk.Mount(), name)
				at := int64(len(file) - 20)
				if inSummary {
					at = 20
				}
				m.Disk.FlipBit(name, at)
				m.Disk.FlipBit(name, at+1)
			}
		}
	}
}

// inThreeChapters gives each two events of the second topic, and returns a block of each, and a time before each.
func (l *loaded) inThreeChapters() (values []string, heights []uint64, times []int64) {
	values = numbered(6)
	for two := range slices.Chunk(values, 2) {
		times = append(times, l.Now().UnixNano())
		l.appendOthers(two)
		heights = append(heights, l.status(0).Executed)
		l.appendMany(12, 100_000)
	}
	return values, heights, times
}

func TestAChapterThatIsLostEverywhereCanBeVotedLost(t *testing.T) {
	t.Parallel()
	for which := range 3 {
		t.Run(fmt.Sprint(which), func(t *testing.T) {
			t.Parallel()
			l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups = nil })
			want, heights, times := l.inThreeChapters()
			for id, n := range l.Nodes {
				n.Kill()
				l.spoilChapter(heights[which], true, n.Machine)
				defer l.expectSound(l.Nodes[id].Machine)
			}
			l.damage(l.Nodes, "") // a restart
			want[2*which], want[2*which+1] = "lost", "lost"
			l.voteLost(2)
			expect := func() {
				t.Helper()
				l.awaitNoGaps()
				l.expectOther(want)
				for i, at := range times {
					q := &wire.OffsetsQuery{Topic: otherTopic, Time: at, Lanes: []*wire.LaneRange{{To: 6}}}
					if got := l.ask(&wire.Query{Question: &wire.Query_Offsets{Offsets: q}}); !slices.Equal(got.Offsets, []uint64{uint64(2 * i)}) {
						t.Errorf("the time of step %d gives %v", i, got)
					}
				}
				ledger := &wire.Query{Question: &wire.Query_Records{Records: &wire.RecordsQuery{Topic: otherTopic, Group: "audit"}}}
				if answer := l.ask(ledger); !strings.Contains(answer.GetRefusal().GetReason(), "lost") {
					t.Errorf("a ledger with a hole is given as %v", answer)
				}
			}
			expect()
			l.replaceEveryDisk()
			expect()
			backup := l.Machine("backup")
			l.Backup(backup)
			l.expectSound(backup)
			l.restoreFrom(backup)
			expect()
		})
	}
}

func TestRetentionGoesOnPastALostChapter(t *testing.T) {
	t.Parallel()
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups = nil })
	want, heights, _ := l.inThreeChapters()
	for _, n := range l.Nodes {
		n.Kill()
		l.spoilChapter(heights[1], false, n.Machine)
	}
	l.damage(l.Nodes, "")
	want[2], want[3] = "lost", "lost"
	l.voteLost(2)
	for range 15 {
		l.appendMany(10, 100_000)
		l.expectOther(want)
	}
	if l.awaitNoGaps(); len(l.extracts()) != 2 {
		t.Errorf("the extracts are %v", l.extracts())
	}
}

func TestTheChaptersBeforeADamagedOneSpreadFromTheOnlyBackup(t *testing.T) {
	t.Parallel()
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups = nil })
	want, heights, _ := l.inThreeChapters()
	backup := l.Machine("backup")
	l.Backup(backup)
	l.spoilChapter(heights[1], false, backup)
	l.recoverFrom(backup)
	want[2], want[3] = "lost", "lost"
	l.voteLost(2)
	l.awaitNoGaps()
	l.expectOther(want)
}

// Only an answer of "removed" sends a query on to the archive.
func TestWhatCameBeforeTheOldestKeptStepIsNotLostWithIt(t *testing.T) {
	t.Parallel()
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups, c.Topics[1].RetentionAge = nil, int64(4*time.Second) })
	values := numbered(3)
	l.appendOthers(values[:1])
	l.RunFor(10 * time.Second)
	next := control.Unchanged(l.inForce())
	next.Topics[1].RetentionAge = int64(time.Hour)
	l.Carry(next, 0, 1, 2)
	for i := 1; i < 3; i++ {
		l.appendOthers(values[i : i+1])
		l.appendMany(75, 100_000)
	}
	l.damage(l.Nodes, "extract-", values[1])
	l.voteLost(1)
	l.awaitNoGaps()
	q := &wire.EventQuery{Topic: otherTopic}
	if got := l.ask(&wire.Query{Question: &wire.Query_Event{Event: q}}); !got.Trimmed {
		t.Errorf("the first event gives %v", got)
	}
}

func TestATimeAmongTheEventsOfALostExtractGivesNoCut(t *testing.T) {
	t.Parallel()
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups = nil })
	want, ends := numbered(6), []int64{}
	for values := range slices.Chunk(want, 2) {
		l.appendOthers(values)
		ends = append(ends, l.Now().UnixNano())
		l.appendMany(30, 100_000)
	}
	l.appendMany(120, 100_000)
	l.damage(l.Nodes, "extract-", want[3])
	l.voteLost(2)
	l.awaitNoGaps()
	for i, cut := range [][]uint64{{2}, nil, {6}} {
		q := &wire.OffsetsQuery{Topic: otherTopic, Time: ends[i], Lanes: []*wire.LaneRange{{To: 6}}, Exact: true}
		if got := l.ask(&wire.Query{Question: &wire.Query_Offsets{Offsets: q}}); !slices.Equal(got.Offsets, cut) || (cut == nil) != (got.Refusal != nil) {
			t.Errorf("the time after step %d gives %v", i, got)
		}
	}
}

// A proposal takes what every broker lacks, so one that names the extract and not its events keeps those out of it.
func TestAVoteOnAnExtractThatLeavesOutItsEventsCanBeFollowedByAnother(t *testing.T) {
	t.Parallel()
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups = nil })
	want := numbered(6)
	for values := range slices.Chunk(want, 2) {
		l.appendOthers(values)
		l.appendMany(30, 100_000)
	}
	l.appendMany(120, 100_000)
	l.damage(l.Nodes, "extract-", want[3])
	var lacked lost.Set
	l.Await("a broker lacks the extract", time.Minute, func() bool {
		lacked, _ = lost.Parse(l.Nodes[0].Broker.Status().Lacking)
		return len(lacked.Steps) > 0
	})
	next := control.Unchanged(l.inForce())
	identity.SetLost(next, lost.Set{Steps: lacked.Steps})
	l.Carry(next, 0, 1, 2)
	l.awaitNoGaps()
	l.RunFor(time.Minute)

	want[2], want[3] = "lost", "lost"
	l.voteLost(2)
	l.expectOther(want)
	l.Await("no broker lacks anything", time.Minute, func() bool {
		return !slices.ContainsFunc(l.Nodes, func(n *brokertest.Node) bool { return len(n.Broker.Status().Lacking) > 0 })
	})
}

// Its first block waits for the store, and meanwhile it seeks the extract in vain.
func TestABrokerThatLacksAnExtractStartsBeforeItsStoreAndItsPeers(t *testing.T) {
	t.Parallel()
	l := startTwoTopics(t, func(c *wire.Cluster) {
		c.Groups = nil
		identitytest.Stores(1)(c)
	})
	l.appendOthers(numbered(2))
	l.appendMany(150, 100_000)
	for _, n := range l.Nodes {
		n.Kill()
		n.Stores[0].Kill()
	}
	if err := disk.Discard(l.Nodes[3].Machine.Disk.Mount(), l.extracts()[0]); err != nil {
		t.Fatal(err)
	}
	l.Restart(3)
	l.RunFor(time.Minute)

	for id := range wire.Seat(4) {
		if l.RestartStore(id, 0); id != 3 {
			l.Restart(id)
		}
	}
	l.Await("it has the extract again", time.Minute, func() bool { return l.AllVoting() && len(l.extracts()) == 1 })
	l.expectOther(numbered(2))
}

// No vote can name a bundle whose events have all expired, though its chapter stays for another topic.
func TestALostBundleWithNoKeptEventNeedsNoVote(t *testing.T) {
	t.Parallel()
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups, c.Topics[1].RetentionAge = nil, int64(2*time.Second) })
	values := numbered(1)
	l.appendMany(3, 100_000)
	l.sendOther(values[0])
	l.RunFor(50 * time.Millisecond)
	l.appendMany(20, 100_000)
	l.RunFor(10 * time.Second)
	l.damage(l.Nodes, "bundles-", values[0])
	l.Await("the damage is found", time.Minute, func() bool { return l.status(0).MissingBlocks > 0 })
	l.Backup(l.Machine("backup"))
	l.awaitNoGaps()
}

func TestTheExtractsBeforeADamagedOneSpreadFromTheOnlyBackup(t *testing.T) {
	t.Parallel()
	l, want := startTwoTopics(t, func(c *wire.Cluster) { c.Groups = nil }), numbered(3)
	for i := range want {
		l.appendOthers(want[i : i+1])
		l.appendMany(30, 100_000)
	}
	l.appendMany(120, 100_000)
	backup := l.Machine("backup")
	l.Backup(backup)
	name := backup.Disk.Find([]byte(want[1]))
	data, _ := disk.ReadFile(backup.Disk.Mount(), name)
	backup.Disk.FlipBit(name, int64(bytes.Index(data, []byte(want[1]))))
	l.recoverFrom(backup)
	l.voteLost(1)
	l.awaitNoGaps()
	l.expectOther([]string{want[0], "lost", want[2]})
}
