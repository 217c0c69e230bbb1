package wire

import (
	"iter"
	"math/bits"
)

// MaxMoreBytes bounds Rejection.More, so that one rejection spans up to 2,049 offsets.
const MaxMoreBytes = 256

// WellFormed reports whether an untrusted rejection keeps to its limit and its one encoding, and ends below an offset.
func (r *Rejection) WellFormed(below uint64) bool {
	n := len(r.More)
	return n <= MaxMoreBytes && (n == 0 || r.More[n-1] != 0) && r.Offset < below && r.Last()-r.Offset < below-r.Offset
}

// Last returns the highest offset that is rejected.
func (r *Rejection) Last() uint64 {
	n := len(r.More)
	if n == 0 {
		return r.Offset
	}
	return r.Offset + uint64(8*(n-1)+bits.Len8(r.More[n-1]))
}

// Covers reports whether an offset is rejected.
func (r *Rejection) Covers(offset uint64) bool {
	i := offset - r.Offset - 1
	return offset == r.Offset || offset > r.Offset && i/8 < uint64(len(r.More)) && r.More[i/8]>>(i%8)&1 == 1
}

// Offsets yields all that are rejected, in order.
func (r *Rejection) Offsets() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i := range r.Last() - r.Offset + 1 {
			if r.Covers(r.Offset+i) && !yield(r.Offset+i) {
				return
			}
		}
	}
}

// Add rejects a later offset too, unless that is out of reach.
func (r *Rejection) Add(offset uint64) bool {
	i := offset - r.Offset - 1
	if i/8 >= MaxMoreBytes {
		return false
	}
	for uint64(len(r.More)) <= i/8 {
		r.More = append(r.More, 0)
	}
	r.More[i/8] |= 1 << (i % 8)
	return true
}

// Within returns the part of a rejection in [from, to), or nil if there is none.
func (r *Rejection) Within(from, to uint64) (part *Rejection) {
	switch {
	case r.Last() < from || r.Offset >= to:
		return nil
	case from <= r.Offset && r.Last() < to:
		return r
	}
	for offset := range r.Offsets() {
		switch {
		case offset < from || offset >= to:
		case part == nil:
			part = &Rejection{Offset: offset, Reason: r.Reason}
		default:
			part.Add(offset)
		}
	}
	return part
}

// Rejection returns what a record of that kind rejects.
func (r *GroupRecord) Rejection() *Rejection {
	return &Rejection{Offset: r.From, Reason: r.Reason, More: r.More}
}
