package measure

import (
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Point is something that happens to a bundle, a beat or a block at one process.
type Point uint8

// A bundle's marks have its stream in Of, and its number. The others have a beat's name or a block's height.
const (
	BeatFell      Point = iota // for the bundle that ends it, at a relay. Value is the beat
	BundleSent                 // by a relay. Value is its events
	BundleArrived              // at a broker or store
	BundleChecked              // there
	BundleWritten              // and synced there
	BundleSynced               // as far as the voter knows
	BundleOrdered              // by the block whose height is Value
	ReportSent                 // on a beat
	ReportHeard                // from the seat in Of
	BlockProposed              // or its proposal seen
	BlockLocked
	BlockDecided
	BlockComplete // with all its bundles
	BlockExecuted
	BlockTold     // to a home
	BlockGathered // in part or whole. Value is the events
	FrameSent     // to a consumer. Value is its events
	FrameArrived  // from the seat in Of. Value is the events to which it gave their last copy
)

// Mark is one passing of a Point. Stages say how long events take on average, and marks of several machines say who waited for whom.
type Mark struct {
	Point  Point
	Of     uint64
	Number uint64
	Value  int64
}

var tracer atomic.Pointer[func(Mark, time.Time)]

// Trace has every mark of this process passed to a function, from any goroutine, until stop is called.
func Trace(take func(Mark, time.Time)) (stop func()) {
	tracer.Store(&take)
	return func() { tracer.Store(nil) }
}

// At notes when the point was passed, if the process is being traced.
func (m Mark) At(t time.Time) {
	if take := tracer.Load(); take != nil {
		(*take)(m, t)
	}
}

// OfBundle returns the mark of a stream's bundle.
func (p Point) OfBundle(stream wire.StreamID, number uint64, value int64) Mark {
	return Mark{p, uint64(stream), number, value}
}

// OfBlock returns the mark of a block's height.
func (p Point) OfBlock(height uint64, events int) Mark {
	return Mark{Point: p, Number: height, Value: int64(events)}
}
