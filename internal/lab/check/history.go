// Package check judges what clients sent and got against the log's promises. It
// trusts nothing that a broker says, and has no clock, file or goroutine.
//
// Callers note every send's outcome and every handler call in a History, one for
// each process, and give them all to Judge. A History is not safe for concurrent
// use, but each Tenure may be fed from a goroutine of its own. Times count from
// any origin that all histories share. A History covers one topic, or
// several whose lanes are numbered in one row.
//
// A history stays small because it keeps sums, not events. Each event has a
// fingerprint of its lane, offset and content. Producers add fingerprints up for
// each block of offsets, consumers note their running sum at chosen offsets, and
// all those sums must describe one sequence.
package check

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallyway/tallylog/internal/lab/grow"
)

// Content is the hash of all that a consumer can see of one event.
type Content uint64

// ContentOf hashes an event as its producer sent it, or as a consumer got it.
func ContentOf(member uint32, timestamp int64, key, value []byte) Content {
	sum := mix(mix(uint64(member)) ^ uint64(timestamp))
	return Content(mix(sum^xxhash.Sum64(key)) ^ xxhash.Sum64(value))
}

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func fingerprint(lane uint32, offset uint64, c Content) uint32 {
	return uint32(mix(uint64(c) + mix(uint64(lane)<<44^offset)))
}

// History is what some clients saw. Its fields are exported to be saved.
type History struct {
	// Block is how many offsets share a sum, and is the same in all histories. With
	// 1, even events of unknown outcome are matched with what was sent.
	Block uint64
	// Acknowledged has an entry for each lane up to the highest one used.
	Acknowledged     []LaneAcks
	Unknown, Refused Unplaced
	Tenures          []*Tenure
	Stays            []*Stay
	Commits          []Commit
	Seizures         []Seizure
	// UnheardAt has the times at which a group's description showed each worker as unheard.
	UnheardAt map[string][]time.Duration
	Penalties []Penalty
	CutShort  []Unread
	// Broken holds violations that one client saw by itself.
	Broken []Violation
}

// LaneAcks sums one lane's acknowledged events, block by block.
type LaneAcks struct {
	End    uint64 // one past the highest offset
	Counts []uint32
	Sums   []uint32
}

// Unplaced is events that were given no position. Their contents can be of use, and are kept, only if Block is 1.
type Unplaced struct {
	Count    uint64
	Contents []Content
}

func (u *Unplaced) add(c Content, block uint64) {
	u.Count++
	if block == 1 {
		u.Contents = append(u.Contents, c)
	}
}

func (u *Unplaced) merge(other Unplaced) {
	u.Count, u.Contents = u.Count+other.Count, append(u.Contents, other.Contents...)
}

// New returns an empty history.
func New(block uint64) *History { return &History{Block: block} }

// Producer notes the outcomes of one producer's sends, which must be given in the
// order sent. A named producer keeps one Producer across its sessions.
type Producer struct {
	history *History
	name    string
	next    []uint64 // for each lane, the lowest offset that keeps the order
}

// Producer starts noting a producer's outcomes.
func (h *History) Producer(name string) *Producer { return &Producer{history: h, name: name} }

// maxOffset keeps an absurd acknowledgement from exhausting the checker's memory.
const maxOffset = 1 << 36

// Acknowledged notes that an event was appended at a position.
func (p *Producer) Acknowledged(lane uint32, offset uint64, c Content) {
	h := p.history
	next := grow.At(&p.next, lane)
	if offset < *next || offset > maxOffset {
		h.Broken = note(h.Broken, OneOrder, "producer %s: lane %d: offset %d follows its earlier event at %d", p.name, lane, offset, *next-1)
		return
	}
	*next = offset + 1
	acks := grow.At(&h.Acknowledged, lane)
	acks.End = max(acks.End, offset+1)
	*grow.At(&acks.Counts, offset/h.Block)++
	*grow.At(&acks.Sums, offset/h.Block) += fingerprint(lane, offset, c)
}

// Unknown notes an event that may or may not have been appended.
func (p *Producer) Unknown(c Content) { p.history.Unknown.add(c, p.history.Block) }

// Refused notes an event that must never be delivered.
func (p *Producer) Refused(c Content) { p.history.Refused.add(c, p.history.Block) }

// Ending says how a worker's stay ended.
type Ending int

// A worker that is still Staying when the history ends never departed.
const (
	Staying Ending = iota
	Left
	Killed
	Frozen
)

// Stay is one worker's time in a group. Only the checks of moves need stays.
type Stay struct {
	Worker   string
	Member   int
	From, To time.Duration
	Ending   Ending
	// Hostile workers may lose lanes at any time.
	Hostile bool
	// Slow workers may have lanes taken from them.
	Slow bool
	// Silences are the times for which its site was cut off.
	Silences []Span
	// Sessions are the times at which it was let in: again, if it had expired.
	Sessions []time.Duration
}

// Span is a stretch of time.
type Span struct{ From, To time.Duration }

// Unread is a read after the run that the lab gave up, so that a promise cannot be judged for a group's lanes.
type Unread struct {
	Promise Promise
	Group   string
	Lanes   []uint32
}

// Join notes that a worker began to join. Set To and Ending when it begins to depart.
func (h *History) Join(worker string, now time.Duration) *Stay {
	s := &Stay{Worker: worker, From: now}
	h.Stays = append(h.Stays, s)
	return s
}

// SeenUnheard notes that a group's description showed a worker as unheard.
func (h *History) SeenUnheard(worker string, times ...time.Duration) {
	if h.UnheardAt == nil {
		h.UnheardAt = map[string][]time.Duration{}
	}
	h.UnheardAt[worker] = append(h.UnheardAt[worker], times...)
}

// Penalty is a time at which a group's description showed a member as held back.
type Penalty struct {
	Group  string
	Member int
	At     time.Duration
}

// SeenHeldBack notes a penalty.
func (h *History) SeenHeldBack(p Penalty) { h.Penalties = append(h.Penalties, p) }

// Commit is a lane's committed offset, as an ordered read gave it.
type Commit struct {
	Group  string
	Lane   uint32
	Epoch  uint64
	Offset uint64
}

// Committed notes a read of a committed offset. Reads in one history must not overlap in time.
func (h *History) Committed(c Commit) { h.Commits = append(h.Commits, c) }

// maxViolations bounds each list of violations, since one fault can cause millions.
const maxViolations = 20

func note(list []Violation, p Promise, format string, args ...any) []Violation {
	if len(list) >= maxViolations {
		return list
	}
	return append(list, Violation{p, fmt.Sprintf(format, args...)})
}
