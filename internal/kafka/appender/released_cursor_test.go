package appender

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// releasedCursor is what the gateways of 9d8c7ae and 4f05465 write, and all that they can read, for producer 7
// once it has written to lane 0 alone, with no record dated after 10.
func releasedCursor(session, forgottenProducers uint64, next uint32) []byte {
	b := make([]byte, 256)
	b[0], b[8], b[68] = 2, 7, 10
	binary.BigEndian.PutUint64(b[11:], xxhash.Sum64String(tallytest.Topic))
	binary.BigEndian.PutUint64(b[21:], session)
	binary.BigEndian.PutUint64(b[69:], forgottenProducers)
	binary.BigEndian.PutUint32(b[85:], next<<8)
	return b
}

func TestCursorIsOneThatReleasedGatewaysRead(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	wantStored(t, newAppender(t, cluster, 1, 1), batchOf(7, 0, 10), 0, nil)
	all, err := cluster.Client(0).Producers(t.Context(), "bank-0")
	if err != nil {
		t.Fatal(err)
	}
	want := releasedCursor(all[0].Session, 0, 1)
	want[53] = exactMark // which makes the fifth session one that has no events
	if !bytes.Equal(all[0].Cursor, want) {
		t.Errorf("the cursor is\n%x, want\n%x", all[0].Cursor, want)
	}
}

func TestReleasedCursorIsResumedAtAnySequence(t *testing.T) {
	t.Parallel()
	cluster, end := tallytest.New(t, tallytest.Config{}), int64(0)
	// The last one's low 24 bits are those of a lane that was never written.
	for _, next := range []int32{1, 1 << 23, 13_000_000, 1 << 24} {
		for _, forgotten := range []uint64{0, 8} {
			p, err := cluster.Client(0).OpenProducer(t.Context(), "kafka.g.0")
			if err != nil {
				t.Fatal(err)
			}
			// Wait fails if Send did.
			pending, _ := p.Send(t.Context(), releasedCursor(p.Session(), forgotten, uint32(next)), batchOf(7, next-1, 10).Events...)
			if _, err := pending.Wait(t.Context()); err != nil {
				t.Fatal(err)
			}
			a := newAppender(t, cluster, 1, 1)
			wantStored(t, a, batchOf(7, next-1, 10), end, nil)
			wantStored(t, a, batchOf(7, next, 11), end+1, nil)
			end += 2
		}
	}
}

func TestBatchJustBehindZeroInALaneThatWasNeverWrittenIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 1, 1)
	wantStored(t, a, movedToLaneOne(batchOf(7, 0, 10)), 0, nil)
	wantStored(t, a, batchOf(7, 1<<24-1, 10), -1, kerr.UnknownServerError)
}

// A released gateway leaves its last batches unanswered even at an orderly stop.
func TestRetryOfWhatAReleasedGatewayStoredIsAcknowledgedThoughItCannotBeRead(t *testing.T) {
	known.Bug(t)
	cluster, retry := oneLane(t, "bank-1"), batchOf(7, 0, 10)
	sendAsReleased(t, cluster, 1, retry.Events)
	unknown := retry
	unknown.Windowless = true
	for _, b := range []records.Batch{unknown, redated(retry), batchOf(7, 0, 11)} {
		wantStored(t, newAppender(t, cluster, 8, 8), b, -1, errUnreadable)
	}
	a := newAppender(t, cluster, 8, 8)
	r, err := a.Append(t.Context(), retry)
	if err != nil {
		t.Fatal(err)
	}
	if offset, err := r.Wait(t.Context()); offset != -1 || err != nil || r.End() != 1 {
		t.Fatalf("the retry got offset %d and %v, and ends at %d", offset, err, r.End())
	}
	wantStored(t, a, paying("other", batchOf(7, 0, 10)), -1, errUnreadable)
	wantStored(t, a, batchOf(7, 1, 11), 1, nil)
}

// franz-go gives a cancelled record's sequence to the next, and a program may date both alike.
func TestNewRecordUnderASequenceThatAReleasedGatewayStoredIsNotAcknowledgedUnread(t *testing.T) {
	t.Parallel()
	cluster := oneLane(t, "bank-1")
	sendAsReleased(t, cluster, 1, batchOf(7, 0, 10).Events)
	wantStored(t, newAppender(t, cluster, 8, 8), paying("other", batchOf(7, 0, 10)), -1, errUnreadable)
}
