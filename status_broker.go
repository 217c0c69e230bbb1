package tallylog

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/sdk/health"
)

// BrokerState says whether a broker takes part in agreement.
type BrokerState string

// A recovering broker is running, but does not yet vote or serve. A candidate's
// and a draining one count for nothing, and have those states even if they do not answer.
const (
	Voting      BrokerState = "voting"
	Recovering  BrokerState = "recovering"
	Unreachable BrokerState = "unreachable"
	Candidate   BrokerState = "candidate"
	Draining    BrokerState = "draining"
)

// BrokerStatus is what one broker says of itself. A hostile broker may lie in it.
type BrokerStatus struct {
	ID      int         `json:"id"`
	Member  string      `json:"member"`
	Address string      `json:"address"`
	State   BrokerState `json:"state"`
	// Leaving says that the members have voted to remove or replace it.
	Leaving bool `json:"leaving,omitempty"`
	// Problem is why it is unreachable, or what it is recovering from.
	Problem string `json:"problem,omitempty"`
	// MustRejoin says that its disk is new, restored or damaged, so that it votes only once a quorum lets it.
	MustRejoin bool `json:"must_rejoin"`
	// Version is that of its build, and NewestRules the latest rules that the build has.
	Version     string `json:"version"`
	NewestRules int    `json:"newest_rules"`
	// Lied is not the broker's own word: there is signed evidence, which ProveLie fetches.
	Lied bool `json:"lied"`
	// Sound says that it votes, keeps up, has room and has not lied, as far as can be told.
	Sound bool `json:"sound"`
	// Behind is the age of the last block that it executed, by the brokers' middle clock.
	Behind Duration `json:"behind"`
	Term   uint64   `json:"term"`
	// Height, Executed and Checkpoint are the latest blocks that it has decided,
	// executed and written a checkpoint of.
	Height     uint64 `json:"height"`
	Executed   uint64 `json:"executed"`
	Checkpoint uint64 `json:"checkpoint"`
	DiskFree   int64  `json:"disk_free_bytes"`
	DiskTotal  int64  `json:"disk_total_bytes"`
	// Stored is the bytes that its payloads take, and DiskRoom how many more it can take
	// before it refuses them. DiskLow is set while it does.
	Stored   int64 `json:"stored_bytes"`
	DiskRoom int64 `json:"disk_room_bytes"`
	DiskLow  bool  `json:"disk_low"`
	// DiskFullIn is when DiskRoom, or that of all its stores, will be gone at the recent rate, or 0 if it will not.
	DiskFullIn Duration `json:"disk_full_in"`
	// MissingBlocks is the part of kept history that it has yet to get from its peers.
	MissingBlocks uint64 `json:"missing_blocks"`
	// Scrubbed is the height up to which it has checked its disk in this pass, and
	// ScrubPasses counts the passes that it has finished since it started.
	Scrubbed    uint64 `json:"scrubbed"`
	ScrubPasses uint64 `json:"scrub_passes"`
	// WholeIn and ScrubbedIn are when it will have all history, and will end this pass, at
	// the recent pace. Each is 0 while that work is not advancing.
	WholeIn    Duration `json:"whole_in"`
	ScrubbedIn Duration `json:"scrubbed_in"`
	// Uptime is how long ago its process started.
	Uptime Duration `json:"uptime"`
	// SyncTime is what a sync of its vote log typically takes.
	SyncTime           Duration  `json:"sync_time"`
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
	// FormerCA says that its certificate is from the CA that its member is changing from.
	FormerCA bool `json:"former_ca,omitempty"`
	// Links has the other brokers that it has heard from in the last second.
	Links []BrokerLink `json:"links"`
	// Stores has those that its member lists, and then any others that are connected to it.
	Stores []StoreStatus `json:"stores"`
	// RoundTrip and ClockAhead were measured by this client, the second against its own
	// clock and to within half of the first.
	RoundTrip  Duration `json:"round_trip"`
	ClockAhead Duration `json:"clock_ahead"`
}

// BrokerLink is one broker's account of another.
type BrokerLink struct {
	Broker    int      `json:"broker"`
	Voting    bool     `json:"voting"`
	RoundTrip Duration `json:"round_trip"`
	// Late says that the other broker answers, but its votes or reports are seconds behind.
	Late bool `json:"late"`
}

// Hears reports whether the broker says that it has a link to another, whose votes and reports come in time.
func (b BrokerStatus) Hears(id int) bool {
	return slices.ContainsFunc(b.Links, func(l BrokerLink) bool { return l.Broker == id && !l.Late })
}

// StoreState is what a broker says of one of its stores.
type StoreState string

// Relays' streams move off a slow or full store, which still feeds consumers. An unlisted
// one is connected, and only answers its own member's reads. A linking one has just been listed or
// started, and lacks a link to another member. That lasts ten seconds at most.
const (
	StoreServing     StoreState = "serving"
	StoreLinking     StoreState = "linking"
	StoreSlow        StoreState = "slow"
	StoreFull        StoreState = "full"
	StoreUnlisted    StoreState = "unlisted"
	StoreUnreachable StoreState = "unreachable"
)

// StoreStatus is a broker's account of one of its stores.
type StoreStatus struct {
	Address string     `json:"address"`
	State   StoreState `json:"state"`
	// Problem is why it is unreachable, if that is known.
	Problem string `json:"problem,omitempty"`
	// These are as in BrokerStatus.
	Version   string `json:"version"`
	DiskFree  int64  `json:"disk_free_bytes"`
	DiskTotal int64  `json:"disk_total_bytes"`
	Stored    int64  `json:"stored_bytes"`
	DiskRoom  int64  `json:"disk_room_bytes"`
}

// Listed reports whether the member's list of stores has it.
func (s StoreStatus) Listed() bool { return s.State != StoreUnlisted }

func newBrokerStatus(r *health.Report, a health.Broker) BrokerStatus {
	b := BrokerStatus{
		ID: a.MemberID, Leaving: a.Standing == "leaving", Member: a.Member, Address: a.Address, State: BrokerState(strings.ToLower(a.State.String())), Problem: a.Problem,
		MustRejoin: a.MustRejoin, Version: a.Version, NewestRules: int(a.NewestRules), Lied: a.Lied, Sound: a.Sound,
		Behind: Duration{Duration: a.Behind}, Term: a.Term, Height: a.Height, Executed: a.Executed, Checkpoint: a.Checkpoint,
		DiskFree: a.DiskFree, DiskTotal: a.DiskTotal, Stored: a.StoredBytes, DiskRoom: a.DiskRoom, DiskLow: a.DiskLow,
		DiskFullIn: nanoseconds(a.DiskFullIn), MissingBlocks: a.MissingBlocks, Scrubbed: a.Scrubbed, ScrubPasses: a.ScrubPasses,
		WholeIn: nanoseconds(a.WholeIn), ScrubbedIn: nanoseconds(a.ScrubbedIn),
		Uptime: nanoseconds(a.Uptime), SyncTime: nanoseconds(a.SyncTime), FormerCA: a.FormerCa,
		Links: []BrokerLink{}, Stores: []StoreStatus{}, RoundTrip: nanoseconds(a.RoundTrip), ClockAhead: nanoseconds(a.ClockAhead),
	}
	if b.State != Unreachable {
		b.CertificateExpires = time.Unix(0, a.CertificateExpires).UTC()
	}
	for _, l := range a.Links {
		b.Links = append(b.Links, BrokerLink{r.Brokers[l.Broker].MemberID, l.Voting, nanoseconds(l.RoundTrip), l.Late})
	}
	for _, s := range a.Stores {
		b.Stores = append(b.Stores, StoreStatus{
			Address: s.Address, State: StoreState(health.StateOf(s)), Problem: s.Problem, Version: s.Version,
			DiskFree: s.DiskFree, DiskTotal: s.DiskTotal, Stored: s.StoredBytes, DiskRoom: s.DiskRoom,
		})
	}
	return b
}

func nanoseconds(n int64) Duration { return Duration{Duration: time.Duration(n)} }
