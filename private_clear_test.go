package tallylog_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/lane"
)

// The topic's readers have never changed. The cluster turns the event back, and this producer then encrypts it.
func TestAnEventInTheClearIsNotAppendedToAPrivateTopic(t *testing.T) {
	r := newPrivateRig(t)
	r.sendAltered(r.producer, "", func(f *lane.Fields) { f.Key, f.Value = nil, []byte("pay 10") })
	r.wantRead(r.cluster.Client(0), "pay 10")
	r.setReaders("*")
	r.wantRead(r.cluster.Client(2), "?")
}
