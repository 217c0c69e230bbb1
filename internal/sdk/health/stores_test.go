package health

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	serving  = wire.StoreCondition_SERVING
	full     = wire.StoreCondition_FULL
	unlisted = wire.StoreCondition_UNLISTED
	away     = wire.StoreCondition_UNREACHABLE
)

// withStores gives broker 1 stores at s0:1, s1:1 and so on.
func (all answers) withStores(states ...wire.StoreCondition_State) answers {
	for k, state := range states {
		all[1].Stores = append(all[1].Stores, &wire.StoreCondition{Address: fmt.Sprintf("s%d:1", k), State: state})
	}
	return all
}

func TestAStoreMayStopOnlyIfItsEventsAreElsewhere(t *testing.T) {
	nothing := func(answers) {}
	twoDown := func(a answers) { a[2], a[3] = &wire.BrokerStatus{}, &wire.BrokerStatus{} }
	othersLack := func(a answers) {
		for _, b := range a[3:] {
			b.MissingBlocks = 1
		}
	}
	for name, c := range map[string]struct {
		first, second wire.StoreCondition_State
		trouble       func(answers)
		left          int
		refusal       string
	}{
		"a sibling serves":              {serving, serving, nothing, 2, ""},
		"and no fault is spare":         {serving, serving, twoDown, 0, ""},
		"and few others are whole":      {serving, serving, othersLack, 2, "2 other brokers hold all kept history"},
		"it is the last":                {serving, away, nothing, 1, ""},
		"the last, with no fault spare": {serving, away, twoDown, -1, "4 other brokers are sound"},
		"the last with room":            {serving, full, twoDown, -1, "4 other brokers are sound"},
		"the last that is listed":       {serving, unlisted, twoDown, -1, "4 other brokers are sound"},
		"drained":                       {unlisted, serving, twoDown, 0, ""},
		"being drained":                 {unlisted, serving, func(a answers) { a[1].MissingBlocks = 9 }, 2, "9 blocks of history"},
		"it has given-up events":        {unlisted, serving, func(a answers) { a[1].Stores[0].HasGivenUp = true }, 2, "a recovery gave up"},
		"its broker is starting":        {unlisted, serving, func(a answers) { a[1].State = wire.BrokerStatus_RECOVERING }, 1, "not ready"},
		"its siblings are away":         {unlisted, away, nothing, 1, "none of the listed stores"},
	} {
		all := healthyAnswers().withStores(c.first, c.second)
		c.trouble(all)
		left, err := all.judged().SafeToStopStore(1, "s0:1", 0)
		if left != c.left || (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s: %d faults left, and %v", name, left, err)
		}
	}
	if _, err := healthyAnswers().withStores(serving).judged().SafeToStopStore(2, "s0:1", 0); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("another member's store gave %v", err)
	}
}

func TestASpareFaultMustLeaveTheHistoryReadable(t *testing.T) {
	all := healthyAnswers().withStores(serving, serving)
	for _, b := range all[4:] {
		b.MissingBlocks = 1
	}
	report := all.judged()
	for spare, safe := range []bool{true, false} {
		_, storeErr := report.SafeToStopStore(1, "s0:1", spare)
		if err := report.SafeToStop(1, spare); (err == nil) != safe || (storeErr == nil) != safe {
			t.Errorf("with %d to spare, the broker gives %v and its store %v", spare, err, storeErr)
		}
	}
}

func TestAStoreMayNotStopIfOnlyItReachesAMemberThatIsNeeded(t *testing.T) {
	all := healthyAnswers().withStores(serving, serving)
	all[2], all[3], all[4].Unreached = &wire.BrokerStatus{}, &wire.BrokerStatus{}, []uint32{1: 0b10}
	for store, safe := range map[string]bool{"s0:1": false, "s1:1": true} {
		if left, err := all.judged().SafeToStopStore(1, store, 0); (err == nil) != safe {
			t.Errorf("%s: %d faults left, and %v", store, left, err)
		}
	}
}

func TestAStoreIsNotCalledUnknownWhileItsBrokerIsDown(t *testing.T) {
	all := healthyAnswers()
	all[1] = &wire.BrokerStatus{}
	if _, err := all.judged().SafeToStopStore(1, "s0:1", 0); err == nil || errors.Is(err, client.ErrNotFound) {
		t.Errorf("got %v", err)
	}
}

// Too few brokers say so to blame the store, and its sibling keeps the member sound.
func TestACutToOneOfTwoStoresIsAProblem(t *testing.T) {
	all := healthyAnswers().withStores(serving, serving)
	all[4].Unreached = []uint32{1: 0b10}
	if s := all.judged(); fmt.Sprint(problemsOf(s, 7)) != "[link 4]" || s.Spare != 2 {
		t.Errorf("%d spare, and %v", s.Spare, s.Problems)
	}
}

func TestANewStoreServesOnlyOnceItsLinksAreUp(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(answers)
		want    string
	}{
		"all are up":                {func(answers) {}, "serving"},
		"it has yet to reach one":   {func(a answers) { a[1].Stores[0].Unreached = []uint32{4: 1} }, "linking"},
		"one has yet to reach it":   {func(a answers) { a[4].Unreached = []uint32{1: 1} }, "linking"},
		"only its sibling is late":  {func(a answers) { a[4].Unreached = []uint32{1: 0b10} }, "serving"},
		"the other is down":         {func(a answers) { a[1].Stores[0].Unreached, a[4] = []uint32{4: 1}, &wire.BrokerStatus{} }, "serving"},
		"a liar goes on denying it": {func(a answers) { a[1].Stores[0].Linking, a[4].Unreached = false, []uint32{1: 1} }, "serving"},
	} {
		all := healthyAnswers().withStores(serving, serving)
		all[1].Stores[0].Linking = true
		c.trouble(all)
		if got := StateOf(all.judged().Brokers[1].Stores[0]); got != c.want {
			t.Errorf("%s: it is %s", name, got)
		}
	}
}

func TestAQuorumThatLacksOnlyLinksIsCalledSo(t *testing.T) {
	all := healthyAnswers()
	for _, b := range all[:3] {
		b.Unreached = []uint32{1, 1, 1, 1, 1, 1, 1}
	}
	if got := all.judged().Problems[0].Text; got != "7 brokers are sound, but at most 4 of them have all links to each other, and writes need 5" {
		t.Error(got)
	}
}
