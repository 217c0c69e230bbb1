package check

import (
	"testing"
	"time"
)

func TestOnlyTheSeizureOfThatVeryEpochExplainsRepeatsAfterAHandoff(t *testing.T) {
	seizure := Seizure{Group: group, Epoch: 2}
	for name, c := range map[string]struct {
		seizures            []Seizure
		handedOver          bool
		violations, unheard int
	}{
		"the lane was seized":                 {[]Seizure{seizure}, false, 0, 1},
		"nothing was seized":                  {nil, false, 1, 0},
		"other epochs were":                   {[]Seizure{{Group: group, Epoch: 1}, {Group: group, Epoch: 3}}, false, 1, 0},
		"another lane was":                    {[]Seizure{{Group: group, Lane: 1, Epoch: 2}}, false, 1, 0},
		"another group's was":                 {[]Seizure{{Group: "audit", Epoch: 2}}, false, 1, 0},
		"the owner was told it was a handoff": {[]Seizure{seizure}, true, 1, 0},
	} {
		s := newStory(16)
		s.first()
		s.second()
		s.give("c", 3, 70, 100, 20)
		s.Seizures, s.Tenures[1].HandedOver = c.seizures, c.handedOver
		if v := s.judge(); len(v.Violations) != c.violations || len(v.Unheard) != c.unheard || v.Groups[group].Redelivered != 25 {
			t.Errorf("%s: %+v", name, v)
		}
	}
}

func TestASeizureExcusesNoSkippedEvent(t *testing.T) {
	s := newStory(16)
	s.first()
	s.second()
	s.Tenure(Owner{Group: group, Epoch: 3, Worker: "c"}).Deliver(20*time.Second, s.events(85, 100))
	s.Seized(Seizure{Group: group, Epoch: 2})
	if v := s.judge(); len(v.Violations) != 1 || v.Violations[0].Promise != SafeCommits {
		t.Error(v.Violations)
	}
}

func TestALaneThatWasSeizedBeforeItsOwnerGaveUpCountsAsLost(t *testing.T) {
	for name, c := range map[string]struct {
		seizedAt, gaveUpAt time.Duration
		unheard            int
	}{
		"before":                       {14 * time.Second, 15 * time.Second, 1},
		"after":                        {16 * time.Second, 15 * time.Second, 0},
		"the owner heard, and so told": {14 * time.Second, 0, 0},
	} {
		s := newStory(16)
		s.first()
		s.second()
		s.give("c", 3, 70, 100, 20)
		s.Tenures[1].Taken, s.Tenures[1].GaveUpAt = true, c.gaveUpAt
		s.Seized(Seizure{Group: group, Epoch: 2, At: c.seizedAt, Expired: true})
		if v := s.judge(); len(v.Violations) > 0 || len(v.Unheard) != c.unheard {
			t.Errorf("%s: %+v", name, v)
		}
	}
}
