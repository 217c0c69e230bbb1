package kafka_test

import (
	"slices"
	"testing"
	"time"

	kafkago "github.com/segmentio/kafka-go"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// The reader has kafka-go's default pace. docs/kafka.md says that it should skip a record with no
// epoch, and that it "cannot commit that record, so the lane's owner will get it again".
func TestKafkaGoCannotCommitARecordThatARestartedGatewayGaveItWithNoEpoch(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	reader := r.kafkaGoReader(kafkago.ReaderConfig{MaxAttempts: untilRestarted})
	defer func() { _ = reader.Close() }()
	r.fill(0, tallylog.Event{})
	must(reader.ReadMessage(t.Context()))(t)
	firstOwner := r.group().Lanes[0].Owner

	r.crash()
	r.fill(0, tallylog.Event{Value: []byte("pay 9000")})
	m := must(reader.FetchMessage(t.Context()))(t) // it fetches on until its next heartbeat
	if slices.ContainsFunc(m.Headers, func(h kafkago.Header) bool { return h.Key == epochHeader }) {
		return
	}

	// While the program is busy, the reader joins again and fetches ahead.
	eventually(t, "it has joined again", func() bool {
		owner := r.group().Lanes[0].Owner
		return owner != 0 && owner != firstOwner
	})
	time.Sleep(3 * time.Second)
	_ = reader.CommitMessages(t.Context(), m)
	must(0, reader.Close())(t)
	if r.group().Lanes[0].Committed > uint64(m.Offset) {
		t.Error("the payment is committed, and the program only ever got it with no epoch")
	}
}
