package tallylog

import (
	"sync"
	"testing"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/lane"
)

// The loop sends the worker's heartbeats, and a writer chooses how long an event's headers take to list.
func TestStreamListsHeadersOffTheLoop(t *testing.T) {
	const headers = 120_000
	c, woken := dialDeadCluster(t), make(chan struct{})
	s := &Stream{client: c, held: true, feed: spentFeed{}}
	s.room = newRoom(c.conn.Loop, sync.OnceFunc(func() { close(woken) }), nil)
	event := (&lane.Fields{Headers: make([]Header, headers)}).Append(nil)

	s.mu.Lock() // as fill does
	s.receive(0, []fetch.Event{{Event: event}})
	listed := len(s.records) > 0
	s.mu.Unlock()
	if listed {
		t.Fatal("the loop listed the headers itself")
	}
	<-woken
	if records, err := s.Peek(0); err != nil || len(records) != 1 || len(records[0].Headers) != headers || s.bytes != len(event) {
		t.Fatalf("it has %d records of %d bytes, and the error %v", len(records), s.bytes, err)
	}
	if records, err := s.Peek(1); err != nil || len(records) > 0 || s.bytes != 0 {
		t.Errorf("it has kept %d records of %d bytes, and has the error %v", len(records), s.bytes, err)
	}
}

// spentFeed has nothing more to give.
type spentFeed struct{ feed }

func (spentFeed) Owes() bool { return false }

func (spentFeed) Ready() (cost, share uint64) { return 0, streamBytes }

func (spentFeed) Take() (uint64, []fetch.Event) { return 0, nil }
