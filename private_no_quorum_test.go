package tallylog_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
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
	read := func(member int) string { return r.readThree(ctx, r.cluster.Client(member)) }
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

// A recovery gives up a version, and its number goes to one with other readers.
func TestAPrivateTopicIsReadWithoutAQuorumAfterARecovery(t *testing.T) {
	r := newPrivateRig(t)
	r.send("a")
	backup := recoverytest.BackUp(t, r.cluster)
	r.setReaders("bank-0", "bank-3")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // only keeps a broken test from hanging
	defer cancel()
	misled := r.cluster.Client(0)
	_, err := misled.DescribeCluster(ctx)
	must(t, err)
	reconnect := r.cluster.Disconnect(misled)
	backup.Recover()
	r.writer = r.cluster.Client(3)
	r.setReaders("bank-0", "bank-2")
	r.producer, err = r.writer.OpenProducer(ctx, "")
	must(t, err)
	r.send("b")
	r.sendAltered(r.producer, "x", forNoVersion)

	must(t, r.cluster.StopBroker(2))
	r.readThree(ctx, r.cluster.Client(0)) // so that all three have decided the events' blocks
	must(t, r.cluster.StopBroker(3))
	if got := r.readThree(ctx, r.cluster.Client(2)); got != "? b ?" {
		t.Errorf("the later reader read %q", got)
	}
	reconnect()
	if got := r.readThree(ctx, misled); got != "a b ?" {
		t.Errorf("the reader that knew the lost version read %q", got)
	}
}

func (r *privateRig) readThree(ctx context.Context, c *tallylog.Client) string {
	r.Helper()
	var records []tallylog.Record
	for record, err := range c.Read(ctx, tallylog.Span{Topic: tallytest.Topic}) {
		must(r.T, err)
		if records = append(records, record); len(records) == 3 {
			break
		}
	}
	return strings.Join(shown(records), " ")
}
