package feed

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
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

func TestAParticipantsWorkersHaveRoomForTheirGroupsLanesWhateverItsReadersUse(t *testing.T) {
	const participant, connections, lanes = 4, 8, 2048
	r := newRigOf(t, Config{}, identitytest.Crowded(4, 1, 1, func(c *wire.Cluster) {
		c.Members[participant].Allowance = wire.Encode(&wire.Allowance{Connections: connections})
		c.Topics[0].Lanes = lanes
		c.Groups[0].Members = []uint32{participant}
	}).Cheap())
	var all []uint32
	for n := range uint32(lanes) {
		all = append(all, n)
	}
	open := func(p *peer, lanes []uint32) *wire.Refusal {
		p.subscribe(plenty, lanes...)
		r.RunFor(time.Second)
		return p.status.Refusal
	}
	if first, over := open(r.reader(participant), all[:connections*lanesPerConnection]), open(r.reader(participant), all[:1]); first != nil || over.GetCode() != wire.Refusal_LIMIT {
		t.Fatalf("its readers got %v and %v", first, over)
	}
	credential := r.keys.Credential(participant, identity.Worker)
	hello := &wire.FeedHello{Topic: uint32(identitytest.TopicID), Group: identitytest.Group, Worker: r.join(credential)}
	// The second stands for the next owner in a handoff.
	owner, next := r.dial(credential, hello), r.dial(credential, hello)
	if first, second, over := open(owner, all), open(next, all), open(r.dial(credential, hello), all[:1]); first != nil || second != nil || over.GetCode() != wire.Refusal_LIMIT {
		t.Fatalf("its workers got %v, %v and %v", first, second, over)
	}
	owner.conn.Close()
	if refusal := open(r.dial(credential, hello), all); refusal != nil {
		t.Errorf("a worker in the place of one that has gone got %v", refusal)
	}
}
