package kafka_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/kafka"
	"github.com/tallyway/tallylog/tallytest"
)

// Its session timeout is far off, and it has yet to show how often it sends heartbeats.
func TestReaderIsToldFromAConsumerThatHungUpByWhereItBegins(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.fill(0, make([]tallylog.Event, 2)...)
	c := r.join("c", group)
	c.one(0)
	c.one(1)
	wantCode(t, c.commit(1), nil)
	must(0, c.Close())(t)
	eventually(t, "it has expired", func() bool { return len(r.group().Workers) == 0 })

	reader, redialled := r.dial("c"), r.dial("c")
	reader.one(0)
	stillWaits := func() {
		if records, code := redialled.fetch(1, 1, fetchWait); len(records) > 0 || code != 0 {
			t.Fatalf("what may be the consumer got %d records with no epoch, and the error %d", len(records), code)
		}
	}
	for began := time.Now(); time.Since(began) < 7*time.Second; {
		stillWaits()
		reader.fetch(1, 1, fetchWait)
	}
	wantCode(t, reader.verdict(1), nil)
	stillWaits()
}

func TestSecondGatewayOfOneNameDoesNotShareItsState(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	config := r.config
	config.Timeout = 100 * time.Millisecond
	if _, err := kafka.New(t.Context(), config); err == nil || !strings.Contains(err.Error(), "--name") {
		t.Fatalf("a second gateway got %v", err)
	}
}
