package health_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/health"
)

func TestStatusSaysWhatHoldsUpARecoveryOnTheWordOfOneHonestBroker(t *testing.T) {
	keys := identitytest.New(4, 1)
	awaits := func(s *wire.BrokerStatus) { s.Sealed, s.Awaited = true, []uint32{3} }
	stuck := func(s *wire.BrokerStatus) { s.StuckAt = 12 }
	for _, c := range []struct {
		say     func(*wire.BrokerStatus)
		brokers int
		want    string
	}{
		{awaits, 1, "plan again"},
		{awaits, 2, "--without bank-3"},
		{stuck, 1, ""},
		{stuck, 2, "cannot execute block 12"},
	} {
		var answers []*wire.BrokerStatus
		for id := range 4 {
			if answers = append(answers, &wire.BrokerStatus{State: wire.BrokerStatus_VOTING}); id < c.brokers {
				c.say(answers[id])
			}
		}
		got := ""
		for _, p := range health.Judge(keys.Cluster, answers, make([]bool, 4), time.Now()).Problems {
			if p.Kind == health.ProblemRecovery {
				got = p.Text
			}
		}
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("on the word of %d, got %q, want %q", c.brokers, got, c.want)
		}
	}
}
