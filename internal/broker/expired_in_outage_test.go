package broker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The session's certificate expires while all brokers are down, and the producer loads a new one before or after they are back.
// Its batches are skipped until the session is renewed, and each event must then be appended once, in its place.
func TestSendsThatWaitOutAnOutageAndACertificateLandOnceInOrder(t *testing.T) {
	t.Parallel()
	const outage = 5 * time.Minute
	for _, test := range []struct{ latency, renewed time.Duration }{
		{0, 30 * time.Second}, {0, outage}, {0, outage + 20*time.Second},
		{150 * time.Millisecond, outage}, {200 * time.Millisecond, 30 * time.Second}, {200 * time.Millisecond, outage},
	} {
		t.Run(fmt.Sprint(test.latency, " away and renewed after ", test.renewed), func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 4, keepAll())
			lasting := l.Keys.Credential(1, identity.Producer)
			issue := func(valid time.Duration) []byte {
				peer := lasting.Peer
				peer.NotAfter = l.Now().Add(valid).UnixNano()
				der, err := l.Keys.Authority(1).Issue(peer)
				if err != nil {
					t.Fatal(err)
				}
				return der
			}
			credential, err := identity.NewCredential(l.Keys.Cluster, 1, issue(time.Minute), lasting.Signer)
			if err != nil {
				t.Fatal(err)
			}
			renew := func() {
				if err := credential.Renew(l.Keys.Cluster, issue(time.Hour)); err != nil {
					t.Fatal(err)
				}
			}
			trust := identity.NewTrust(l.Keys.Cluster)
			host := l.Machine("producer:1").Start(trust, credential)
			host.Machine.Latency = test.latency
			core := client.New(client.Config{Loop: host.Loop, Network: host.Network, Trust: trust, Credential: credential})
			var p *producer.Producer
			producer.Open(producer.Config{Client: core}, time.Minute, func(opened *producer.Producer, _ error) { p = opened })
			l.Await("the producer opens", 25*time.Second, func() bool { return p != nil })
			var tickets []producer.Ticket
			send := func() {
				for range 10 {
					ticket, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: []byte("pay 10")}})
					if tickets = append(tickets, ticket); err != nil {
						t.Fatal(err)
					}
					l.RunFor(2 * time.Millisecond)
				}
			}

			send()
			for _, n := range l.Nodes {
				n.Kill()
			}
			send()
			l.After(test.renewed, renew)
			l.RunFor(outage)
			for id := range wire.MemberID(len(l.Nodes)) {
				l.Restart(id)
			}
			l.Await("all vote", 20*time.Second, l.AllVoting)
			l.RunFor(max(test.renewed-outage, 0))
			send()
			var drained bool
			p.Drain(func(error) { drained = true })
			l.Await("every send has an outcome", 15*time.Second, func() bool { return drained })
			for i, ticket := range tickets {
				if _, offsets, err := ticket.Outcome(); err != nil || len(offsets) != 1 || offsets[0] != uint64(i) {
					t.Fatalf("send %d is at %v, %v", i, offsets, err)
				}
			}
		})
	}
}
