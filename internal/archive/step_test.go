package archive

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/payment"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// holed is a step of three batches, whose second is voted lost.
type holed struct {
	*cluster
	whole
	voted lost.Set
	// pieces are its front, and then its plain sections.
	pieces  [][]byte
	encoder *zstd.Encoder
}

func newHoled(t testing.TB) *holed {
	c := newCluster(t, 2)
	c.grow(1)
	for _, value := range []string{"before", "lost", "after"} {
		c.Append(c.keyed("a", value), c.keyed("d", value), c.keyed("a", value))
	}
	c.checkpoint()
	sound, h := c.steps[1], &holed{cluster: c}
	x, table := chapter.NewExtractor(sound.Seals[0], sound.Summary), sound.table()
	for i, span := range table.Batches() {
		b, err := chapter.ParseBatch(table.At(i), sound.body[span.Offset:][:span.Length])
		if must(t, err); i != 1 {
			x.AddBatch(b)
			continue
		}
		gone := sound.Stretches(sound.AllRows(), sound.body[sound.AllRows().Offset:], func(entry uint32) bool { return entry == 1 })[1]
		x.AddLost(b.Block, []proof.Hash{table.At(i).Hash}, gone)
		for _, events := range gone {
			h.voted.Ranges = append(h.voted.Ranges, events.From(0))
		}
	}
	var err error
	h.Summary, h.body, err = x.Finish()
	must(t, err)
	s, err := h.stepOf(t, h.encode(c.seal(0)))
	must(t, err)
	sections, err := s.plain(t.Context(), 0, 1, 2, 3)
	must(t, err)
	h.pieces = append([][]byte{wire.Encode(s.front)}, sections...)
	h.encoder, _ = zstd.NewWriter(nil, zstd.WithZeroFrames(false), zstd.WithEncoderConcurrency(1))
	again := h.forge(1, sections[0])
	h.pieces[0] = again[4:][:le.Uint32(again)]
	return h
}

func (h *holed) stepOf(t testing.TB, object []byte) (*Step, error) {
	in, id := &Topic{folder: folder{newMemory(), topic}, Config: h.config, voted: h.voted}, idOf(h.Seals[0])
	must(t, in.put(t.Context(), id.object(), object))
	return in.openStep(t.Context(), id)
}

// forge replaces one piece, and makes the sizes and the checksum fit.
func (h *holed) forge(which int, piece []byte) []byte {
	pieces, front := slices.Clone(h.pieces), &wire.ArchiveFront{}
	pieces[which] = piece
	_ = wire.Decode(h.pieces[0], front)
	for i, plain := range pieces[1:] {
		pieces[i+1] = h.encoder.EncodeAll(plain, nil)
		front.PlainSizes[i], front.StoredSizes[i] = uint32(len(plain)), uint32(len(pieces[i+1]))
	}
	if which > 0 {
		pieces[0] = wire.Encode(front)
	}
	object := append(le.AppendUint32(nil, uint32(len(pieces[0]))), slices.Concat(pieces...)...)
	return le.AppendUint32(object, crc32.Checksum(object, castagnoli))
}

// answers returns all that readers accept of an object, by question.
func (h *holed) answers(t testing.TB, object []byte) map[string]string {
	answers := map[string]string{}
	s, err := h.stepOf(t, object)
	if err != nil || !s.follows {
		return nil
	}
	for number := range uint32(2) {
		answers[fmt.Sprint("extent ", number)] = fmt.Sprint(s.Extent(number))
		if runs, err := s.Runs(t.Context(), number, number+1); err == nil {
			answers[fmt.Sprint("lane ", number)] = fmt.Sprint(describe(runs[0]))
		}
		for e := s.Extent(number); e.Start.End < e.End.End; e.Start.End++ {
			if facts, err := s.Facts(t.Context(), number, e.Start.End); err == nil {
				answers[fmt.Sprint("facts ", number, e.Start.End)] = string(wire.Encode(facts))
			}
		}
	}
	if records, err := s.Records(t.Context()); err == nil {
		answers["records"] = string(records)
	}
	if w, _, err := s.load(t.Context()); err == nil {
		answers["extract"] = string(w.body)
	}
	return answers
}

func (h *holed) wantNoOtherAnswer(t *testing.T, sound map[string]string, which int, piece []byte) {
	for question, answer := range h.answers(t, h.forge(which, piece)) {
		if answer != sound[question] {
			t.Fatalf("with %x as piece %d, %s is %q", piece, which, question, answer)
		}
	}
}

func TestNoChangeToAStepGivesAnotherAnswer(t *testing.T) {
	t.Parallel()
	h := newHoled(t)
	sound := h.answers(t, h.forge(0, h.pieces[0]))
	if len(sound) != 2+2+6+2 || sound["extract"] != string(h.body) {
		t.Fatalf("a sound step gives %q", sound)
	}
	for which, piece := range h.pieces {
		for i := range piece {
			changed := bytes.Clone(piece)
			changed[i] ^= 1 << (i % 3)
			h.wantNoOtherAnswer(t, sound, which, changed)
		}
	}
	for _, edit := range []func(*lost.Range){func(r *lost.Range) { r.Before[0]++ }, func(r *lost.Range) { r.To-- }} {
		voted := h.voted.Ranges[0]
		edit(&h.voted.Ranges[0])
		if got := h.answers(t, h.forge(0, h.pieces[0])); got["lane 0"] != "" || got["extract"] != "" {
			t.Errorf("a hole passes under the vote %v", h.voted)
		}
		h.voted.Ranges[0] = voted
	}
}

func FuzzStep(f *testing.F) {
	h := newHoled(f)
	sound := h.answers(f, h.forge(0, h.pieces[0]))
	for which, piece := range h.pieces {
		f.Add(uint8(which), piece)
	}
	f.Fuzz(func(t *testing.T, which uint8, piece []byte) {
		h.wantNoOtherAnswer(t, sound, int(which)%len(h.pieces), piece)
	})
}

// A hostile archiver signs any head.
func FuzzHead(f *testing.F) {
	c := newCluster(f, 2)
	c.grow(258)
	c.trimmed, c.listed = 253, c.seal(252).Height
	sound, a := c.archive(newMemory()), c.archiver(nil, 0)
	head := c.open(sound).head
	attested := head.Attested
	head.Attested = nil
	f.Add(wire.Encode(head))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		b, h := sound.clone(), &wire.ArchiveHead{}
		_ = wire.Decode(encoded, h)
		proto.Merge(h, &wire.ArchiveHead{Attested: attested})
		_, err := a.putSigned(t.Context(), folder{b, topic}, headObject, domainHead, h)
		must(t, err)
		if _, faults := Verify(t.Context(), b, c.chain(), Check{}); len(faults) > 0 {
			return
		}
		opened, err := Open(t.Context(), b, c.chain(), topic)
		must(t, err)
		var got []string
		must(t, all(flat(Read(t.Context(), opened, c.everyLane(Range{To: math.MaxUint64}), describe)), func(e string) { got = append(got, e) }))
		if !slices.Equal(got, slices.Concat(c.sent[253:]...)) {
			t.Fatalf("a head that is verified gives %v", got)
		}
	})
}

// BenchmarkStep takes 128 MB of payments from a million accounts, of which a few are far busier than the rest.
func BenchmarkStep(b *testing.B) {
	for _, size := range []int{1, 10, 500} {
		c, random := newCluster(b, 512), rand.New(rand.NewPCG(uint64(size), 0))
		accounts, producer, values := rand.NewZipf(random, 1.01, 50, 1e6), c.OpenProducer(0, ""), 0
		for values < 128e6 {
			batches := make([]*batch.Batch, min(500/size, 50))
			for i := range batches {
				events := make([]lane.Fields, size)
				for j := range events {
					account := accounts.Uint64()
					events[j] = c.keyed(fmt.Sprint("acct-", account), string(payment.Append(nil, random, account, time.Duration(values))))
					events[j].Timestamp, values = c.Now+int64(values), values+len(events[j].Value)
				}
				producer.Acked = producer.Sequence
				batches[i] = producer.Next(events...)
			}
			c.Send(batches...)
			c.Advance(5 * time.Millisecond)
		}
		c.checkpoint()
		b.Run(fmt.Sprint("batch=", size, "/write"), func(b *testing.B) {
			stored := 0
			for b.SetBytes(int64(values)); b.Loop(); {
				for _, object := range c.archive(newMemory()).objects {
					stored += len(object)
				}
			}
			b.ReportMetric(100*float64(stored)/float64(b.N*values), "%stored")
		})
		in := c.archive(newMemory())
		b.Run(fmt.Sprint("batch=", size, "/read"), func(b *testing.B) {
			for b.SetBytes(int64(values)); b.Loop(); {
				must(b, all(Read(b.Context(), c.open(in), c.everyLane(Range{To: math.MaxUint64}), func(lane.Run) bool { return true }), func(bool) {}))
			}
		})
		b.Run(fmt.Sprint("batch=", size, "/verify"), func(b *testing.B) {
			for b.SetBytes(int64(values)); b.Loop(); {
				must(b, c.verify(in))
			}
		})
	}
}
