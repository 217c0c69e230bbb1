package batch

import "slices"

// A writer that had no answer for a run may give its sequence to another, and send the first again under any later one.
// Runs with one sequence are rivals. From the sixth rules on an entry keeps them, and turns back whatever may repeat one.

// MaxRivals bounds those that an entry is sure to keep.
const MaxRivals = 16

// Contents is the half of a note that is equal for a rival and its repeat.
func (n Note) Contents() uint32 { return le.Uint32(n[4:]) }

func isRival(runs []KeptRun, i int) bool {
	same := func(j int) bool {
		return 0 <= j && j < len(runs) && runs[j].Epoch == runs[i].Epoch && runs[j].First == runs[i].First
	}
	return same(i-1) || same(i+1)
}

// Rivals returns those among an entry's runs.
func Rivals(runs []KeptRun) []KeptRun { return rivalsBelow(runs, len(runs)) }

func rivalsBelow(runs []KeptRun, end int) (rivals []KeptRun) {
	for i, r := range runs[:end] {
		if isRival(runs, i) {
			rivals = append(rivals, r)
		}
	}
	return rivals
}

// MayRepeatRival reports whether a run with this note may repeat one.
func (e Entry) MayRepeatRival(note Note) bool {
	rivals := Rivals(e.Runs(make([]KeptRun, 0, KeptRuns)))
	return slices.ContainsFunc(rivals, func(r KeptRun) bool { return r.Note.Contents() == note.Contents() })
}

// RivalStamp is what a rival of the entry's last run replaces. The entry's own stamp need not change with each.
func (e Entry) RivalStamp() Stamp { return e.Stamp().Beside(Stamp(len(Rivals(e.Runs(nil))))) }

// WithRivals is With, but keeps earlier rivals too.
func (e Entry) WithRivals(run KeptRun) Entry {
	runs := append(e.Runs(make([]KeptRun, 0, KeptRuns+1)), run)
	earlier := max(len(runs)-KeptRuns, 0)
	rivals := rivalsBelow(runs, earlier)
	return entryOf(slices.Replace(runs, 0, earlier, rivals[max(len(rivals)-MaxRivals, 0):]...))
}
