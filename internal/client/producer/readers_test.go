package producer_test

import (
	"crypto/ecdh"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

const secretTopic, secretText = 2, "for readers only"

// startPrivate adds a topic that members 0 and 1 read.
func startPrivate(t *testing.T, edits ...func(*wire.Cluster)) *brokertest.Cluster {
	add := func(c *wire.Cluster) {
		for i, m := range c.Members {
			key, _ := ecdh.X25519().NewPrivateKey(slices.Repeat([]byte{byte(i + 1)}, 32)) // only a wrong size fails
			m.ReadingKey = key.PublicKey().Bytes()
		}
		c.Topics = append(c.Topics, &wire.Topic{Id: secretTopic, Name: "secrets", Lanes: 1, Writers: c.Topics[0].Writers, Readers: []uint32{0, 1}})
	}
	return brokertest.Start(t, identitytest.New(7, 1, append(edits, add)...).Cheap(), 1)
}

// change returns once a quorum has approved.
func (s *sender) change(edit func(*wire.Cluster)) {
	next := proto.CloneOf(s.core.Trust.Cluster().Config)
	next.Version++
	edit(next)
	s.cluster.Carry(next, 0, 1, 2, 3, 4)
}

func addReader(c *wire.Cluster) {
	t := c.Topics[secretTopic-1]
	t.Readers = append(t.Readers, uint32(len(t.Readers)))
}

func (s *sender) secret(value []byte) lane.Fields {
	s.t.Helper()
	e, _, err := s.Writer.Encrypt(nil, s.core.Trust.Cluster(), lane.Fields{Lane: lane.ID{Topic: secretTopic}, Value: value})
	if err != nil {
		s.t.Fatal(err)
	}
	return e
}

func (s *sender) add(cursor []byte, events ...lane.Fields) producer.Ticket {
	s.t.Helper()
	ticket, room, err := s.Add(cursor, events)
	if err != nil || room != nil {
		s.t.Fatalf("the send was not taken: %v", err)
	}
	return ticket
}

func (s *sender) expectSecretOnNoDisk() {
	s.t.Helper()
	for id, node := range s.cluster.Nodes {
		if name := node.Machine.Disk.Find([]byte(secretText)); name != "" {
			s.t.Errorf("broker %d has a private event's contents in %s", id, name)
		}
	}
}

// Every send has an event for each topic, and the relay dies at each stage of the turning back.
func TestSendsThatAreTurnedBackKeepTheirOrderAndCursorAcrossRelays(t *testing.T) {
	for name, stores := range map[string][]int{"without stores": {0}, "with stores": {1, 0}} {
		for killAt := 0; killAt < 40; killAt += 8 {
			t.Run(fmt.Sprint(name, "/", killAt), func(t *testing.T) {
				c := startPrivate(t, identitytest.Stores(stores...))
				s := open(t, c, 1, "payroll")
				var early []lane.Fields
				for range 40 {
					early = append(early, s.secret([]byte(secretText)))
				}
				s.change(addReader)
				var tickets []producer.Ticket
				for i, e := range early {
					if i == killAt {
						c.Nodes[s.relay.Member].Kill()
					}
					var cursor []byte
					if i%3 == 1 {
						cursor = fmt.Append(nil, i)
					}
					tickets = append(tickets, s.add(cursor, s.event(10)[0], e))
					c.RunFor(2 * time.Millisecond)
				}
				for i, ticket := range tickets {
					err := s.outcome(ticket)
					if _, offsets, _ := ticket.Outcome(); err != nil || !slices.Equal(offsets, []uint64{uint64(i), uint64(i)}) {
						t.Fatalf("send %d is at %v, %v", i, offsets, err)
					}
				}
				if got := string(open(t, c, 1, "payroll").Cursor()); got != "37" {
					t.Errorf("the cursor is %q", got)
				}
				s.expectSecretOnNoDisk()
			})
		}
	}
}

func TestAPrivateSendThatIsUnderWayAtTheVoteIsAppendedOnce(t *testing.T) {
	c := startPrivate(t, func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules - 1) })
	s := open(t, c, 0, "")
	early := s.secret([]byte(secretText))
	var tickets []producer.Ticket
	ticker := loop.Every(s.core.Loop, time.Millisecond, func() { tickets = append(tickets, s.add(nil, early)) })
	s.change(func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules) })
	c.Await("the rules rise", 10*time.Second, func() bool { return s.core.Trust.Cluster().Rules() == identity.NewestRules })
	c.RunFor(100 * time.Millisecond)
	ticker.Stop()
	for i, ticket := range tickets {
		err := s.outcome(ticket)
		if _, offsets, _ := ticket.Outcome(); err != nil || offsets[0] != uint64(i) {
			t.Fatalf("send %d is at %v, %v", i, offsets, err)
		}
	}
	s.expectSecretOnNoDisk()
}

// Each send is within the limits for the new readers too, or else is the last.
func TestASendIsNotRefusedForTheSizeOfOthersThatWereMadeAgainWithIt(t *testing.T) {
	fill := func(s *sender, size int) lane.Fields { return s.secret(make([]byte, size-private.Overhead(2))) }
	for name, test := range map[string]struct {
		last    func(*sender) []lane.Fields
		refused bool
	}{
		"too large together": {last: func(s *sender) []lane.Fields {
			return slices.Repeat([]lane.Fields{fill(s, (batch.MaxEventBytes-100<<10)/4-lane.EventOverhead)}, 4)
		}},
		"before one that is too large": {refused: true, last: func(s *sender) []lane.Fields {
			return []lane.Fields{fill(s, lane.MaxEventSize)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, startPrivate(t), 1, "")
			small, last := slices.Repeat([]lane.Fields{fill(s, 200-lane.EventOverhead)}, 500), test.last(s)
			s.change(addReader)
			first, second := s.add(nil, small...), s.add(nil, last...)
			if err := s.outcome(first); err != nil {
				t.Errorf("the first send: %v", err)
			}
			if err := s.outcome(second); (err != nil) != test.refused {
				t.Errorf("the second send: %v", err)
			}
		})
	}
}
