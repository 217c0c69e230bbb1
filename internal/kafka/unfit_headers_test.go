package kafka_test

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// Any member that may write can send these. Kafka's format wants a header's name in UTF-8, and
// librdkafka gives no headers at all for a record with over 100,000, not even the epoch.
func TestAnotherMembersHeadersCannotStopAKafkaConsumer(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{Headers: []tallylog.Header{{Name: "\xff\xfe"}}}, tallylog.Event{Headers: make([]tallylog.Header, 120_000)})
	c := r.join("c", group)
	for _, h := range c.one(0).Headers {
		if !utf8.ValidString(h.Key) {
			t.Errorf("a header was served with the name %q, at which Python's clients raise an error", h.Key)
		}
	}
	if count := len(c.one(1).Headers); count > 100_000 {
		t.Errorf("a record was served with %d headers, which librdkafka cannot read and KafkaJS takes minutes for", count)
	}
}

func TestRecordSaysThatItsHeadersWereAltered(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{Headers: []tallylog.Header{{Name: "a\xff"}}}, tallylog.Event{Headers: make([]tallylog.Header, 1030)},
		tallylog.Event{Headers: make([]tallylog.Header, 1024)})
	c := r.join("c", group)
	for offset, want := range []string{"renamed=1 omitted=0", "renamed=0 omitted=6", ""} {
		record := c.one(int64(offset))
		if wantEpoch(t, record, "1"); strings.Join(header(record, "tallylog-altered"), ",") != want {
			t.Errorf("offset %d says %q, want %q", offset, header(record, "tallylog-altered"), want)
		}
	}
}
