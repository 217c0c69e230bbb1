package archive

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
)

func (c *cluster) wantProof(t *Topic, key string, offset uint64, value string) *wire.EventProof {
	c.Helper()
	p, err := t.Prove(c.Context(), c.keyed(key, "").Lane.Number, offset, true)
	must(c, err)
	e, err := dispute.VerifyEvent(c.Keys.Cluster, p)
	must(c, err)
	if k, v := e.Plain.KeyValue(); string(k) != key || string(v) != value || e.Offset != offset {
		c.Fatalf("offset %d is proved to have %s=%s", e.Offset, k, v)
	}
	return p
}

func TestAReadHasExactlyItsOffsetsOrTimes(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(12)
		t := c.open(c.archive(newMemory()))
		_, lanesEnds, err := t.Offsets(c.Context())
		must(c, err)
		for from := range uint64(30) {
			want := slices.DeleteFunc(slices.Concat(c.sent...), func(e string) bool {
				return e[5:13] < fmt.Sprintf("%08d", from) || e[5:13] >= fmt.Sprintf("%08d", from+3)
			})
			s := Selection{Lanes: map[uint32]Range{}}
			for number, end := range lanesEnds {
				s.Lanes[uint32(number)] = Range{From: &from, To: min(from+3, end)}
			}
			if got, err := c.read(t, s); err != nil || !slices.Equal(got, want) {
				c.Fatalf("from offset %d come %v: %v", from, got, err)
			}
		}
		for n := range c.steps {
			at := c.steps[n].table().At(0).Time
			ends, err := t.EndsAt(c.Context(), at)
			must(c, err)
			hot := c.keyed("hot", "").Lane.Number
			first, _ := c.steps[n].rows(hot)
			if got, err := c.read(t, c.everyLane(Range{Since: at, To: math.MaxUint64})); err != nil || !slices.Equal(got, slices.Concat(c.sent[n:]...)) || ends[hot] != first {
				c.Fatalf("since step %d, at %v, come %v: %v", n, ends, got, err)
			}
		}
	})
}

// Every step has events in the rare key's lane. Time is made up, so it counts the requests that wait for each other.
func TestRequestsFollowTheHitsAndNotTheSize(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		b, rare := newMemory(), c.keyed("rare", "pay")
		other := rare
		other.Key = []byte("other")
		for _, steps := range []int{120, 1200} {
			for n := len(c.steps); n < steps; n++ {
				if c.Append(other); n%25 == 0 && n < 120 {
					c.Append(rare)
				}
				c.checkpoint()
			}
			b.delay = 0
			c.archive(b)
			b.gets, b.delay = 0, 30*time.Millisecond
			events, err := c.read(c.open(b), c.ofKey("rare"))
			hits, indexes := strings.Count(strings.Join(events, ""), "rare"), steps/256+steps%256/16+steps%16
			if c.Logf("%d steps: a key's %d events take %d requests", steps, hits, b.gets); err != nil || hits != 5 || b.gets > 2+indexes+2*hits {
				c.Errorf("that is too many for %d indexes, or %v", indexes, err)
			}
			began := time.Now()
			c.wantProof(c.open(b), "rare", 27, "pay")
			if c.Logf("a proof takes %v", time.Since(began)); time.Since(began) > 20*b.delay {
				c.Error("that is too long")
			}
		}
	})
}

func TestAReaderWithAnOldHeadFindsTheIndexesThatWereMergedSince(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(5)
		b := c.archive(newMemory())
		old := c.open(b)
		want, err := c.read(old, c.ofKey("hot"))
		must(c, err)
		c.grow(20)
		c.archive(b)
		if got, err := c.read(old, c.ofKey("hot")); err != nil || len(got) < 10 || !slices.Equal(got, want) {
			c.Errorf("it gets %v: %v", got, err)
		}
	})
}

func TestEveryStepIsProvedWhereverTheArchiveBegins(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		for n := range 530 {
			c.Append(c.keyed("hot", fmt.Sprint(n)))
			c.checkpoint()
		}
		for _, first := range []int{0, 255, 256, 529} {
			c.trimmed, c.listed = first, c.seal(first-1).GetHeight()
			t := c.open(c.archive(newMemory()))
			for n := first; n < len(c.steps); n += 1 + n%7 {
				c.wantProof(t, "hot", uint64(n), fmt.Sprint(n))
			}
		}
	})
}

func TestNoChangeToAProofShowsAnythingElse(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(5)
		p := c.wantProof(c.open(c.archive(newMemory())), "hot", 0, "0")
		sound, _ := dispute.VerifyEvent(c.Keys.Cluster, p)
		file := wire.Encode(p)
		for bit := range 8 * len(file) {
			changed, p := slices.Clone(file), &wire.EventProof{}
			if changed[bit/8] ^= 1 << (bit % 8); wire.Decode(changed, p) != nil {
				continue
			}
			if e, err := dispute.VerifyEvent(c.Keys.Cluster, p); err == nil && (e.Lane != sound.Lane || e.Offset != sound.Offset || !proto.Equal(e.Facts, sound.Facts)) {
				c.Fatalf("with a change to byte %d it shows %+v", bit/8, e)
			}
		}
	})
}

func TestAnArchiveWithNoStepDoesNotSayThatThereWereNoEvents(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(2)
		c.listed = c.seal(1).Height
		a := c.archiver(newMemory(), 0)
		attested, err := c.Attest(c.Context(), 1, c.listed)
		must(c, err)
		_, err = a.putSigned(c.Context(), folder{a.Bucket, topic}, headObject, domainHead, &wire.ArchiveHead{Format: headFormat, Attested: attested})
		must(c, err)
		t := c.open(a.Bucket)
		_, byOffset := c.read(t, c.everyLane(Range{From: new(uint64), To: math.MaxUint64}))
		_, byTime := c.read(t, c.everyLane(Range{Since: 1, To: math.MaxUint64}))
		_, _, ranges := t.Offsets(c.Context())
		_, cut := t.EndsAt(c.Context(), t.Time)
		for i, err := range []error{byOffset, byTime, ranges, cut} {
			if !errors.Is(err, client.ErrTrimmed) {
				c.Errorf("question %d gave %v", i, err)
			}
		}
	})
}

func TestAReadFailsOnlyOnALostStepThatItNeeds(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(20)
		sound, hot := c.archive(newMemory()), c.keyed("hot", "").Lane.Number
		for step := range uint64(20) {
			b := sound.clone()
			s, err := c.open(b).Step(c.Context(), step)
			must(c, err)
			span := Selection{Lanes: map[uint32]Range{hot: {From: new(s.Extent(hot).Start.End), To: s.Extent(hot).End.End}}}
			want, err := c.read(c.open(b), span)
			must(c, err)
			for i := range 20 { // its own goes last
				c.lose(b, (int(step)+7*(i+1))%20)
				if got, err := c.read(c.open(b), span); len(want) < 2 || (err != nil) != (i == 19) || err == nil && !slices.Equal(got, want) {
					c.Fatalf("with %d steps lost, step %d gives %v: %v", i+1, step, got, err)
				}
			}
		}
	})
}

func TestAReadFailsIfTheHeadDoesNotReachItsStartOrItsEnd(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		old, hot := c.open(c.archive(newMemory())), c.keyed("hot", "").Lane.Number
		_, ends, err := old.Offsets(c.Context())
		must(c, err)
		c.grow(1)
		fresh := c.open(c.archive(newMemory()))
		for _, r := range []Range{{To: ends[hot] + 1}, {From: &ends[hot], To: ends[hot] + 1}, {Since: old.Time + 1, To: math.MaxUint64}} {
			s := Selection{Lanes: map[uint32]Range{hot: r}}
			if got, err := c.read(fresh, s); err != nil || len(got) == 0 {
				c.Fatalf("a fresh archive gives %v: %v", got, err)
			}
			got, err := c.read(old, s)
			if wantError(c, err, "reaches only to"); len(got) > 0 {
				c.Errorf("it fails only after %v", got)
			}
		}
	})
}

func TestASignerThatIsNotTrustedHidesNoEvent(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(4)
		sound, search := c.archive(newMemory()), c.ofKey("hot")
		want, err := c.read(c.open(sound), search)
		must(c, err)
		for refusal, lie := range map[string]func(*wire.ArchiveHead){
			"":                            func(h *wire.ArchiveHead) { h.Indexes[1].Root = nil },
			"steps before it are missing": func(h *wire.ArchiveHead) { h.First = 1 },
		} {
			b := sound.clone()
			t := c.open(b)
			lie(t.head)
			_, err := c.archiver(b, 1).putSigned(c.Context(), t.folder, headObject, domainHead, t.head)
			must(c, err)
			search.Trusted = true
			if got, err := c.read(c.open(b), search); err != nil || len(got) >= len(want) {
				c.Fatalf("the lie hides nothing: %v", err)
			}
			search.Trusted = false
			if got, err := c.read(c.open(b), search); refusal != "" {
				wantError(c, err, refusal)
			} else if err != nil || !slices.Equal(got, want) {
				c.Errorf("it gives %v: %v", got, err)
			}
		}
	})
}
