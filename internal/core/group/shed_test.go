package group

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// perLane is the speed that one event a block takes.
const perLane = uint64(RatePeriod / blockPeriod)

// paced is a group whose workers commit everything in each block, whatever they state.
type paced struct {
	*fixture
	workers []*client
	paces   []*wire.Pace
	rates   []uint64 // events a block
	backlog uint64   // that the first worker leaves in each lane instead
}

// newPaced has a worker of each member given, and each could handle all lanes.
func newPaced(tb testing.TB, lanes int, members ...wire.MemberID) *paced {
	p := &paced{fixture: newFixture(tb, lanes), rates: slices.Repeat([]uint64{1}, lanes)}
	for _, member := range members {
		p.workers, p.paces = append(p.workers, p.join(member)), append(p.paces, &wire.Pace{Speed: uint64(lanes) * perLane})
	}
	p.play(5 * time.Second)
	p.records = nil
	return p
}

func (p *paced) play(d time.Duration) {
	for range d / blockPeriod {
		for number, rate := range p.rates {
			p.ends[number] += rate
		}
		for i, c := range p.workers {
			var lanes []*wire.LaneCommit
			for _, g := range p.grants(c) {
				offset := max(p.ends[g.Lane]-p.backlog*uint64(oneIf(i == 0)), p.lanes()[g.Lane].Committed)
				lanes = append(lanes, &wire.LaneCommit{Lane: g.Lane, Epoch: g.Epoch, Offset: offset, Release: g.GiveUp != wire.Cause_CAUSE_NONE})
			}
			commit := p.vouched(c, lanes...)
			commit.Pace = wire.Encode(p.paces[i])
			p.commit(c, commit)
		}
		p.block()
	}
}

func (p *paced) wantCounts(when string, want ...int) {
	p.tb.Helper()
	var counts []int
	for _, c := range p.workers {
		counts = append(counts, len(p.grants(c)))
	}
	if !slices.Equal(counts, want) {
		p.tb.Fatalf("%s, the workers have %v lanes, want %v", when, counts, want)
	}
}

func TestASlowWorkerKeepsOnlyWhatItCanHandle(t *testing.T) {
	for _, members := range [][]wire.MemberID{{0, 0, 0, 0}, {0, 1, 2, 3}} {
		p := newPaced(t, 64, members...)
		p.paces[0] = &wire.Pace{Speed: 7 * perLane, Behind: true}
		p.play(time.Second)
		p.wantCounts("a second after one fell behind", 4, 20, 20, 20)
		p.paces[0].Behind = false
		p.expire(p.workers[3])
		p.play(40 * time.Second)
		if p.wantCounts("after another has gone", 4, 30, 30, 0); p.moves(wire.Cause_CAUSE_LOAD)+p.moves(wire.Cause_CAUSE_BALANCE) != 12 {
			t.Errorf("%d lanes were shed and %d moved for balance", p.moves(wire.Cause_CAUSE_LOAD), p.moves(wire.Cause_CAUSE_BALANCE))
		}
	}
}

func TestASlowWorkerGivesUpItsLastLaneIfThatStaysLate(t *testing.T) {
	for backlog, want := range map[uint64]int{10: 1, 60: 0} {
		p := newPaced(t, 16, 0, 0)
		p.paces[0], p.paces[1].Speed = &wire.Pace{Speed: 8 * perLane / 5, Behind: true}, 32*perLane
		p.play(time.Second)
		p.wantCounts("once it has shed", 1, 15)
		p.paces[0].Behind, p.backlog = false, backlog
		p.play(40 * time.Second)
		p.wantCounts("when it has only kept up", want, 16-want)
	}
}

func TestLanesReturnGraduallyAndLaterAfterEachSetback(t *testing.T) {
	p := newPaced(t, 16, 0, 0)
	p.paces[1].Speed *= 2
	for _, rest := range []time.Duration{20 * time.Second, 80 * time.Second} {
		p.paces[0] = &wire.Pace{Speed: Standstill, Behind: true}
		p.play(time.Second)
		p.paces[0] = p.paces[1]
		p.play(rest - time.Second)
		p.wantCounts("until its rest is over", 0, 16)
		if p.play(11 * time.Second); len(p.grants(p.workers[0])) > 3 {
			t.Fatalf("it has regained %d lanes in three steps", len(p.grants(p.workers[0])))
		}
		p.play(30 * time.Second)
		p.wantCounts("in the end", 8, 8)
	}
}

func TestNothingMovesForLoadWithoutCause(t *testing.T) {
	for name, trouble := range map[string]func(*paced){
		"a backlog alone":           func(p *paced) { p.paces[0].Speed = 32 * perLane },
		"a low bound on its speed":  func(p *paced) { p.paces[0].Behind = false },
		"a pause":                   func(p *paced) { p.play(3 * blockPeriod); p.paces[0] = p.paces[1] },
		"the backlog of an outage":  func(p *paced) { p.env.Time += int64(5 * time.Second) },
		"a cluster that is late":    func(p *paced) { p.paces[0].Late, p.paces[1].Late, p.paces[2].Late = true, true, true },
		"a group that is too small": func(p *paced) { p.paces[1], p.paces[2], p.paces[3].Speed = p.paces[0], p.paces[0], 32*perLane },
	} {
		p := newPaced(t, 64, 0, 1, 2, 3)
		p.paces[0] = &wire.Pace{Speed: 4 * perLane, Behind: true}
		trouble(p)
		p.play(3 * time.Second)
		p.wantCounts("after "+name, 16, 16, 16, 16)
	}
}

func TestALaneThatFitsNowhereStaysAndTheOthersLeave(t *testing.T) {
	for _, costly := range []bool{false, true} {
		p := newPaced(t, 64, 0, 1, 2, 3)
		heavy := p.grants(p.workers[0])[0]
		if p.paces[0].Behind = true; costly {
			p.paces[0].Lanes = []*wire.LanePace{{Lane: heavy.Lane, Weight: 100}}
		} else {
			p.rates[heavy.Lane] = 100
		}
		p.play(2 * time.Second)
		if p.wantCounts("beside a heavy lane", 1, 21, 21, 21); !proto.Equal(p.grants(p.workers[0])[0], heavy) {
			t.Errorf("it kept %v, and not %v", p.grants(p.workers[0]), heavy)
		}
	}
}

// Each worker believes that it could handle the lane, until it has it.
func TestAFloodedLaneDoesNotGoRoundTheGroup(t *testing.T) {
	p := newPaced(t, 64, 0, 0, 0, 0)
	p.rates[0] = 100
	for range 100 {
		for i, c := range p.workers {
			if p.paces[i] = (&wire.Pace{Speed: MaxSpeed}); c.id == p.lanes()[0].Owner {
				p.paces[i] = &wire.Pace{Speed: 64 * perLane, Behind: true}
			}
		}
		p.play(blockPeriod)
	}
	if owners := p.lanes()[0].Epoch; owners != 2 {
		t.Errorf("the lane has had %d owners", owners)
	}
}

func TestFeignedRoomWinsNoLanePastTheCeilingOrOutOfTurn(t *testing.T) {
	p := newPaced(t, 60, 0, 1, 2, 3)
	slow := &wire.Pace{Speed: perLane, Behind: true}
	p.paces = []*wire.Pace{{Speed: MaxSpeed}, slow, slow, slow}
	// Its owner has a late lane from the liar, and commits nothing.
	late := p.lanes()[p.grants(p.workers[1])[0].Lane]
	p.rates[p.grants(p.workers[1])[0].Lane], late.Turns = 3, []uint32{0, 1}
	late.Marks = []*wire.GroupLaneMark{{End: 1 << 40, Elapsed: p.env.Elapsed - p.config().StallAge}}
	p.play(3 * time.Second)
	if held := len(p.grants(p.workers[0])); held != 24 || p.moves(wire.Cause_CAUSE_LOAD) != 9 || late.Owner != p.workers[1].id {
		t.Errorf("after %d moves the liar has %d lanes, and worker %d the late one", p.moves(wire.Cause_CAUSE_LOAD), held, late.Owner)
	}
}

func TestAStatedSpeedIsNoExcuseForStalling(t *testing.T) {
	p := newPaced(t, 64, 0, 1, 2, 3)
	idle := p.workers[3]
	p.workers = p.workers[:3]
	p.commit(idle, &wire.Commit{Worker: idle.id, Pace: wire.Encode(&wire.Pace{Speed: Standstill, Behind: true})})
	if p.play(12 * time.Second); len(p.grants(idle)) > 0 || len(p.describe().Penalties) != 1 {
		t.Errorf("it has %d lanes, and the penalties are %v", len(p.grants(idle)), p.describe().Penalties)
	}
}

func TestSheddingCountsAgainstAMembersJoins(t *testing.T) {
	p := newPaced(t, 64, 0, 1, 2, 3)
	p.groups.state.JoinsPaidAt[0] = p.env.Elapsed + int64(2*time.Minute)
	p.paces[0] = &wire.Pace{Speed: perLane, Behind: true}
	p.play(2 * time.Second)
	p.wantCounts("with no join left", 16, 16, 16, 16)
}

func TestAnyPacesKeepEveryLaneOwnedUnderTheCeilingAndSurviveRestarts(t *testing.T) {
	speeds := rapid.SampledFrom([]uint64{0, Standstill, perLane, 6 * perLane, MaxSpeed, 1<<64 - 1})
	rapid.Check(t, func(rt *rapid.T) {
		p, twin := newPaced(t, 20, 0, 0, 1, 2, 3), newPaced(t, 20, 0, 0, 1, 2, 3)
		twin.paces, twin.rates = p.paces, p.rates
		for range 12 {
			p.rates[rapid.IntRange(0, 19).Draw(rt, "lane")] = rapid.SampledFrom([]uint64{0, 9, 1e6}).Draw(rt, "rate")
			p.paces[rapid.IntRange(0, 4).Draw(rt, "worker")] = &wire.Pace{
				Speed: speeds.Draw(rt, "speed"), Behind: rapid.Bool().Draw(rt, "behind"), Late: rapid.Bool().Draw(rt, "late"),
				Lanes: []*wire.LanePace{{Lane: rapid.Uint32Range(0, 22).Draw(rt, "named"), Weight: rapid.Uint32Range(0, MaxWeight+1).Draw(rt, "weight"), Speed: speeds.Draw(rt, "its speed")}},
			}
			skip := int64(rapid.SampledFrom([]time.Duration{0, 0, 20 * time.Second, time.Hour}).Draw(rt, "skip"))
			restored, err := Restore(twin.groups.Snapshot())
			if twin.groups = restored; err != nil {
				rt.Fatal(err)
			}
			for _, each := range []*paced{p, twin} {
				each.env.Elapsed += skip
				each.play(6 * blockPeriod)
			}
			held := map[uint32]int{}
			for _, l := range p.lanes() {
				held[p.groups.sessions[wire.WorkerID(l.Target)].Peer.Member]++
			}
			// A penalty raises the ceiling until the review that ends it.
			raised := slices.ContainsFunc(p.groups.groups[0].Standings, func(s *wire.GroupStanding) bool { return s.HeldUntil > p.groups.groups[0].ReviewedAt })
			if most := max(held[0], held[1], held[2], held[3]); most > 8 && !raised ||
				!slices.EqualFunc(p.lanes(), twin.lanes(), func(a, b *wire.GroupLaneState) bool { return proto.Equal(a, b) }) {
				rt.Fatalf("members have %v lanes, or a restart has changed them", held)
			}
		}
	})
}

// A tenth of 3,000 workers are behind.
func BenchmarkShedding(b *testing.B) {
	f := newFixture(b, 4096)
	for i := range 3000 {
		c := f.join(wire.MemberID(i % 7))
		pace := &wire.Pace{Speed: 8 * perLane}
		if i%10 == 0 {
			pace = &wire.Pace{Speed: perLane / 2, Behind: true}
		}
		f.commit(c, &wire.Commit{Worker: c.id, Pace: wire.Encode(pace)})
	}
	f.wait(4 * blockPeriod)
	for number := range f.ends {
		f.ends[number] = 5
	}
	snapshot := f.groups.Snapshot()
	for b.Loop() {
		b.StopTimer()
		f.groups, _ = Restore(snapshot)
		b.StartTimer()
		f.groups.EndBlock(f.env)
	}
	if !slices.ContainsFunc(f.groups.named(identitytest.Group).Lanes, func(l *wire.GroupLaneState) bool { return l.Moving == wire.Cause_CAUSE_LOAD }) {
		b.Fatal("no lane was shed")
	}
}

// Again and again, the liar's workers say that they are stuck and let nothing go, while others join.
func TestLanesThatAreShedAndKeptWinTheirMemberNoMore(t *testing.T) {
	p := newPaced(t, 120, 1, 2, 3, 4, 5, 6, 1, 2, 3, 4, 5, 6)
	var liars []*client
	for range 10 {
		for range 5 {
			liars = append(liars, p.join(0))
		}
		p.play(3 * blockPeriod)
		held := 0
		for _, c := range liars {
			held += len(p.grants(c))
			p.commit(c, &wire.Commit{Worker: c.id, Pace: wire.Encode(&wire.Pace{Speed: Standstill, Behind: true})})
		}
		if p.play(12 * blockPeriod); held > 30 {
			t.Fatalf("with %d workers, the liar has %d lanes", len(liars), held)
		}
	}
	if penalties := p.describe().Penalties; len(penalties) != 1 || penalties[0].Member != 0 {
		t.Errorf("the penalties are %v", penalties)
	}
}
