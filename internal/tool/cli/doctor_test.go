package cli

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
)

func TestDoctorBlamesOnlyWhatIsWrong(t *testing.T) {
	type brokers = []tallylog.BrokerStatus
	skew := func(all brokers) {
		for i := range all {
			all[i].ClockAhead.Duration = -time.Minute
		}
	}
	for want, cause := range map[string]func(brokers){
		"reach b": func(all brokers) {
			all[1].State, all[0].Links = tallylog.Unreachable, slices.Delete(all[0].Links, 1, 2)
		},
		"links b":       func(all brokers) { all[1].Links = all[1].Links[1:] },
		"links c":       func(all brokers) { all[2].Links[0].RoundTrip.Duration = time.Second },
		"links d":       func(all brokers) { all[3].Links[0].Late = true },
		"clock b":       func(all brokers) { skew(all[1:2]) },
		"clock (here)":  skew,
		"sync b":        func(all brokers) { all[1].SyncTime.Duration = time.Second },
		"certificate b": func(all brokers) { all[1].CertificateExpires = time.Now().Add(time.Hour) },
	} {
		status := tallylog.Status{Quorum: 3}
		for id, name := range []string{"a", "b", "c", "d"} {
			status.Brokers = append(status.Brokers, tallylog.BrokerStatus{
				ID: id, Member: name, State: tallylog.Voting, CertificateExpires: time.Now().AddDate(1, 0, 0),
				RoundTrip: tallylog.Duration{Duration: time.Millisecond},
				Links:     []tallylog.BrokerLink{{Broker: 0}, {Broker: 1}, {Broker: 2}, {Broker: 3}},
			})
		}
		cause(status.Brokers)
		failed := slices.DeleteFunc(examine(status), func(c checkup) bool { return c.OK })
		if len(failed) != 1 || failed[0].Check+" "+failed[0].Subject != want || failed[0].Fix == "" {
			t.Errorf("want %s to fail, got %+v", want, failed)
		}
	}
}
