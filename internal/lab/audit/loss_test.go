package audit

import "testing"

func TestOnlyAReaderThatRanBeforeALossMayBeToldOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		read      Entry
		wiped     int
		mayBeTold bool
	}{
		"it read before":        {Entry{Who: "r@1", At: 5}, members, true},
		"it began afterwards":   {Entry{Who: "r@21", At: 25}, members, false},
		"another read before":   {Entry{Who: "s@1", At: 5}, members, false},
		"no block was given up": {Entry{Who: "r@1", At: 5}, faulty + 1, false},
	} {
		j := &judge{verdict: &Verdict{}, of: map[Kind][]Entry{
			Read:      {c.read},
			Recovered: {{Began: 10, At: 20, Brokers: make([]int, c.wiped)}},
			Ended:     {{Who: "r", At: 30, Producer: string(reader), Outcome: Bereft}},
		}}
		if j.clientsGoOn(); (len(j.verdict.Violations) == 0) != c.mayBeTold {
			t.Errorf("%s: %+v", name, j.verdict.Violations)
		}
	}
}
