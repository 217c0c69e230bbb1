package appender

import (
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// retryAfterSessions retries a batch at a new gateway, once so many later sessions have written to another lane.
func retryAfterSessions(t *testing.T, later int32) {
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 8, 8)
	wantStored(t, a, batchOf(2, 0, 10), 0, nil) // another producer's equal record
	wantStored(t, a, batchOf(1, 0, 10), 1, nil)
	for sequence := range later {
		a.Rest(1)
		wantStored(t, a, movedToLaneOne(batchOf(1, sequence, 10)), int64(sequence), nil)
	}
	wantStored(t, newAppender(t, cluster, 8, 8), batchOf(1, 0, 10), 1, nil)
}

func TestRetryLearnsItsOffsetAfterTwentyLaterSessions(t *testing.T) {
	t.Parallel()
	retryAfterSessions(t, 20)
}

func TestRetryLearnsItsOffsetAfterMoreSessionsThanACursorLists(t *testing.T) {
	known.Bug(t)
	retryAfterSessions(t, 30)
}

func TestCursorListsItsLastSessionsWhicheverReleaseSignedIt(t *testing.T) {
	const wordsAt = 21
	rapid.Check(t, func(t *rapid.T) {
		var c cursor
		var signed []uint64 // newest first
		var session uint64
		for range rapid.IntRange(1, 40).Draw(t, "sessions") {
			session += 1 << rapid.SampledFrom([]int{0, 0, 0, 6, 7, 14, 48, 49, 56}).Draw(t, "bits")
			signed = slices.Insert(signed, 0, session)
			if rapid.IntRange(0, 4).Draw(t, "release") == 3 {
				b := c.appendTo(nil)
				copy(b[wordsAt+8:wordsAt+8*sessionWords], b[wordsAt:])
				binary.BigEndian.PutUint64(b[wordsAt:], session)
				if c = parseCursor(b, 0); c.wrapped != everyLane {
					t.Fatalf("the counts of %+v pass for exact", c)
				}
			} else {
				c.sign(session)
				c.advance(0, rapid.SampledFrom([]int{1, 1, 1, sequenceMask / 4}).Draw(t, "records"))
				if stored := parseCursor(c.appendTo(nil), 0); stored != c {
					t.Fatalf("%+v is stored as %+v", c, stored)
				}
			}
			n, fewest := c.sessions.count(), min(len(signed), c.roomForSessions())
			if fewest > mostPlain && signed[mostPlain-1]-signed[mostPlain] >= 1<<(7*packedBytes) {
				fewest = mostPlain // the fifth word is always packed
			}
			if n < fewest || !slices.Equal(c.sessions[:n], signed[:n]) || n < len(signed) && c.unlistedBelow() != signed[n-1] {
				t.Fatalf("of %v it lists %v, and may lack those below %d", signed, c.sessions, c.unlistedBelow())
			}
		}
	})
}
