package sweep

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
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

func (emptyKeeper) OnLoss(func()) {}

func (emptyKeeper) OnWait(func()) {}

// lateSweep has surveyed a group that has committed nothing of a lane, whose events are in the voter's own folder. It returns their number.
func lateSweep(t *testing.T, blocks, eventBytes int, own spoollink.Keeper, homes int) (*simhost.World, int) {
	keys, folder := identitytest.New(4, 1).Cheap(), simhost.NewDisk(1).Mount()
	script := datadirtest.NewScript(keys, blocks, 2*blocks, eventBytes)
	err := datadir.Create(folder, keys.Cluster.ID, 0)
	if err != nil {
		t.Fatal(err)
	}
	dir, err := datadir.Open(folder, keys.Cluster.ID, 0)
	if err == nil {
		err = script.Play(dir, 0, uint64(blocks))
	}
	if err != nil {
		t.Fatal(err)
	}
	world, trust := simhost.New(1), identity.NewTrust(keys.Cluster)
	p := world.Machine("voter").Start(trust, keys.Credential(0, identity.Broker))
	s := New(Config{Loop: p.Loop, Network: p.Network, Trust: trust, History: dir.History, Own: own, Keep: func([]lane.ID) {}})
	for range homes {
		s.add(own)
	}
	s.serving, s.views, s.commits = true, []*state.LaneView{script.Blocks[blocks-1].Lanes}, []group.Commits{{Topic: 1, From: []uint64{0}, Idle: true}}
	s.survey()
	return world, len(script.Events[0])
}

func TestOneLanesStepsFitAFrameBesideTheMostStores(t *testing.T) {
	const blocks = 70 // each with nearly 1 MB of the late lane
	events := 0
	measuring := emptyKeeper{func(s *spoollink.Step) {
		if size, most := proto.Size(s.Order()), spoollink.Channel.Down.Head; size > most {
			t.Errorf("a step has %d bytes, and a frame at most %d", size, most)
		}
		events += len(s.Stretches[0].Rows)
	}}
	world, late := lateSweep(t, blocks, 500_000, measuring, identity.MaxStores)
	if world.RunFor(time.Second); events != late {
		t.Errorf("%d of %d events were swept", events, late)
	}
}

// losingKeeper is as empty after a loss as it was at first.
type losingKeeper struct {
	emptyKeeper
	lost func()
}

func (k *losingKeeper) OnLoss(lost func()) { k.lost = lost }

func TestWhatASpoolLosesIsSweptAgainAtOnce(t *testing.T) {
	events, k := 0, &losingKeeper{}
	k.refilled = func(s *spoollink.Step) { events += len(s.Stretches[0].Rows) }
	world, late := lateSweep(t, 4, 1000, k, 0)
	for range 2 {
		if world.RunFor(100 * time.Millisecond); events != late {
			t.Fatalf("%d of %d events were swept", events, late)
		}
		events = 0
		k.lost()
	}
}

// goingKeeper goes as it is sent its first step, and loses whatever it is sent until the next survey.
type goingKeeper struct {
	losingKeeper
	gone, back bool
}

func (k *goingKeeper) Survey(s *spoollink.Survey, done func(spoollink.Holdings)) {
	k.back = k.gone
	k.emptyKeeper.Survey(s, done)
}

func TestAStepThatWasBeingReadWhenItsKeeperWentIsSweptAgainAtOnce(t *testing.T) {
	events, k := 0, &goingKeeper{}
	k.refilled = func(s *spoollink.Step) {
		if k.back {
			events += len(s.Stretches[0].Rows)
		} else if !k.gone {
			k.gone = true
			k.lost()
		}
	}
	world, late := lateSweep(t, 12, 500_000, k, 0)
	if world.RunFor(time.Second); events != late {
		t.Errorf("%d of %d events were swept", events, late)
	}
}

type waitingKeeper struct {
	emptyKeeper
	waits   func()
	surveys int
}

func (k *waitingKeeper) OnWait(waits func()) { k.waits = waits }

func (k *waitingKeeper) Survey(s *spoollink.Survey, done func(spoollink.Holdings)) {
	k.surveys++
	k.emptyKeeper.Survey(s, done)
}

func TestAnOwnerThatBeginsToWaitIsSurveyedSoonButNoOftenerThanTheLeastRest(t *testing.T) {
	k := &waitingKeeper{emptyKeeper: emptyKeeper{func(*spoollink.Step) {}}}
	world, _ := lateSweep(t, 4, 1000, k, 0)
	world.RunFor(time.Second)
	k.surveys = 0
	for range 100 {
		k.waits()
		world.RunFor(leastRest / 10)
	}
	if k.surveys < 5 || k.surveys > 10 {
		t.Errorf("%d surveys followed", k.surveys)
	}
}
