package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestAnEventThatIsReadFromDiskAndNotSentIsPaidFor(t *testing.T) {
	r := newRig(t, Config{SendBytes: minSpare, CacheBytes: 1})
	r.append(lane.MaxEventSize, 0)
	p := r.reader(2)
	for id := range uint64(500) {
		transport.Send(p.conn, &wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 1 + id, Credit: 1}}})
		r.RunFor(time.Second / 500)
	}
	if read := r.reads * lane.MaxEventSize; p.bytes > 0 || read < minSpare/2 || read > minSpare*5/4 {
		t.Errorf("%d MiB were read in a second, and %d bytes sent", read>>20, p.bytes)
	}
}

func TestALanesOtherSubscribersOutlastThoseThatLeave(t *testing.T) {
	r := newRig(t, Config{})
	r.append(1, 1)
	var peers []*peer
	for range 5 {
		p := r.reader(2)
		p.subscribe(plenty, 0)
		peers = append(peers, p)
	}
	for _, i := range []int{0, 4, 1} {
		peers[i].send(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{}}})
	}
	r.append(1, 0)
	r.RunFor(time.Second)
	for i, p := range peers {
		if got, want := p.lastPart() != nil, i == 2 || i == 3; got != want {
			t.Errorf("reader %d got the event: %v", i, got)
		}
	}
}

func TestACallOfCountlessEmptyEntriesEndsItsConnection(t *testing.T) {
	r := newRig(t, Config{})
	for entries, wantClosed := range map[int]bool{identity.MaxLanes: false, 10 * identity.MaxLanes: true} {
		p := r.reader(2)
		if p.send(&wire.FeedUp{Subscriptions: slices.Repeat([]*wire.FeedSubscription{{}}, entries)}); p.closed != wantClosed {
			t.Errorf("with %d entries, closed is %v", entries, p.closed)
		}
	}
}
