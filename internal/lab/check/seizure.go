package check

import (
	"slices"
	"time"
)

// Seizure is the end of an epoch whose owner missed a handoff's deadline or fell silent, as the
// group's ordered history of moves gives it. The owner may never have been told.
type Seizure struct {
	Group string
	Lane  uint32
	Epoch uint64
	At    time.Duration
	// Expired is set if it was for silence.
	Expired bool
}

// Ends reports whether it is that tenure's end.
func (s Seizure) Ends(t *Tenure) bool {
	return s.Group == t.Group && s.Lane == t.Lane && s.Epoch == t.Epoch
}

// Seized notes a seizure.
func (h *History) Seized(s Seizure) { h.Seizures = append(h.Seizures, s) }

// seizedUnheard reports whether a lane was seized from a live owner that heard nothing of
// losing it, and adds that to the verdict unless the owner was slow. What an owner did hear is never overruled.
func (j *judge) seizedUnheard(m Move) bool {
	old := m.Old
	gaveUp := old.GaveUpAt > 0
	if old.Taken && !gaveUp || old.HandedOver || m.Orphaned() {
		return false
	}
	// The lanes of an owner that has stopped are rightly taken for its silence.
	i := slices.IndexFunc(j.all.Seizures, func(s Seizure) bool { return s.Ends(old) && (!gaveUp || s.At < old.GaveUpAt) })
	if i >= 0 && !j.slow(old) {
		j.verdict.Unheard = append(j.verdict.Unheard, j.all.Seizures[i])
	}
	return i >= 0
}
