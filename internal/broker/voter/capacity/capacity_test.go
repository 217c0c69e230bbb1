package capacity_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/capacity"
)

// member is stores whose strain is that of a queue, seen late and with noise. At full speed and even shares they are half busy.
type member struct {
	stores []*capacity.Store
	speeds []float64
	lag    []float64
	rand   *rand.Rand
}

func newMember(seed uint64, speeds ...float64) *member {
	m := &member{speeds: speeds, lag: make([]float64, len(speeds)), rand: rand.New(rand.NewPCG(seed, 0))}
	for range speeds {
		m.stores = append(m.stores, &capacity.Store{})
	}
	return m
}

func (m *member) shares() (shares []float64, total float64) {
	for _, s := range m.stores {
		shares, total = append(shares, s.Share()), total+s.Share()
	}
	return shares, total
}

// run returns the least and the most that the first store was busy.
func (m *member) run(d time.Duration) (least, most float64) {
	var first []float64
	for range d / capacity.Step {
		shares, total := m.shares()
		for i, s := range m.stores {
			busy := 0.5 * shares[i] / total * float64(len(shares)) / m.speeds[i]
			if i == 0 {
				first = append(first, busy)
			}
			wait := min(0.1/m.speeds[i]*busy/max(1-busy, 0.01), 13) * (0.5 + m.rand.Float64())
			m.lag[i] += (wait - m.lag[i]) / 5
			s.Strain = capacity.Strain(m.lag[i])
		}
		capacity.Judge(m.stores)
	}
	return slices.Min(first), slices.Max(first)
}

func TestASlowStoreSettlesAtWhatItCanCarryAndGetsItsShareBack(t *testing.T) {
	for seed := range uint64(50) {
		m := newMember(seed, 1.0/3, 1, 1, 1, 1, 1)
		m.run(30 * time.Second)
		if least, most := m.run(5 * time.Minute); least < 0.4 || most > 0.9 {
			t.Errorf("seed %d: it was from %.2f to %.2f busy", seed, least, most)
		}
		m.speeds[0] = 1
		if m.run(time.Second); m.stores[0].Share() > 0.8 {
			t.Errorf("seed %d: it has a share of %.2f at once", seed, m.stores[0].Share())
		}
		if m.run(90 * time.Second); m.stores[0].Share() < 1 || m.stores[0].LastingShare() < 1 {
			t.Errorf("seed %d: it is left with a share of %.2f", seed, m.stores[0].Share())
		}
	}
}

func TestStoresThatAreAllOverloadedKeepTheirShares(t *testing.T) {
	m := newMember(1, 0.4, 0.4, 0.4, 0.4)
	m.run(time.Minute)
	if shares, _ := m.shares(); slices.Min(shares) < 1 {
		t.Errorf("the shares are %v", shares)
	}
}

func TestNoMoreThanAThirdOfAllSharesAreCut(t *testing.T) {
	m := newMember(1, 0.05, 0.05, 0.05, 1, 1, 1)
	for range 200 {
		m.run(capacity.Step)
		if shares, total := m.shares(); total < 3.999 || slices.Max(shares) != 1 {
			t.Fatalf("the shares are %v", shares)
		}
	}
}

func TestOnlyALastingStrainMovesWorkers(t *testing.T) {
	slow := &capacity.Store{Strain: 5}
	stores := []*capacity.Store{slow, {}, {}}
	if capacity.Judge(stores); slow.Share() == 1 || slow.LastingShare() < 1 {
		t.Errorf("after one step its shares are %v and %v", slow.Share(), slow.LastingShare())
	}
	for range 5 {
		capacity.Judge(stores)
	}
	if slow.LastingShare() != slow.Share() {
		t.Errorf("after six its shares are %v and %v", slow.Share(), slow.LastingShare())
	}
}

func TestAStrainThatFallsUnevenlyBringsNoFurtherCut(t *testing.T) {
	stores := []*capacity.Store{{}, {}, {}}
	judge := func(strains ...capacity.Strain) float64 {
		for _, stores[0].Strain = range strains {
			capacity.Judge(stores)
		}
		return stores[0].Share()
	}
	cut := judge(8)
	if share := judge(6.5, 5, 4.8, 3.9, 3.6); share < cut {
		t.Errorf("its share went from %.2f to %.2f", cut, share)
	}
	if share := judge(3.6, 3.6, 3.6); share >= cut {
		t.Errorf("its share is still %.2f, though its strain has stopped falling", share)
	}
}

func TestAStrainJustOverItsLimitCostsLittleOfAShare(t *testing.T) {
	slow := &capacity.Store{Strain: 1.1}
	for range 5 {
		capacity.Judge([]*capacity.Store{slow, {}, {}})
	}
	if share := slow.Share(); share < 0.75 || share >= 1 {
		t.Errorf("it is left with a share of %.2f", share)
	}
}

// runLinks offers a member so many bytes a second. A link's queue grows for as long as it has too much, and holds up
// the rest. It returns the least share of the later steps, and the part of the offer that they carried.
func runLinks(seed uint64, offered float64, links ...float64) (leastShare, carried float64) {
	const steps, skipped = 600, 100
	m, queues := newMember(seed, links...), make([]float64, len(links))
	leastShare = 1
	for step := range steps {
		shares, total := m.shares()
		demands, passed := make([]float64, len(links)), 1.0
		for i := range links {
			demands[i] = offered * shares[i] / total * (0.95 + m.rand.Float64()/10)
			passed = min(passed, links[i]/demands[i])
		}
		for i, s := range m.stores {
			queues[i] = min(max(queues[i]+(demands[i]/links[i]-1)*float64(capacity.Step/(20*time.Millisecond)), 0), 20)
			s.Wait += (capacity.Strain(queues[i]) - s.Wait) / 3
			s.Carried += (min(demands[i], links[i])*1e6 - s.Carried) / 3
		}
		if capacity.Judge(m.stores); step >= skipped {
			leastShare, carried = min(leastShare, slices.Min(shares)), carried+passed/(steps-skipped)
		}
	}
	return leastShare, carried
}

func TestAStoreWithANarrowLinkGetsWhatThatCarries(t *testing.T) {
	for seed := range uint64(20) {
		if share, carried := runLinks(seed, 1300, 150, 280, 280, 280, 280, 280); share < 0.4 || carried < 0.95 {
			t.Errorf("seed %d: its share fell to %.2f, and the member carried %.2f of its load", seed, share, carried)
		}
	}
}

func TestAQueueIsNotPassedRoundEqualLinks(t *testing.T) {
	for seed := range uint64(20) {
		if share, carried := runLinks(seed, 1660, 280, 280, 280, 280, 280, 280); share < 0.75 || carried < 0.9 {
			t.Errorf("seed %d: a share fell to %.2f, and the member carried %.2f of its load", seed, share, carried)
		}
	}
}

func TestLateTimersCostLittleOfAShareWhileSiblingsHaveQueuesToo(t *testing.T) {
	stores := []*capacity.Store{{Strain: 9, Wait: 2, Carried: 500}, {Wait: 2, Carried: 500}, {Wait: 2, Carried: 500}, {Carried: 400}}
	for range 20 {
		capacity.Judge(stores)
	}
	if s := stores[0]; s.Share() < 0.85 || s.Strained() {
		t.Errorf("it has a share of %.2f, and is strained: %v", s.Share(), s.Strained())
	}
}
