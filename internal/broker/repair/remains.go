package repair

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
	"github.com/tallyway/tallylog/internal/storage/splice"
)

// If nobody has a sound copy, the keeper gathers the damaged ones, and looks for a mixture of them that has the right hash.

// gathering takes everybody's answer to one ask.
type gathering struct {
	ask     *wire.RepairAsk
	answers []answer
}

func (g *gathering) next() *wire.RepairAsk { return g.ask }

func (g *gathering) take(a answer) verdict {
	if len(a.body) > 0 {
		g.answers = append(g.answers, a)
	}
	return tryAnother
}

func (g *gathering) bodies() (bodies [][]byte) {
	for _, a := range g.answers {
		bodies = append(bodies, a.body)
	}
	return bodies
}

// gatherIndex runs use off the loop, with the remains of part of a chapter or extract. It asks nobody if this folder's are enough.
func (k *keeper) gatherIndex(ask *wire.RepairAsk, enough func([]byte) bool, use func(*gathering), done func()) {
	g, l := &gathering{ask: ask}, k.cfg.Loop
	finish := func(bool) { l.Go(func() { use(g) }, done) }
	own, alone := answer{from: identity.MaxSeats}, false
	if k.cfg.Notary != nil {
		own.from = k.cfg.Notary.Broker
	}
	l.Go(func() {
		own.body = remainsOf(k.cfg.Store, ask)
		g.take(own)
		alone = enough(own.body)
	}, func() {
		if alone {
			finish(true)
		} else {
			k.fetch(g, finish)
		}
	})
}

func (k *keeper) gatherSummaries(topic wire.TopicID, height uint64, use func(*gathering), done func()) {
	k.gatherIndex(&wire.RepairAsk{Kind: wire.RepairAsk_INDEX_REMAINS, Topic: uint32(topic), Height: height}, func([]byte) bool { return false }, use, done)
}

// spliceSummary passes each guess whose checksum holds to take, until that wants no more.
func spliceSummary(copies [][]byte, take func(summary []byte) bool) {
	splice.Find(copies, func(guess []byte) bool {
		section, ok := disk.Corrected(guess)
		return ok && take(section)
	})
}

// splicePiece gives done one piece of a chapter or extract, or nil.
func (k *keeper) splicePiece(s *chapter.Summary, index int, done func([]byte)) {
	span, fits := s.Piece(index), func(guess []byte) bool { return s.Holds(index, guess) }
	ask := &wire.RepairAsk{
		Kind: wire.RepairAsk_INDEX_REMAINS, Topic: uint32(s.Topic), Height: s.Height,
		Offset: disk.CheckedSize(s.Bytes) + span.Offset, Length: uint32(span.Length),
	}
	var piece []byte
	k.gatherIndex(ask, fits, func(g *gathering) { piece = splice.Find(g.bodies(), fits) }, func() { done(piece) })
}

// spliceExtract completes a download that no one peer could. Only the whole proves a summary, so it tries each.
func (k *keeper) spliceExtract(d *extractDownload, done func(ok bool)) {
	var summaries []answer
	var next func(verdict)
	step := func(a answer) {
		var v verdict
		k.cfg.Loop.Go(func() { v = d.take(a) }, func() { next(v) })
	}
	next = func(v verdict) {
		switch {
		case v == askAgain:
			summaries = slices.DeleteFunc(summaries, func(a answer) bool { return slices.Equal(a.body, d.summary.Bytes) })
			k.splicePiece(d.summary, len(d.body)/pieceSize, func(piece []byte) { step(answer{body: piece}) })
		case v == tryAnother && len(summaries) > 0:
			a := summaries[0]
			summaries = summaries[1:]
			step(a)
		default:
			done(v == complete)
		}
	}
	k.gatherSummaries(d.gap.Topic, d.gap.Height, func(g *gathering) {
		var unsound [][]byte
		for _, a := range g.answers {
			if section, ok := disk.Corrected(a.body); ok {
				summaries = append(summaries, answer{body: section, from: a.from})
			} else {
				unsound = append(unsound, a.body)
			}
		}
		spliceSummary(unsound, func(section []byte) bool {
			summaries = append(summaries, answer{body: section, from: identity.MaxSeats})
			return len(summaries) >= len(g.answers)
		})
	}, func() { next(tryAnother) })
}

// spliceBundles goes on with a download that the peers could not complete.
func (m *mending) spliceBundles(d *bundlesDownload, names []payloads.Name, done func()) {
	if len(names) == 0 {
		done()
		return
	}
	count := onePiece(names, maxBundlesAsked)
	g, l := &gathering{ask: askBundles(wire.RepairAsk_BUNDLE_REMAINS, d.height, names[:count])}, m.cfg.Loop
	fetch(l, g, m.peers, func(bool) {
		m.stores.Read(l, payloads.Remains(names[:count]), func(own [][]byte) {
			l.Go(func() {
				all := [][][]byte{own}
				for _, a := range g.answers {
					all = append(all, a.bundles())
				}
				for i, name := range names[:count] {
					var copies [][]byte
					for _, found := range all {
						if i < len(found) && len(found[i]) == int(name.Size) {
							copies = append(copies, found[i])
						}
					}
					if splice.Find(copies, func(guess []byte) bool { return d.keepOne(name, guess) }) != nil {
						d.wanted = slices.DeleteFunc(d.wanted, func(w payloads.Name) bool { return w == name })
					}
				}
			}, func() { m.spliceBundles(d, names[count:], done) })
		})
	})
}

// spliceLoose looks, time after time, for a mixture of the copies of any bundle that execution has long waited for.
func (k *keeper) spliceLoose() {
	l, ref := k.cfg.Loop, k.cfg.Awaited()
	if ref == nil {
		l.After(time.Second, k.spliceLoose)
		return
	}
	g := &gathering{ask: &wire.RepairAsk{Kind: wire.RepairAsk_LOOSE_REMAINS, Ref: chapter.AppendRef(nil, *ref)}}
	d := &bundlesDownload{cluster: k.cfg.Trust.Cluster()}
	fetch(l, g, k.peers, func(bool) {
		payloads.LooseRemains(l, k.stores, *ref, func(own []byte) {
			l.Go(func() {
				splice.Find(append(g.bodies(), own), func(guess []byte) bool { return d.keepOne(payloads.Name{Ref: *ref}, guess) })
			}, func() {
				pause := maxRetry
				for _, b := range d.got {
					pause = minRetry
					k.cfg.Spliced(b)
				}
				l.After(pause, k.spliceLoose)
			})
		})
	})
}
