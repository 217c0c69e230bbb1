package measure

import "time"

// Stage is a part of an event's way. Its ends are things that happen to the event, and
// not steps of any controller. Both are read from one process's monotonic clock.
type Stage int

// The stages up to HandlerWait follow each other, with a network hop after Buffer, Relay
// and Delivery. Where a member has no stores, there is no Gathering. Together they make an event's latency.
const (
	Send        Stage = iota // from when an event is due until the client takes it, which only its sender can time
	Buffer                   // from the send until its batch is signed and sent
	Relay                    // from a batch's arrival at a relay until its bundle is sent
	Check                    // from a bundle's arrival at a broker until it is verified and taken in
	Sync                     // until it is on that broker's disk
	OrderWait                // until a block is proposed for the height that orders it
	Agreement                // until that block is decided
	PayloadWait              // until the broker has all the bundles of that block and those before it
	Execution                // until the block is executed and its root signed
	Gathering                // from a block's arrival at a home until that has the event from the member's stores
	Delivery                 // until a consumer has its turn and credit, and the event is sent to it
	Copies                   // from the first true copy's arrival until f+1 agree
	HandlerWait              // until the worker passes it on to be handled

	Handler // from the start of a handler's call until it returns
	Commit  // from then until the worker learns that its commit was accepted

	BatchTrip  // from a producer's sending of a batch until it has the result
	BundleTrip // from a relay's sending of a bundle until it has the results

	StageCount // not a stage
)

var stageNames = [StageCount]string{
	"send", "buffer", "relay", "check", "sync", "order_wait", "agreement", "payload_wait", "execution",
	"gathering", "delivery", "copies", "handler_wait", "handler", "commit", "batch_trip", "bundle_trip",
}

func (s Stage) String() string { return stageNames[s] }

// InLatency reports whether the stage is one of those that add up to an event's latency.
func (s Stage) InLatency() bool { return s <= HandlerWait }

// Cohort is events that are timed together. Joining cohorts keeps the sum of their
// waits exact, so a queue needs one Cohort, and no time for each event.
type Cohort struct {
	// Since is the mean of the times at which they entered the stage.
	Since  time.Time
	Events int
}

// Join adds other events to the cohort.
func (c *Cohort) Join(other Cohort) {
	if c.Events == 0 {
		*c = other
	} else if other.Events > 0 {
		c.Events += other.Events
		c.Since = c.Since.Add(time.Duration(float64(other.Since.Sub(c.Since)) * float64(other.Events) / float64(c.Events)))
	}
}

// TakeAllBut removes and returns the cohort's events, but for so many that stay.
func (c *Cohort) TakeAllBut(staying uint64) Cohort {
	taken := c.Events - int(min(staying, uint64(c.Events)))
	c.Events -= taken
	return Cohort{c.Since, taken}
}

// Observe notes that a cohort left a stage at a time. It takes no lock.
func (s *Set) Observe(stage Stage, c Cohort, left time.Time) {
	if c.Events > 0 {
		s.stages[stage].add(max(left.Sub(c.Since), 0), uint64(c.Events))
	}
}
