package health

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestADeadBrokerIsNotCalledTheLeader(t *testing.T) {
	all := healthyAnswers()
	if leader := all.judged().Leader; leader == nil || *leader != 0 {
		t.Fatalf("the leader is %v", leader)
	}
	all[0] = &wire.BrokerStatus{}
	if report := all.judged(); report.Leader != nil || !slices.Equal(problemsOf(report, 7), []string{"down 0"}) {
		t.Errorf("the leader is %v, and the problems are %v", report.Leader, report.Problems)
	}
}

func TestNothingIsSafeToStopByAnOldConfiguration(t *testing.T) {
	all := healthyAnswers()
	all[1].Stores = []*wire.StoreCondition{
		{Address: "a:1", State: wire.StoreCondition_SERVING}, {Address: "b:1", State: wire.StoreCondition_SERVING},
		{Address: "drained:1", State: wire.StoreCondition_UNLISTED},
	}
	report := all.judged()
	for _, doubted := range []bool{false, true} {
		if doubted {
			report.DoubtConfiguration()
		}
		_, listed := report.SafeToStopStore(1, "a:1", 0)
		_, drained := report.SafeToStopStore(1, "drained:1", 0)
		for _, err := range []error{report.SafeToStop(1, 0), listed, drained} {
			if (err != nil) != doubted || (len(report.Problems) > 0) != doubted {
				t.Errorf("with doubt %t, the answer is %v, and the problems are %v", doubted, err, report.Problems)
			}
		}
	}
}
