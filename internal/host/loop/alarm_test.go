package loop_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestAnAlarmRingsOnceAtTheEarliestTimeThatItWasSetTo(t *testing.T) {
	w := simhost.New(1)
	var rang []time.Duration
	alarm := loop.NewAlarm(w.Machine("m").Start(nil, nil).Loop, func() { rang = append(rang, w.Elapsed().Truncate(time.Second)) })
	for _, seconds := range []time.Duration{3, 2, 4} {
		alarm.Within(seconds * time.Second)
	}
	w.RunFor(10 * time.Second)
	if alarm.IsSet() {
		t.Error("it is still set after ringing")
	}
	alarm.Within(time.Second)
	alarm.Stop()
	alarm.Within(5 * time.Second)
	w.RunFor(10 * time.Second)
	if want := []time.Duration{2 * time.Second, 15 * time.Second}; !slices.Equal(rang, want) {
		t.Errorf("it rang at %v, want %v", rang, want)
	}
}
