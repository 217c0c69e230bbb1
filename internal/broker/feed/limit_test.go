package feed

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Any reader can say that it has come from another broker.
func TestReadersThatSayTheyHaveStartedHaveALimitToo(t *testing.T) {
	const lanes = 4096
	r := newRig(t, Config{}, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes })
	up := &wire.FeedUp{Started: true}
	for n := range uint32(lanes) {
		up.Subscriptions = append(up.Subscriptions, &wire.FeedSubscription{Lane: n, Id: 1, Credit: plenty})
	}
	open := func(member wire.MemberID) *wire.Refusal {
		p := r.reader(member)
		p.send(up)
		r.RunFor(time.Second) // so many subscriptions use up the member's share of calls
		return p.status.Refusal
	}
	for range maxSubscriptions / lanes {
		if refusal := open(1); refusal != nil {
			t.Fatal(refusal)
		}
	}
	if over, other := open(1), open(2); over.GetCode() != wire.Refusal_LIMIT || other != nil {
		t.Fatalf("got %v and %v", over, other)
	}
}
