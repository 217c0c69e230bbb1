package sweep

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

// emptyKeeper has nothing, and room for everything.
type emptyKeeper struct{ refilled func(*spoollink.Step) }

func (emptyKeeper) Survey(s *spoollink.Survey, done func(spoollink.Holdings)) {
	held := spoollink.Holdings{Capacity: 1 << 40, Room: 1 << 40, Memory: 1 << 30}
	for range s.Late {
		held.Lanes = append(held.Lanes, spoollink.Holding{End: math.MaxUint64})
	}
	done(held)
}

func (k emptyKeeper) Refill(s *spoollink.Step, done func(bool)) {
	k.refilled(s)
	done(true)
}

func TestOneLanesStepsFitAFrameBesideTheMostStores(t *testing.T) {
	const blocks = 70 // each with nearly 1 MB of the late lane, whose bytes are in the voter's own folder
	keys, folder := identitytest.New(4, 1).Cheap(), simhost.NewDisk(1).Mount()
	script := datadirtest.NewScript(keys, blocks, 2*blocks, 500_000)
	err := datadir.Create(folder, keys.Cluster.ID, 0)
	if err != nil {
		t.Fatal(err)
	}
	dir, err := datadir.Open(folder, keys.Cluster.ID, 0)
	if err == nil {
		err = script.Play(dir, 0, blocks)
	}
	if err != nil {
		t.Fatal(err)
	}
	events := 0
	measuring := emptyKeeper{func(s *spoollink.Step) {
		if size, most := proto.Size(s.Order()), spoollink.Channel.Down.Head; size > most {
			t.Errorf("a step has %d bytes, and a frame at most %d", size, most)
		}
		events += len(s.Stretches[0].Rows)
	}}
	world, trust := simhost.New(1), identity.NewTrust(keys.Cluster)
	p := world.Machine("voter").Start(trust, keys.Credential(0, identity.Broker))
	s := New(Config{Loop: p.Loop, Network: p.Network, Trust: trust, History: dir.History, Own: measuring, Keep: func([]lane.ID) {}})
	for range identity.MaxStores {
		s.keepers = append(s.keepers, &keeper{Keeper: measuring})
	}
	lanes := script.Blocks[blocks-1].Lanes
	s.ask(newSurvey(s.stamp, []group.Commits{{Topic: 1, From: []uint64{0}}}, lanes, lanes))
	if world.RunFor(time.Second); events != len(script.Events[0]) {
		t.Errorf("%d of %d events were swept", events, len(script.Events[0]))
	}
}
