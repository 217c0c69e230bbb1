// Package record holds what the processes of a lab run leave behind, and reads it
// back. Times count from the start of the load. Slices named for seconds, members
// or lanes are indexed by them, and may stop short where the rest would be zero.
package record

import (
	"time"

	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/clock"
)

// Load is all that one load process saw. It is saved once, at the end.
type Load struct {
	Name    string
	History *check.History
	Sent    Sent
	Groups  map[string]*Deliveries
	Replays []Replay
	// States and Lags come from the one process that watches the cluster.
	States []State
	Lags   []Lag
	// LiesCaught counts, for each broker, the times that a client found it lying.
	LiesCaught []uint64
	// LanesLost counts lanes that healthy workers lost without a handoff, and LanesExpired
	// those of them that went with a session that was called silent.
	LanesLost, LanesExpired uint64
	// Losses divides LanesLost by time and cause.
	Losses map[Loss]uint64
	Stalls []Stall
	// Floods counts the abusive acts of each kind.
	Floods map[string]uint64
	Errors []string
	Clock  clock.Accuracy
	CPU    time.Duration
	// Role says what its clients do.
	Role string
}

// Loss is when and why a worker lost a lane.
type Loss struct {
	Second int
	Cause  string
}

// Stall is what a healthy worker logged of a lane that stalled.
type Stall struct {
	At      time.Duration `json:"at"`
	Account string        `json:"account"`
}

// Sent is the producers' side.
type Sent struct {
	// DueBySecond counts all events, sent or not, and DueByMember those after the warm-up.
	DueBySecond, DueByMember []uint64
	// AckLatency runs from an event's due time, after the warm-up.
	AckLatency Histogram
	// AckBySecond is the same for all events, by due time.
	AckBySecond []Histogram
	// AcksLeftOut counts what AckLatency lacks because its producer's site had fallen silent.
	AcksLeftOut uint64
	// Payload is the bytes of the keys and values that were acknowledged between the warm-up and the end of the load.
	Payload uint64
	// WaitBySecond is the longest that one producer had gone without an
	// acknowledgement that it was owed, when it got one in that second.
	WaitBySecond []time.Duration
	// AckedByMilli says whether any acknowledgement came in each millisecond.
	AckedByMilli []bool
}

// Deliveries is one group's side. Latency is counted for every delivery, repeats too.
type Deliveries struct {
	// BySecond goes by due time. ByMember, of the producer, and ByLane leave out the warm-up.
	BySecond, ByMember, ByLane []Histogram
	// LeftOutBySecond and LeftOutByMember count what those lack because the producer's or worker's site had fallen silent.
	LeftOutBySecond, LeftOutByMember []uint64
	// Inherited is the part of BySecond that an earlier owner may have delayed, or that a rogue handled.
	Inherited map[LaneSecond]Histogram
	// HandledBySecond goes by time of arrival.
	HandledBySecond []uint64
	// Stall is the longest that a lane had an event due and no handler call, within one tenure.
	Stall time.Duration
	// RogueGrants counts, for each lane, the times that a rogue was granted it.
	RogueGrants []uint64
	// UndeliveredByTick counts honest owners' lanes with an event that had been appended for a second, and was in no call yet.
	UndeliveredByTick []int
}

// Tick is the step of UndeliveredByTick.
const Tick = 100 * time.Millisecond

// LaneSecond names the events of one lane that were due in one second.
type LaneSecond struct{ Lane, Second int }

// Replay is one read of old events.
type Replay struct {
	At, Took time.Duration
	Events   uint64
}

// State is the status of the cluster at one time.
type State struct {
	At      time.Duration
	Leader  int // -1 if none is known
	Brokers []Broker
}

// Broker is what one broker said of itself. It is zero if there was no answer.
type Broker struct {
	Voting   bool
	Executed uint64
	// Whole is set if it has no gap in its history.
	Whole bool
}

// Lag is how many appended events a group had not yet committed.
type Lag struct {
	At     time.Duration
	Group  string
	Events uint64
	// LateLanes counts the lanes with an event that had been uncommitted for a second, or for as much longer as a large
	// group has its honest workers wait to commit. HarmedLanes counts those of them that a rogue has held since they
	// were last on time. While most other lanes are late too, those count only if they are a second later still.
	LateLanes, HarmedLanes int
}

// Note is one line about a process, a host or a site. Lines are written at once, since a server or
// its whole machine may be killed.
type Note struct {
	At     time.Duration `json:"at"`
	Server string        `json:"server"`
	// One of the following is set.
	Usage  *Usage  `json:"usage,omitempty"`
	Period *Period `json:"period,omitempty"`
	Struck *int    `json:"struck,omitempty"` // the index of a fault
	Undone *int    `json:"undone,omitempty"`
	Died   string  `json:"died,omitempty"` // why, if no fault did it
	// Back says that the process has started again, or hears the timekeeper again after a silence.
	Back bool `json:"back,omitempty"`
}

// Usage is a process's totals so far.
type Usage struct {
	PID     int           `json:"pid"`
	CPU     time.Duration `json:"cpu"`
	PeakRSS uint64        `json:"peak_rss"`
	// Kernel is the part of CPU that was spent in system calls and faults.
	Kernel time.Duration `json:"kernel,omitempty"`
	// Busy and Idle, in a host's note, are for all its processors.
	Busy time.Duration `json:"busy,omitempty"`
	Idle time.Duration `json:"idle,omitempty"`
	// Crossed is the bytes that passed between members on the sockets that it dialled.
	Crossed uint64 `json:"crossed,omitempty"`
	// Stolen, in a host's note, is the time for which its processors were ready and ran other machines.
	Stolen time.Duration     `json:"stolen,omitempty"`
	Lies   map[string]uint64 `json:"lies,omitempty"`
}
