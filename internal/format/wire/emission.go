package wire

import "slices"

// OpenEmission returns nil if the commit has none that can be read.
func (c *Commit) OpenEmission() *Emission {
	e := &Emission{}
	if len(c.GetEmission()) == 0 || Decode(c.Emission, e) != nil {
		return nil
	}
	return e
}

// Run is some consecutive results, and the index of the commit's lane that they came of.
type Run struct{ Lane, Results uint64 }

// LaneRuns are those of a group of one topic, whose results come lane by lane.
func (e *Emission) LaneRuns() (runs []Run) {
	for i, count := range e.GetResults() {
		runs = append(runs, Run{uint64(i), uint64(count)})
	}
	return runs
}

// ResultRuns accounts for a batch's events in order. It returns nil if an untrusted emission's runs do not add up to its counts.
func (e *Emission) ResultRuns() (runs []Run) {
	if len(e.GetMoreTopics()) == 0 {
		return e.LaneRuns()
	}
	left := slices.Clone(e.Results)
	for pair := range slices.Chunk(UnpackIDs(e.Runs), 2) {
		if len(pair) < 2 || pair[0] >= uint64(len(left)) || pair[1] == 0 || pair[1] > uint64(left[pair[0]]) {
			return nil
		}
		runs, left[pair[0]] = append(runs, Run{pair[0], pair[1]}), left[pair[0]]-uint32(pair[1])
	}
	if slices.ContainsFunc(left, func(count uint32) bool { return count > 0 }) {
		return nil
	}
	return runs
}
