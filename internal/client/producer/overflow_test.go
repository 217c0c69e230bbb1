package producer_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// uneven is a cluster whose members have equal relays and unequal loads. Only the relays' links are limited.
type uneven struct {
	*brokertest.Cluster
	relays  []*simhost.Process
	senders []*sender
	roof    float64 // the events a second that all relays' links can carry
	owed    float64
	offered []time.Duration // when each event was, to the senders in turn
	value   []byte
	waits   []time.Duration // of the events that were acknowledged since the last call of play
	acked   []int           // by sender
}

const unevenEvent = 8 << 10

func startUneven(t testing.TB, seed uint64, shares []int, relays, link int, edits ...func(*wire.Cluster)) *uneven {
	keys := identitytest.New(len(shares), 1, append(edits, func(c *wire.Cluster) {
		c.Groups = nil
		c.Settings.RetentionBytes, c.Settings.CheckpointBytes, c.Settings.BatchesPerSecond = 32<<20, 16<<20, 120_000
	})...)
	u := &uneven{Cluster: brokertest.Start(t, keys.Cheap(), seed, func(c *brokertest.Cluster) { c.Log = nil }), value: make([]byte, unevenEvent)}
	u.roof = float64(relays * link / unevenEvent)
	for _, node := range u.Nodes {
		for _, p := range append(node.Stores, node.Process) {
			p.Machine.Latency, p.Machine.SyncTime = 2*time.Millisecond, 3*time.Millisecond
		}
	}
	for i := range relays * len(shares) {
		u.relays = append(u.relays, u.Relay(wire.MemberID(i/relays)))
		u.relays[i].Machine.Link = &simhost.Link{BytesPerSecond: link}
	}
	for member, producers := range shares {
		for range producers {
			u.senders = append(u.senders, open(t, u.Cluster, wire.MemberID(member), ""))
		}
	}
	u.acked = make([]int, len(u.senders))
	return u
}

// play offers a part of the roof for a time, and returns the part that was acknowledged. What a producer has no room for waits.
func (u *uneven) play(part float64, d time.Duration) float64 {
	const step = 4 * time.Millisecond
	u.waits = nil
	for range d / step {
		for u.owed += part * u.roof * step.Seconds(); u.owed >= 1; u.owed-- {
			u.offered = append(u.offered, u.Elapsed())
		}
		for i, s := range u.senders {
			for i+len(s.tickets)*len(u.senders) < len(u.offered) {
				event := s.event(0)
				event[0].Value = u.value
				ticket, room, err := s.Add(nil, event)
				if err != nil {
					s.t.Fatal(err)
				} else if room != nil {
					break
				}
				s.tickets = append(s.tickets, ticket)
			}
			for ; u.acked[i] < len(s.tickets) && final(s.tickets[u.acked[i]]); u.acked[i]++ {
				u.waits = append(u.waits, u.Elapsed()-u.offered[i+u.acked[i]*len(u.senders)])
			}
		}
		u.RunFor(step)
	}
	slices.Sort(u.waits)
	return float64(len(u.waits)) / d.Seconds() / u.roof
}

func (u *uneven) wait(quantile float64) time.Duration {
	if len(u.waits) == 0 {
		return time.Hour
	}
	return u.waits[int(quantile*float64(len(u.waits)-1))].Round(time.Millisecond)
}

// behind returns the age of the oldest event that has no acknowledgement.
func (u *uneven) behind() (age time.Duration) {
	for i, n := range u.acked {
		if next := i + n*len(u.senders); next < len(u.offered) {
			age = max(age, u.Elapsed()-u.offered[next])
		}
	}
	return age.Round(time.Millisecond)
}

func (u *uneven) guests() int {
	return quorum.Count(u.senders, func(s *sender) bool { return s.served.Member != s.core.Credential.Member })
}

// copies returns the bytes that relays took, that they sent and that members pulled, for each byte that was acknowledged.
func (u *uneven) copies() (taken, sent, pulled float64) {
	var acked float64
	for _, n := range u.acked {
		acked += float64(n * unevenEvent)
	}
	read := func(p *simhost.Process, name string) (bytes float64) {
		for party, traffic := range p.Usage.All() {
			if party.Channel == name {
				bytes += float64(traffic.Read)
			}
		}
		return bytes / acked
	}
	for _, relay := range u.relays {
		taken, sent = taken+read(relay, channel.Produce.Name), sent+float64(relay.Machine.Link.Sent)/acked
	}
	for _, node := range u.Nodes {
		for _, p := range append(node.Stores, node.Process) {
			pulled += read(p, pull.Channel.Name)
		}
	}
	return taken, sent, pulled
}

var (
	unevenPart   = flag.Float64("uneven.part", 0.85, "of what relays' links can carry, that BenchmarkUnevenMembers offers")
	unevenLink   = flag.Int("uneven.link", 26, "MB a second that each relay can send")
	unevenStores = flag.Int("uneven.stores", 0, "of each member")
	unevenOutage = flag.Duration("uneven.outage", 0, "for which there is no quorum, after two seconds")
	unevenFew    = flag.Bool("uneven.few", false, "four members with two relays each, so that wider links fit in memory")
	unevenFor    = flag.Int("uneven.for", 8, "seconds")
)

// The main job's members and relays, with a tenth of the bytes.
func BenchmarkUnevenMembers(b *testing.B) {
	shares, relays := []int{60, 45, 35, 25, 20, 15, 10}, 4
	if *unevenFew {
		shares, relays = []int{30, 16, 9, 5}, 2
	}
	u := startUneven(b, *seed, shares, relays, *unevenLink*1e6, identitytest.Stores(*unevenStores))
	u.play(0.3, time.Second)
	for second := range *unevenFor {
		if second == 2 && *unevenOutage > 0 {
			for _, node := range u.Nodes[:(len(shares)-1)/3+1] {
				node.Freeze()
			}
			u.play(*unevenPart, *unevenOutage)
			for _, node := range u.Nodes[:(len(shares)-1)/3+1] {
				node.Thaw()
			}
		}
		carried, dials := u.play(*unevenPart, time.Second), 0
		u.dump()
		for _, s := range u.senders {
			dials += s.dials - 1
		}
		println(fmt.Sprintf("%2d: carried %.2f, waits %v / %v, behind %v, %d guests, %d moves, %d dials",
			second, carried, u.wait(0.5), u.wait(0.99), u.behind(), u.guests(), moves(u.senders...), dials))
	}
	taken, sent, pulled := u.copies()
	println(fmt.Sprintf("for each byte, relays took %.3f and sent %.3f, and members pulled %.3f", taken, sent, pulled))
}
