package tallylog_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestPeekBelowACommitGivesTheEventOrSaysThatItIsGone(t *testing.T) {
	t.Parallel()
	ring, until := news()
	h, err := withLargeEvents(t).Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
	must(t, err)
	k := &looker{t: t, until: until}
	k.await("it has every lane", func() bool { return len(h.Lanes()) == wideLanes })
	held := h.Lanes()
	for lane := range k.streams {
		k.streams[lane] = held[lane].Stream
	}
	k.pull(largeLanes) // every lane shows an event, so most have dropped it
	for lane := range largeLanes {
		held[lane].Commit(1)
	}
	gone := 0
	k.await("every lane has answered, and given its next event", func() bool {
		done := true
		for lane, s := range k.streams {
			for k.next[lane] < largeEvents {
				records, err := s.Peek(k.next[lane])
				if err == nil && len(records) == 0 {
					done = false
					break
				}
				if errors.Is(err, tallylog.ErrInvalid) && k.next[lane] == 0 && s.Start() == 1 {
					gone++
				} else if err != nil || records[0].Offset != k.next[lane] {
					t.Errorf("lane %d gives a wrong answer for offset %d: %v", lane, k.next[lane], err)
				}
				if k.next[lane]++; k.next[lane] == largeEvents {
					_, _ = s.Peek(largeEvents) // frees its place
				}
			}
		}
		return done
	})
	if gone == 0 {
		t.Error("no lane had dropped its event")
	}
	must(t, h.Close(t.Context()))
}
