package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The owner asks for lane 0 from its start, which is on a disk that takes a minute.
func TestAFeedOwesOnlyWhatItsOwnerHasRoomForAndHasLongAwaited(t *testing.T) {
	ask := func(p *peer, id, credit uint64) {
		p.send(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Lane: 0, Id: id, Epoch: 1, Credit: credit}}})
	}
	for name, test := range map[string]struct {
		act  func(*rig, *peer)
		owes bool
	}{
		"it waits":             {func(_ *rig, p *peer) { ask(p, 1, plenty) }, true},
		"it asks for nothing":  {func(*rig, *peer) {}, false},
		"it gives no credit":   {func(_ *rig, p *peer) { ask(p, 1, 0) }, false},
		"it has been sent all": {func(r *rig, p *peer) { r.readTime = 0; ask(p, 1, plenty) }, false},
		"it takes no frames": {func(r *rig, p *peer) {
			p.subscribe(plenty, 1)
			r.append(10, 1)
			r.RunFor(50 * ms)
			p.send(&wire.FeedUp{MostWeight: new(uint64(1))})
			ask(p, 1, plenty)
		}, false},
		"its member reads too": {func(r *rig, p *peer) { r.reader(1).subscribe(plenty, 0); ask(p, 1, plenty) }, false},
		"another member reads": {func(r *rig, p *peer) { r.reader(2).subscribe(plenty, 0); ask(p, 1, plenty) }, true},
		"it keeps asking anew": {func(r *rig, p *peer) {
			for id := range uint64(6) {
				ask(p, id+1, plenty)
				r.RunFor(800 * ms)
			}
			ask(p, 0, 0)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			var told []*wire.Debt
			r := newRig(t, Config{Owes: func(debts *wire.Debts) { told = append(told, debts.Workers...) }})
			r.append(10, 0)
			r.RunFor(ms)
			r.feed.emptyCache()
			r.readTime = time.Minute
			p := r.worker()
			test.act(r, p)
			if r.RunFor(3 * time.Second); len(told) > 0 != test.owes {
				t.Fatalf("the feed owes %v", told)
			}
			for _, debt := range told {
				if debt.Worker != p.hello.Worker || !slices.Equal(debt.Lanes, []uint32{0}) || !slices.Equal(debt.Offsets, []uint64{0}) {
					t.Errorf("the feed owes %v", debt)
				}
			}
		})
	}
}

func TestAFeedTellsOfNoDebtBeforeTheSeventhRules(t *testing.T) {
	r := newRig(t, Config{Owes: func(debts *wire.Debts) { t.Errorf("the feed owes %v", debts) }}, func(c *wire.Cluster) { c.Rules = uint32(identity.SixthRules) })
	r.append(10, 0)
	r.RunFor(ms)
	r.feed.emptyCache()
	r.readTime = time.Minute
	r.worker().subscribe(plenty, 0)
	if r.RunFor(3 * time.Second); r.reads == 0 {
		t.Error("the owner did not wait for the disk")
	}
}

func TestAFeedWhoseSurveysComeLateTellsOfADebtAtEach(t *testing.T) {
	told := 0
	r := newRig(t, Config{Owes: func(*wire.Debts) { told++ }})
	r.append(10, 0)
	r.RunFor(ms)
	r.feed.emptyCache()
	r.readTime, r.machine.TimerLag = time.Minute, 2*statusPeriod
	r.worker().subscribe(plenty, 0)
	if r.RunFor(2 * time.Second); told == 0 {
		t.Fatal("it owes nothing after 2 s")
	}
	told = 0
	if r.RunFor(12 * statusPeriod); told != 4 {
		t.Errorf("it told of the debt at %d of four surveys", told)
	}
}
