package salvage_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/survey"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/tool/salvage"
)

var firstLane = lane.ID{Topic: identitytest.TopicID}

// stopped is a cluster whose brokers were killed after so many events, the last few above the last checkpoint.
type stopped struct {
	*brokertest.Cluster
	t      *testing.T
	values []string
	plans  []*wire.SignedRecovery
	// These are in the cluster file.
	chain *identity.Chain
	filed control.Recoveries
}

func start(t *testing.T, rules uint32, edits ...func(*wire.Cluster)) *stopped {
	keys := identitytest.New(4, 1, append([]func(*wire.Cluster){func(c *wire.Cluster) {
		c.Rules, c.Groups = rules, nil
		c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30, CheckpointBytes: 200_000}
	}}, edits...)...)
	return &stopped{Cluster: brokertest.Start(t, keys.Cheap(), 1), t: t}
}

func (s *stopped) open() (p *producer.Producer) {
	core, _ := s.Client(0, identity.Producer)
	closed := false
	producer.Open(producer.Config{Client: core}, time.Minute, func(opened *producer.Producer, err error) {
		p, closed = opened, errors.Is(err, client.ErrAwaitsReopening)
	})
	if s.Await("the producer opens", 5*time.Second, func() bool { return p != nil || closed }); closed {
		s.Reopen()
		return s.open()
	}
	return p
}

// produce opens a producer, and returns a way to append an event of some size and wait for it.
func (s *stopped) produce(prefix string, id lane.ID) (add func(size int)) {
	p := s.open()
	return func(size int) {
		value := fmt.Sprintf("%s%-*d", prefix, size, len(s.values))
		ticket, _, err := p.Add(nil, []lane.Fields{{Lane: id, Value: []byte(value)}})
		if err != nil {
			s.t.Fatal(err)
		}
		s.Await("an acknowledgement", 5*time.Second, func() bool {
			select {
			case <-ticket.Done():
				return true
			default:
				return false
			}
		})
		if id == firstLane {
			s.values = append(s.values, value)
		}
	}
}

func (s *stopped) stop() {
	for _, n := range s.Nodes {
		n.Kill()
	}
}

func run(t *testing.T, prefix string, events int, rules uint32) *stopped {
	s := start(t, rules)
	add := s.produce(prefix, firstLane)
	for range events {
		add(40_000)
	}
	s.RunFor(500 * time.Millisecond)
	checkpoint := s.Nodes[0].Broker.Status().Checkpoint
	add(1)
	add(1)
	s.RunFor(300 * time.Millisecond)
	if now := s.Nodes[0].Broker.Status().Checkpoint; now != checkpoint {
		t.Fatalf("the last events are under the checkpoint of height %d", now)
	}
	s.stop()
	return s
}

func (s *stopped) disk(id int) *simhost.Disk { return s.Nodes[id].Machine.Disk }

// export returns the first lane's values by offset, with "" for those left out.
func (s *stopped) export(disks ...*simhost.Disk) (values, doubts []string) {
	s.t.Helper()
	var views []*datadir.View
	for _, d := range disks {
		view, err := datadir.OpenView(d.Mount())
		if err != nil {
			s.t.Fatal(err)
		}
		views = append(views, view)
	}
	h, err := salvage.Open(cmp.Or(s.chain, identity.NewChain(s.Keys.Cluster)), s.filed, views, s.Keys.Cluster.Topic(firstLane.Topic).GetName())
	if err == nil {
		err = h.Lane(s.t.Context(), firstLane, func(r lane.Run) error {
			values = append(values, make([]string, int(r.Before.End)-len(values))...)
			for _, e := range r.Entries {
				_, value := e.Event.KeyValue()
				values = append(values, string(value))
			}
			return nil
		})
	}
	for n := uint32(1); err == nil && n < s.Keys.Cluster.Topic(firstLane.Topic).GetLanes(); n++ {
		err = h.Lane(s.t.Context(), lane.ID{Topic: firstLane.Topic, Number: n}, func(lane.Run) error { return nil })
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return values, h.Doubts()
}

func (s *stopped) expectAll(disks ...*simhost.Disk) {
	s.t.Helper()
	if values, doubts := s.export(disks...); !slices.Equal(values, s.values) || len(doubts) > 0 {
		s.t.Errorf("got %d events, not the %d that were appended, and the doubts %q", len(values), len(s.values), doubts)
	}
}

func (s *stopped) removeChapter(id, nth int) {
	s.t.Helper()
	folder := s.disk(id).Mount()
	names, err := folder.List()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "chapter") })
	if err != nil || folder.Remove(names[nth]) != nil {
		s.t.Fatal("cannot remove a file: ", err)
	}
}

func TestOneFolderProvesEveryEventByTheSignaturesInIt(t *testing.T) {
	t.Parallel()
	for _, rules := range []uint32{0, 2} {
		for _, events := range []int{0, 21} {
			s := run(t, "a", events, rules)
			s.expectAll(s.disk(2))
		}
	}
}

// An idle relay sends empty bundles, so even a cluster that nobody writes to can stop amid a block.
func TestAnUndecidedBlockIsADoubtOnlyIfItHasEvents(t *testing.T) {
	s := start(t, uint32(identity.NewestRules))
	p, copied := s.open(), s.Machine("copy").Disk
	doubtsAtEachWrite := func(span time.Duration) (all []string) {
		seen := 0
		s.RunUntil(span, func() bool {
			if changes := s.disk(0).Changes(); changes != seen {
				seen = changes
				copied.Restore(s.disk(0).Snapshot())
				_, doubts := s.export(copied)
				all = append(all, doubts...)
			}
			return false
		})
		return all
	}
	if doubts := doubtsAtEachWrite(control.StreamIdle / 4); len(doubts) > 0 {
		t.Errorf("with no event, the doubts were %q", doubts)
	}
	if _, _, err := p.Add(nil, []lane.Fields{{Lane: firstLane}}); err != nil {
		t.Fatal(err)
	}
	if doubts := doubtsAtEachWrite(time.Second); !strings.Contains(fmt.Sprint(doubts), "may have been decided") {
		t.Errorf("with an event, the doubts were %q", doubts)
	}
}

func TestFoldersMakeUpForEachOthersGaps(t *testing.T) {
	t.Parallel()
	s := run(t, "a", 21, 2)
	s.removeChapter(0, 1)
	s.removeChapter(1, 2)
	s.expectAll(s.disk(0), s.disk(1))
}

func TestAGapInEveryFolderIsNamedAndTheRestIsExported(t *testing.T) {
	t.Parallel()
	s := run(t, "a", 21, 2)
	s.removeChapter(0, 1)
	s.removeChapter(1, 1)
	for _, disks := range [][]*simhost.Disk{{s.disk(0)}, {s.disk(0), s.disk(1)}} {
		values, doubts := s.export(disks...)
		first, after := slices.Index(values, ""), slices.Index(values, "")
		for after >= 0 && values[after] == "" {
			after++
		}
		// The checkpoint proves what follows the gap, but what precedes it takes f+1 folders.
		if want := fmt.Sprintf("offsets %d to %d of lane 0", first, after-1); first < 0 || (first > 0) != (len(disks) > 1) ||
			len(doubts) != 1 || !strings.HasPrefix(doubts[0], want) || !slices.Equal(values[:first], s.values[:first]) || !slices.Equal(values[after:], s.values[after:]) {
			t.Errorf("%d folders gave %d events, with a gap from %d to %d, and the doubts %q", len(disks), len(values), first, after, doubts)
		}
	}
}

func TestAForgedFolderIsNotBelieved(t *testing.T) {
	t.Parallel()
	s, other := run(t, "a", 21, 2), run(t, "b", 31, 2)
	// A forger has other events under sound checksums and hashes, but not the others' signatures.
	forged := other.without(other.disk(0), "votes")
	values, doubts := s.export(forged, s.disk(1))
	if !slices.Equal(values, s.values) || len(doubts) != 1 || !strings.Contains(doubts[0], "nothing proves") || !strings.Contains(doubts[0], "a cluster file of its time") {
		t.Errorf("got %d events, not the %d that were appended, and the doubts %q", len(values), len(s.values), doubts)
	}
	if values, _ := s.export(forged); len(values) > 0 {
		t.Errorf("the forged folder alone proved %d events", len(values))
	}
}

// recoverFromLast starts the other brokers on empty disks, and applies a plan.
func (s *stopped) recoverFromLast() {
	s.restartAroundLast()
	s.apply(s.plan())
}

func (s *stopped) restartAroundLast() {
	const survivor = 3
	for id := range wire.MemberID(len(s.Nodes)) {
		if id != survivor {
			s.disk(int(id)).Wipe()
		}
		s.Restart(wire.Seat(id))
	}
	s.RunFor(2 * time.Second)
}

// plan returns one that is signed.
func (s *stopped) plan() (plan *recovery.Plan) {
	admin, _ := s.Client(0, identity.Admin)
	survey.Gather(admin, s.plans, time.Second, func(p *recovery.Plan, _ []error, err error) {
		for member := wire.MemberID(0); member < 3 && err == nil; member++ {
			err = p.Sign(s.Keys.Credential(member, identity.Admin), s.Now())
		}
		if err != nil {
			s.t.Fatal(err)
		}
		plan, s.plans = p, append(s.plans, p.Signed(s.Now()))
	})
	s.Await("the plan is made", 5*time.Second, func() bool { return plan != nil })
	return plan
}

func (s *stopped) apply(p *recovery.Plan) {
	var plan *recovery.Plan
	admin, _ := s.Client(0, identity.Admin)
	survey.Deliver(admin, p, time.Second, func([]error) { plan = p })
	s.Await("the plan is applied", 5*time.Second, func() bool { return plan != nil })
}

func TestAHistoryThatARecoveryGaveUpIsExportedOnlyByItself(t *testing.T) {
	t.Parallel()
	s := start(t, 2)
	add := s.produce("a", firstLane)
	add(1)
	s.RunFor(300 * time.Millisecond)
	s.Nodes[3].Kill()
	for range 200 {
		add(4000)
	}
	s.RunFor(time.Second)
	s.stop()
	old, givenUp := simhost.NewDisk(0), slices.Clone(s.values)
	old.Restore(s.disk(0).Snapshot())

	s.recoverFromLast()
	s.Await("every broker votes", 10*time.Second, s.AllVoting)
	s.values = s.values[:1]
	s.produce("b", firstLane)(1)
	s.RunFor(300 * time.Millisecond)
	s.stop()
	values, doubts := s.export(old, s.disk(3))
	if !slices.Equal(values, s.values) || len(doubts) != 1 || !strings.Contains(doubts[0], "recovery gave up") {
		t.Errorf("got %d events, not the %d that stand, and the doubts %q", len(values), len(s.values), doubts)
	}
	s.values = givenUp
	s.expectAll(old)
}

// stopAfterTwoEvents appends two events, the second while broker 3 is down, and lets that catch up.
func (s *stopped) stopAfterTwoEvents(loseBundle bool) {
	add := s.produce("a", firstLane)
	add(1)
	s.RunFor(300 * time.Millisecond)
	s.Nodes[3].Kill()
	withoutBundle := s.disk(3).Snapshot()
	add(1)
	s.Restart(3)
	s.RunFor(time.Second)
	s.stop()
	if !loseBundle {
		return
	}
	// Broker 3 has the block, and had not stored its bundle yet.
	before := simhost.NewDisk(0)
	before.Restore(withoutBundle)
	from, to := before.Mount(), s.disk(3).Mount()
	names, _ := from.List()
	for _, name := range names {
		if strings.HasPrefix(name, "bundles") {
			content, err := disk.ReadFile(from, name)
			if err != nil || disk.WriteFile(to, name, content) != nil {
				s.t.Fatal("cannot copy ", name)
			}
		}
	}
}

func TestIfEveryCopyOfABundleIsLostThePlanShowsItAndTheRestIsExported(t *testing.T) {
	t.Parallel()
	s := start(t, 2)
	s.stopAfterTwoEvents(true)
	s.restartAroundLast()
	if plan := s.plan(); !plan.Statement.GetGiveUp() {
		t.Errorf("the plan gives up no block, and keeps those up to %d", plan.Top())
	}
	s.stop()
	values, doubts := s.export(s.disk(3))
	if !slices.Equal(values, s.values[:1]) || len(doubts) != 1 || !strings.Contains(doubts[0], "no folder has bundle") {
		t.Errorf("got %q and the doubts %q", values, doubts)
	}
}

func TestEventsThatOutliveTheirChaptersAreExported(t *testing.T) {
	t.Parallel()
	s := start(t, 2, func(c *wire.Cluster) {
		brief := proto.CloneOf(c.Topics[0])
		brief.Id, brief.Name, brief.RetentionAge = uint32(len(c.Topics)+1), "brief", int64(time.Second)
		c.Topics, c.Settings.RetentionBytes = append(c.Topics, brief), 16<<20
	})
	kept := s.produce("a", firstLane)
	brief := s.produce("b", lane.ID{Topic: wire.TopicID(s.Keys.Cluster.TopicNamed("brief").GetId())})
	for range 20 {
		kept(10)
		brief(100_000)
	}
	s.RunFor(8 * time.Second)
	kept(10)
	s.RunFor(300 * time.Millisecond)
	s.stop()
	names, _ := s.disk(1).Mount().List()
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "extract") }) {
		t.Fatalf("there is no extract among %q", names)
	}
	s.expectAll(s.disk(1))
}

func TestEventsAreExportedFromStoresFolders(t *testing.T) {
	s := start(t, uint32(identity.ThirdRules), identitytest.Stores(2), func(c *wire.Cluster) { c.Topics[0].Lanes = 8 })
	for n := range uint32(7) {
		s.produce("", lane.ID{Topic: firstLane.Topic, Number: n + 1})(1)
	}
	add := s.produce("", firstLane)
	for range 23 {
		add(40_000)
	}
	s.RunFor(300 * time.Millisecond)
	s.stop()
	storesOf := func(id int) (disks []*simhost.Disk) {
		for _, p := range s.Nodes[id].Stores {
			p.Kill()
			disks = append(disks, p.Machine.Disk)
		}
		return disks
	}
	voters := []*simhost.Disk{s.disk(0), s.disk(1)}
	s.expectAll(slices.Concat(storesOf(1), voters)...)
	s.expectAll(slices.Concat(voters, storesOf(3))...) // of a member whose broker's folder is lost
	// The cause comes last, and no line for each lane hides it.
	if values, doubts := s.export(voters...); len(values) > 0 || len(doubts) > 4 || !strings.Contains(doubts[0], "in 8 ranges") ||
		!strings.Contains(doubts[len(doubts)-1], "the folders of 0 of its 2 were given") {
		t.Errorf("without the stores, it exported %d events, with the doubts %q", len(values), doubts)
	}
}

func TestALaterVotersFolderIsExportedWithTheFirstClusterFile(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	next := s.Keys.Cluster.Unchanged()
	if err := identity.Admit(next, s.Keys.Member(4)); err != nil {
		t.Fatal(err)
	}
	s.Carry(next, 0, 1, 2)
	s.RunFor(time.Second)
	var file *identity.Chain
	admin, _ := s.Client(0, identity.Admin)
	admin.Export(identity.NewChain(s.Keys.Cluster), 5*time.Second, func(chain *identity.Chain, _ error) { file = chain })
	s.Await("an export", 10*time.Second, func() bool { return file != nil })
	s.Join(file)
	s.produce("paid-", firstLane)(100)
	s.RunFor(5 * time.Second)
	s.stop()
	s.expectAll(s.disk(0), s.disk(1), s.disk(4))
}
