package simhost

import (
	"iter"
	"maps"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Usage is what a process has spent since it started. It is counted whether or not
// computing takes simulated time, and a seed always gives the same counts.
type Usage struct {
	// These count signature checks, of which the world learns through Checked.
	ChecksOnLoops, ChecksOffLoops int

	traffic map[Party]*Traffic
}

// Party is one member's end of a process's connections on one channel.
type Party struct {
	Channel string
	Member  wire.MemberID
	Calls   bool // the member dialled
}

// Traffic is what one party has cost a process.
type Traffic struct {
	Frames     int // that were read
	Read, Sent int // bytes
	Checks     int // of signatures, made while reading its frames
}

// With returns the counts for a party.
func (u *Usage) With(p Party) *Traffic {
	if u.traffic == nil {
		u.traffic = map[Party]*Traffic{}
	}
	if u.traffic[p] == nil {
		u.traffic[p] = &Traffic{}
	}
	return u.traffic[p]
}

// ReadFrom returns the bytes that were read from a member, on all channels.
func (u *Usage) ReadFrom(member wire.MemberID) (bytes int) {
	for party, t := range u.traffic {
		if party.Member == member {
			bytes += t.Read
		}
	}
	return bytes
}

// Step is one call of a function in a process.
type Step struct {
	Process *Process // nil for the caller's own code
	OnLoop  bool
	Loop    string // the name of that loop, or of the one that it works for
	Number  uint64 // tells it from all others

	traffic *Traffic // if it is reading a frame
}

func (w *World) as(s Step, f func()) {
	w.steps++
	s.Number = w.steps
	if w.step = s; w.Timer == nil {
		f()
	} else if took := w.Timer(s, f); s.Process.Machine.Cores != nil {
		w.spent += took
	}
	w.step = Step{}
}

// Checked charges signature checks to the step that is running, and returns that step.
func (w *World) Checked(signatures int) Step {
	w.spent += time.Duration(signatures) * w.costs.Check
	switch s := w.step; {
	case s.Process == nil:
	case s.OnLoop:
		s.Process.Usage.ChecksOnLoops += signatures
	default:
		s.Process.Usage.ChecksOffLoops += signatures
		if s.traffic != nil {
			s.traffic.Checks += signatures
		}
	}
	return w.step
}

// All returns the counts of every party so far.
func (u *Usage) All() iter.Seq2[Party, *Traffic] { return maps.All(u.traffic) }
