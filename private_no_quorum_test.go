package tallylog_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// The events name a past version, a made-up one and the present one.
func TestAPrivateTopicIsReadWithoutAQuorum(t *testing.T) {
	r := newPrivateRig(t)
	r.send("a")
	r.setReaders("bank-0", "bank-2")
	r.sendAltered(r.producer, "x", forNoVersion)
	r.send("b")
	r.wantRead(r.cluster.Client(0), "a ? b")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // only keeps a broken test from hanging
	defer cancel()
	read := func(member int) string {
		var records []tallylog.Record
		for record, err := range r.cluster.Client(member).Read(ctx, tallylog.Span{Topic: tallytest.Topic}) {
			must(t, err)
			if records = append(records, record); len(records) == 3 {
				break
			}
		}
		return strings.Join(shown(records), " ")
	}
	must(t, r.cluster.StopBroker(2))
	read(0) // so that all three have decided the events' blocks
	must(t, r.cluster.StopBroker(3))
	if got := read(2); got != "? ? b" {
		t.Errorf("the later reader read %q", got)
	}
	if got := read(0); got != "a ? b" {
		t.Errorf("the reader of both versions read %q", got)
	}
}
