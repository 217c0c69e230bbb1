package fetch

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/verify"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// stopped returns a rig with a worker that has lane 0 open at brokers 1 to 3, whose
// frames the test then makes by hand.
func stopped(t testing.TB) (*rig, *consumer) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	r.world.RunFor(20 * ms)
	for _, b := range r.brokers {
		b.cutOff = true
	}
	return r, c
}

// frameOf is an honest source's delivery of the whole of lane 0.
func (r *rig) frameOf(t *track) (*wire.FeedDown, []byte) {
	whole := lane.Run{Entries: r.truth[0]}
	head := whole.After()
	part := &wire.FeedPart{Subscription: t.id, Before: whole.Before.Chain[:], End: head.End, Chain: head.Chain[:]}
	var body []byte
	for _, e := range whole.Entries {
		body = append(body, e.Event...)
		delivery.AddOrigin(part, e.Origin)
		part.Cost += delivery.Cost(e.Event)
	}
	down := &wire.FeedDown{Parts: []*wire.FeedPart{part}}
	delivery.SignHeads(r.keys.Notary(t.source.id), 0, lane.Topics{identitytest.TopicID}, down)
	return down, body
}

func (c *consumer) hand(s *source, down *wire.FeedDown, body []byte) {
	c.handEncoded(s, wire.Encode(down), body)
}

func (c *consumer) handEncoded(s *source, head, body []byte) {
	if step, err := s.open(transport.Frame{Head: head, Body: body}); err == nil {
		step()
	}
}

func TestNothingIsReleasedWithoutALastSoundCopy(t *testing.T) {
	type edit func(r *rig, down *wire.FeedDown, body []byte)
	for name, edit := range map[string]edit{
		"sound":          nil,
		"other bytes":    func(_ *rig, _ *wire.FeedDown, body []byte) { body[len(body)-1] ^= 1 },
		"another origin": func(_ *rig, d *wire.FeedDown, _ []byte) { d.Parts[0].Origins[0] ^= 1 },
		"another height": func(_ *rig, d *wire.FeedDown, _ []byte) { d.Parts[0].Heights[0] ^= 2 },
		"no heights":     func(_ *rig, d *wire.FeedDown, _ []byte) { d.Parts[0].Heights = nil },
		"bad signature":  func(_ *rig, d *wire.FeedDown, _ []byte) { d.Root.Signature[0] ^= 1 },
		"wrong domain":   func(_ *rig, d *wire.FeedDown, _ []byte) { d.OnDemand = false },
		"no bytes":       func(_ *rig, d *wire.FeedDown, _ []byte) { d.Parts[0].Origins = nil },
		"signed by another source": func(r *rig, d *wire.FeedDown, _ []byte) {
			delivery.SignHeads(r.keys.Notary(1), 0, lane.Topics{identitytest.TopicID}, d)
		},
		"signed for another topic": func(r *rig, d *wire.FeedDown, _ []byte) {
			delivery.SignHeads(r.keys.Notary(3), 0, lane.Topics{identitytest.TopicID + 1}, d)
		},
	} {
		r, c := stopped(t)
		r.append(3, 10, 0)
		for _, s := range c.sources[1:4] {
			down, body := r.frameOf(c.cursor(0).trackOf(s))
			if s.id == 3 && edit != nil {
				edit(r, down, body)
			}
			c.hand(s, down, body)
		}
		if _, events := c.Take(0); (len(events) > 0) != (edit == nil) {
			t.Errorf("%s: %d events were released", name, len(events))
		}
	}
}

func TestACopyWithABadSignatureNeverCountsAndConvictsNobody(t *testing.T) {
	for bad := range 3 {
		for _, forged := range []bool{false, true} {
			r, c := stopped(t)
			r.append(3, 10, 0)
			c.activate(c.sources[4], tooFew)
			for i, s := range c.sources[1:5] {
				if _, events := c.Take(0); len(events) > 0 {
					t.Fatalf("copy %d was badly signed, and %d were enough", bad, i)
				}
				truth := r.truth[0]
				if i == bad && forged {
					r.truth[0] = nil
					r.append(3, 11, 0)
				}
				down, body := r.frameOf(c.cursor(0).trackOf(s))
				if r.truth[0] = truth; i == bad {
					down.Root.Signature[0] ^= 1
				}
				c.hand(s, down, body)
			}
			s := c.sources[1+bad]
			if _, events := c.Take(0); len(events) != 3 || s.active() || c.cfg.Client.Caught(s.id) {
				t.Errorf("copy %d, forged %v: %d events came, and its source is active %v, caught %v", bad, forged, len(events), s.active(), c.cfg.Client.Caught(s.id))
			}
		}
	}
}

func TestASourceThatSignsVouchersBadlyIsReplaced(t *testing.T) {
	r := newRig(t, setup{})
	r.brokers[1].misvouches, r.brokers[3].misvouches = true, true
	c := r.consume(1, 0)
	r.flow(2*time.Second, 0)
	c.mustCatchUp(time.Second)
	c.mustAvoid(1, 3)
}

// redeliver returns a function that hands the same events to a fresh opening of lane 0, from three sources.
func redeliver(t testing.TB, events int) func() {
	r, c := stopped(t)
	r.append(events, 1000, 0)
	var downs, bodies [][]byte
	for _, t := range c.cursor(0).tracks {
		down, body := r.frameOf(t)
		downs, bodies = append(downs, wire.Encode(down)), append(bodies, body)
	}
	cursor := c.cursor(0)
	return func() {
		cursor.verifier = verify.NewLane(lane.ID{Topic: identitytest.TopicID}, 0, c.witnesses())
		for _, t := range cursor.tracks {
			t.Copy, t.spent = cursor.verifier.Add(t.source.id, 0, delivery.NewReceipt(c.hello, 0, 1, 0)), 0
		}
		for i, t := range cursor.tracks {
			c.handEncoded(t.source, downs[i], bodies[i])
		}
		if _, got := c.Take(0); len(got) != events {
			t.Fatalf("got %d events", len(got))
		}
	}
}

func TestDeliveryAllocatesNothingForEachEvent(t *testing.T) {
	few, many := testing.AllocsPerRun(20, redeliver(t, 2)), testing.AllocsPerRun(20, redeliver(t, 200))
	if many > few+3 {
		t.Fatalf("%v allocations for 2 events, and %v for 200", few, many)
	}
}

// BenchmarkThreeCopies leaves out the signatures, of which there are three a delivery.
func BenchmarkThreeCopies(b *testing.B) {
	for _, events := range []int{1, 10, 400} {
		b.Run(fmt.Sprint(events), func(b *testing.B) {
			deliver := redeliver(b, events)
			b.ReportAllocs()
			for b.Loop() {
				deliver()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*events), "ns/event")
		})
	}
}

// FuzzFrames has a source sign whatever the fuzzer makes, between two honest ones.
func FuzzFrames(f *testing.F) {
	r, c := stopped(f)
	r.append(3, 10, 0)
	down, body := r.frameOf(c.cursor(0).tracks[1])
	f.Add(wire.Encode(down), body)
	down.Notices = []*wire.FeedNotice{{Subscription: down.Parts[0].Subscription, Reason: &wire.FeedNotice_Needs{Needs: 1 << 20}}}
	f.Add(wire.Encode(down), slices.Concat(body[:len(body)-1], []byte("x")))
	f.Fuzz(func(t *testing.T, head, body []byte) {
		r, c := stopped(t)
		r.append(3, 10, 0)
		down, tracks := &wire.FeedDown{}, slices.Clone(c.cursor(0).tracks)
		if wire.Decode(head, down) != nil {
			return
		}
		if !slices.ContainsFunc(down.Parts, func(p *wire.FeedPart) bool { return len(p.Chain) != len(lane.Head{}.Chain) }) {
			delivery.SignHeads(r.keys.Notary(tracks[1].source.id), 0, lane.Topics{identitytest.TopicID}, down)
		}
		for i, track := range tracks {
			honest, honestBody := r.frameOf(track)
			if i == 1 {
				honest, honestBody = down, body
			}
			c.hand(track.source, honest, honestBody)
		}
		_, events := c.Take(0)
		for i, e := range events {
			if !bytes.Equal(e.Event, r.truth[0][i].Event) {
				t.Fatalf("a false event at %d", i)
			}
		}
		r.world.RunFor(100 * ms)
	})
}
