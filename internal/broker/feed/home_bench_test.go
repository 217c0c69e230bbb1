package feed

import (
	"bytes"
	"crypto"
	std "crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// signings is Ed25519, and counts the signatures that it makes.
type signings struct{ count int }

func (s *signings) Sign(signer crypto.Signer, message []byte) ([]byte, error) {
	s.count++
	return ed25519.Sign(ed25519.PrivateKey(signer.(std.PrivateKey)), message), nil
}

func (*signings) Verify(claims ...identity.Claim) bool {
	return !slices.ContainsFunc(claims, func(c identity.Claim) bool { return !ed25519.Verify(c.Key[:], c.Message, c.Signature) })
}

// sink counts a connection's frames, and sends none.
type sink struct {
	transport.Conn
	frames, heads *int
}

func (s sink) Send(head []byte, _ ...[]byte) { *s.frames, *s.heads = *s.frames+1, *s.heads+len(head) }

// laneEnds is the lanes of one topic.
type laneEnds []uint64

func (e laneEnds) End(id lane.ID) uint64 { return e[id.Number] }
func (laneEnds) Start(lane.ID) uint64    { return 0 }

// BenchmarkBusyHome is the loop of a home on the worst day: 150 workers of five lanes, and 70,000 events a second in blocks
// 14 ms apart. The events of one store in six may come a block late, and several blocks may be waiting for the loop.
func BenchmarkBusyHome(b *testing.B) {
	const workers, each, events, gap = 150, 5, 980, 14 * ms
	for _, c := range []struct {
		name    string
		late    bool
		waiting int
	}{{"level", false, 1}, {"late", true, 1}, {"late,two-waiting", true, 2}, {"late,four-waiting", true, 4}} {
		b.Run(c.name, func(b *testing.B) {
			keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = 1024 })
			signed := &signings{}
			keys.Cluster = keys.Cluster.WithScheme(signed)
			r := newRigOf(b, Config{Want: func(*wire.HomeWant) {}}, keys)
			lanes := firstLanes(workers * each)
			for i := range workers {
				r.worker().subscribe(plenty, lanes[i*each:][:each]...)
			}
			var frames, heads, sent int
			for i, c := range r.feed.consumers {
				c.conn, c.session().Assignment = sink{c.conn, &frames, &heads}, &wire.Assignment{}
				for _, number := range lanes[i*each:][:each] {
					c.session().Assignment.Grants = append(c.session().Assignment.Grants, &wire.Grant{Lane: number, Epoch: 1})
				}
				c.followSession()
			}
			last, ends, random, event := r.feed.block, make(laneEnds, 1024), rand.New(rand.NewPCG(1, 2)), bytes.Repeat([]byte{1}, 1024)
			var coming []Growth
			var late []lane.Run
			next := func() (publish func()) {
				last.Height, last.Time = last.Height+1, last.Time+int64(gap)
				block, counts := Block{Height: last.Height, Time: last.Time, Workers: last.Workers, Era: last.Era, Recoveries: last.Recoveries}, make([]int, len(lanes))
				for range events {
					counts[random.IntN(len(lanes))]++
				}
				ended, supplied := coming, late
				ends, late = append(laneEnds(nil), ends...), nil
				for number, count := range counts {
					run, lacks := lane.Run{Lane: lane.ID{Topic: identitytest.TopicID, Number: uint32(number)}, Before: lane.Head{End: ends[number]}}, false
					for range count {
						run.Entries, lacks = append(run.Entries, lane.Entry{Event: event}), lacks || c.late && random.IntN(6) == 0
					}
					if ends[number] += uint64(count); lacks {
						block.Coming, late = append(block.Coming, GrowthOf(&run)), append(late, run)
					} else if count > 0 {
						block.Runs = append(block.Runs, run)
					}
				}
				block.Lanes, coming = ends, block.Coming
				return func() {
					if r.feed.Publish(block); len(ended) > 0 {
						if c.waiting == 1 {
							r.RunFor(gap / 2)
						}
						r.feed.Supply(ended, supplied, 0)
					}
				}
			}
			signed.count = 0
			for b.Loop() {
				b.StopTimer()
				var blocks []func()
				for range c.waiting {
					blocks = append(blocks, next())
				}
				b.StartTimer()
				until := r.Now()
				for _, publish := range blocks {
					publish()
					until, sent = until.Add(gap), sent+events
				}
				r.RunFor(until.Sub(r.Now()))
			}
			blocks := float64(sent / events)
			b.ReportMetric(float64(b.Elapsed())/float64(sent), "ns/event")
			b.ReportMetric(float64(frames)/blocks, "frames/block")
			b.ReportMetric(float64(signed.count)/blocks, "signatures/block")
			b.ReportMetric(float64(heads)/float64(sent), "head-bytes/event")
		})
	}
}
