package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// ampleRetention is more bytes than any run appends.
const ampleRetention = 1 << 30

// character is what a broker may do wrong. All but the sound count against f.
type character string

const (
	// A sound broker may still crash, freeze, lose power or fill its disk at any time.
	sound character = "sound"
	// A forgetful one's disk may be wiped, damaged or restored, and its clock far off.
	forgetful character = "forgetful"
	// A rolledBack one may get an old disk that nobody marked, and so may vote twice.
	rolledBack character = "rolled-back"
	// A doomed one dies or freezes for good.
	doomed character = "doomed"
	// A twinned one runs twice under one key.
	twinned character = "twinned"
	lying   character = "lying"
)

func (c character) honest() bool { return c == sound || c == forgetful || c == doomed }

// plan is what a seed picks before the run begins. Each seed has only some kinds
// of fault, since one that is always present would mask the others.
type plan struct {
	pollEvery  time.Duration  // at which producers take new rows, if not the usual
	rules      identity.Rules // that the cluster is founded with
	characters []character    // by seat
	seating    *seating       // nil if each member has the seat of its own number
	stores     []int          // that each lists at first
	lies       []string
	honestFor  time.Duration // before the lies begin
	faults     []fault
	flood      *flood // nil in most plans
	storm      time.Duration
	faultGap   time.Duration
	longest    time.Duration // of one fault
	jumps      bool          // the faults are aimed at checkpoint jumps and refills

	latency, scheduling, work simhost.Delay
	syncTime                  time.Duration

	lanes                      uint32
	copies                     wire.Copies
	checkpointBytes, retention uint64
	cacheBytes, spoolBytes     int64
	relays, producers, workers int
	topics                     *topicsPlan // nil for most
	vandal, secrets, strand    bool
	splits, archives, medley   bool
	late, absent               bool     // these groups
	matching                   int      // the topics of a group with several, or 0
	contest                    *contest // nil for most
	ordeal                     *ordeal  // likewise
	resultEvery                uint64   // so many events, or 0 if workers emit nothing
	rowGap                     time.Duration
	rowsAtOnce, sizeBits       int // the most
}

func drawPlan(r *rand.Rand) plan {
	// About a quarter get the longest, at which heights overlap.
	latency := min(between(r, 200*time.Microsecond, 80*time.Millisecond), 20*time.Millisecond)
	p := plan{
		rules:      identity.NewestRules,
		characters: drawCharacters(r, pick(r, []int{4, 4, 4, 4, 5, 6, 7, 7, 8})),
		lies:       drawLies(r),
		honestFor:  between(r, 10*time.Millisecond, 3*time.Second),
		faults:     some(r, faults, pick(r, []float64{0.15, 0.3, 0.6})),
		storm:      between(r, 2*time.Second, 10*time.Second),
		longest:    5 * time.Second,
		faultGap:   between(r, 150*time.Millisecond, time.Second),

		latency:    simhost.Delay{Min: latency / 2, Max: latency, Rare: pick(r, []float64{0, 0.001, 0.01}), Spike: 200 * time.Millisecond},
		scheduling: simhost.Delay{Max: between(r, 10*time.Microsecond, time.Millisecond), Rare: pick(r, []float64{0, 0.001}), Spike: 50 * time.Millisecond},
		work:       simhost.Delay{Max: between(r, 100*time.Microsecond, 3*time.Millisecond), Rare: pick(r, []float64{0, 0.01}), Spike: 100 * time.Millisecond},
		syncTime:   between(r, 100*time.Microsecond, 5*time.Millisecond),

		lanes:           1 + r.Uint32N(5),
		copies:          pick(r, []wire.Copies{wire.Copies_COPIES_FULL, wire.Copies_COPIES_FULL, wire.Copies_COPIES_DIGEST}),
		checkpointBytes: pick(r, []uint64{2 << 10, 8 << 10, 1 << 20}),
		retention:       pick(r, []uint64{8 << 10, ampleRetention}),
		cacheBytes:      pick(r, []int64{1 << 10, 1 << 20}),
		relays:          r.IntN(2),
		producers:       1 + r.IntN(2),
		workers:         1 + r.IntN(3),
		vandal:          r.IntN(10) == 0,
		rowGap:          between(r, 100*time.Millisecond, 600*time.Millisecond),
		rowsAtOnce:      6,
		sizeBits:        12,
	}
	if p.drawFlood(r); p.flood != nil {
		return p
	}
	if p.aimAtJumps(r); p.jumps {
		return p
	}
	// A few seeds cost much more, to reach the limits that the rest cannot.
	switch r.IntN(120) {
	case 0: // requests, streams and results expire
		p.storm, p.longest, p.faultGap, p.rowGap = 8*p.storm, time.Minute, 6*p.faultGap, 6*p.rowGap
	case 1: // segments fill, and credit runs out
		p.sizeBits, p.rowsAtOnce = 23, 8
	case 2: // windows fill
		p.storm, p.rowsAtOnce = p.storm/2, 400
	}
	p.drawTopics(r)
	return p
}

// drawEndings picks what follows the calm. A flood is a run of its own kind.
func (p *plan) drawEndings(r *rand.Rand) {
	if p.flood != nil {
		return
	}
	p.strand = !p.has("store-fails-for-good") && r.IntN(strandOneIn) == 0
	if r.IntN(contestOneIn) == 0 {
		p.contest = &contests[r.IntN(len(contests))]
	} else if r.IntN(ordealOneIn) == 0 {
		p.ordeal = &ordeals[r.IntN(len(ordeals))]
	}
}

func drawCharacters(r *rand.Rand, n int) []character {
	characters := make([]character, n)
	for i := range characters {
		characters[i] = sound
		if faulty := (n - 1) / 3; i < faulty {
			characters[i] = pick(r, []character{sound, doomed, doomed, forgetful, forgetful, rolledBack, twinned, twinned, lying, lying, lying})
		}
	}
	r.Shuffle(n, func(i, j int) { characters[i], characters[j] = characters[j], characters[i] })
	return characters
}

func (p *plan) has(name string) bool {
	return slices.ContainsFunc(p.faults, func(f fault) bool { return f.name == name })
}

// liars is the brokers that lie.
func (p *plan) liars() (seats []wire.Seat) {
	for id, c := range p.characters {
		if c == lying {
			seats = append(seats, wire.Seat(id))
		}
	}
	return seats
}

// gang is their members.
func (p *plan) gang() (members []wire.MemberID) {
	for _, seat := range p.liars() {
		members = append(members, p.member(int(seat)))
	}
	return members
}

// voters lists the members that have a seat, by seat.
func (r *run) voters() (members []wire.MemberID) {
	for _, seat := range r.keys.Cluster.Roster().Held() {
		members = append(members, r.keys.Cluster.MemberAt(seat))
	}
	return members
}

func (p *plan) keys() *identitytest.Keys {
	members := len(p.characters)
	if p.seating != nil {
		members = seatingMembers
	}
	stores := make([]int, members)
	for seat, count := range p.stores {
		stores[p.member(seat)] = count
	}
	return identitytest.New(members, 0, p.seating.configure, func(c *wire.Cluster) {
		c.Rules, c.Topics[0].Lanes = uint32(p.rules), p.lanes
		c.Settings.CheckpointBytes, c.Settings.RetentionBytes = p.checkpointBytes, p.retention
		// Short deadlines let a short storm reach them.
		g := c.Groups[0]
		g.Copies, g.SessionTimeout, g.HandoffDeadline, g.StallAge = p.copies, int64(time.Second), int64(2*time.Second), int64(3*time.Second)
	}, identitytest.Stores(stores...), addSandbox, p.addSecretsTopic, p.topics.configure, p.addGrowingTopic, p.addResultsTopic, p.addArchivedTopic, p.addLateTopic, p.addAbsentGroup, p.addMatchingTopics, p.floodSettings)
}

func (p *plan) String() string {
	var names []string
	for _, f := range p.faults {
		names = append(names, f.name)
	}
	if p.flood != nil {
		names = append(names, p.flood.name)
	}
	if p.seating != nil {
		names = append(names, p.seating.String())
	}
	if p.secrets {
		names = append(names, "private-topic")
	}
	if p.topics != nil {
		names = append(names, "topics of "+p.topics.name)
	}
	if p.splits {
		names = append(names, "splits")
	}
	if p.matching > 0 {
		names = append(names, fmt.Sprint("several-topics ", p.matching))
	}
	if p.archives {
		names = append(names, archivedName)
	}
	if p.spoolBytes > 0 {
		names = append(names, fmt.Sprint("spools of ", p.spoolBytes, " B"))
	}
	if p.late {
		names = append(names, "late-group")
	}
	if p.resultEvery > 0 {
		names = append(names, resultsName)
	}
	if p.strand {
		names = append(names, "stranded-bundle")
	}
	if p.contest != nil {
		names = append(names, p.contest.name)
	}
	if p.ordeal != nil {
		names = append(names, p.ordeal.name)
	}
	if p.medley {
		names = append(names, medleyName)
	}
	return fmt.Sprintf("rules %d, brokers %v, stores %v, lies %v, faults %v for %v, latency %v, %d lanes, %v, checkpoints %d B, retention %d B",
		p.rules, p.characters, p.stores, p.lies, names, p.storm.Round(time.Millisecond), p.latency.Max.Round(time.Microsecond),
		p.lanes, p.copies, p.checkpointBytes, p.retention)
}

const (
	// One seed in seatingEvery founds a cluster whose ids are not its seats.
	seatingEvery = 4
	// Such a cluster has so many members, so that some ids fit in no array of seats.
	seatingMembers = identity.MaxVoters + 9
	// The first of them have no seat, and use the cluster all the same. Most steady clients are member 0's.
	seatless = 2
)

// seating says who has each seat.
type seating struct {
	members []wire.MemberID // by seat
	empty   int             // a doomed broker's seat, which its member has lost from the start; or -1
}

// planSeating draws nothing from the run, so the other seeds are as they would be without it.
func (r *run) planSeating() {
	p := &r.plan
	if r.result.Seed%seatingEvery != 1 || p.rules < identity.FifthRules {
		return
	}
	p.seating = &seating{empty: -1}
	for _, i := range rand.New(rand.NewPCG(1, r.result.Seed)).Perm(seatingMembers - seatless)[:len(p.characters)] {
		p.seating.members = append(p.seating.members, wire.MemberID(seatless+i))
	}
	if p.contest == nil { // in which every seat's member votes
		p.seating.empty = slices.Index(p.characters, doomed)
	}
}

// member returns who has a seat, or had it if it is empty.
func (p *plan) member(seat int) wire.MemberID {
	if p.seating == nil {
		return wire.MemberID(seat)
	}
	return p.seating.members[seat]
}

// configure leaves the other members out of every list.
func (s *seating) configure(c *wire.Cluster) {
	if s == nil {
		return
	}
	seats := slices.Clone(s.members)
	if s.empty >= 0 {
		seats[s.empty] = wire.NoMember
	}
	identitytest.Seated(seats...)(c)
	users := slices.DeleteFunc(c.Groups[0].Members, func(m uint32) bool { return m >= seatless && !slices.Contains(s.members, wire.MemberID(m)) })
	c.Groups[0].Members, c.Topics[0].Writers, c.Topics[0].Readers = users, slices.Clone(users), slices.Clone(users)
}

func (s *seating) String() string {
	if s.empty >= 0 {
		return fmt.Sprint("seats of ", s.members, " with ", s.empty, " empty")
	}
	return fmt.Sprint("seats of ", s.members)
}

// dropSoundBrokers makes the cluster smaller, and keeps its faults.
func (p *plan) dropSoundBrokers(count int) {
	for range count {
		i := slices.Index(p.characters, sound)
		p.characters = slices.Delete(p.characters, i, i+1)
	}
}
