package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// A source vouches only for what it has sent. But a group wants f+1 vouchers for each offset, and not the same f+1 for all.
// So a source that was dropped since the last commit vouches for its part, and its successor for the rest, and neither sends anything again.

// maxStints bounds those that are kept. Without the oldest, a commit may have to wait for events to be sent again.
const maxStints = 16

// stint is what a source sent between being added and being dropped. Its receipts hold only on the connection of that time.
type stint struct {
	source   *source
	receipts map[*cursor]*wire.FeedReceipt // that reach past what is committed
}

// keepStint is for a source that is about to go for no fault.
func (f *Fetcher) keepStint(s *source) {
	if f.cfg.Group == "" || s.Silent {
		return
	}
	st := stint{s, map[*cursor]*wire.FeedReceipt{}}
	for _, c := range f.cursors {
		if t := c.trackOf(s); t != nil && t.Shown().To > c.committed {
			st.receipts[c] = t.receipt()
		}
	}
	if len(st.receipts) > 0 {
		f.stints = append(f.stints[max(len(f.stints)+1-maxStints, 0):], st)
	}
}

// trimStints follows a lane's commit, or its end.
func (f *Fetcher) trimStints(c *cursor) {
	f.stints = slices.DeleteFunc(f.stints, func(st stint) bool {
		if c.stopped || st.receipts[c].GetTo() <= c.committed {
			delete(st.receipts, c)
		}
		return len(st.receipts) == 0
	})
}

// forgetStints is for a source that will not vouch for them.
func (f *Fetcher) forgetStints(s *source) {
	f.stints = slices.DeleteFunc(f.stints, func(st stint) bool { return st.source == s })
	f.forgetAsks(s)
}

// patch stands in for so many vouchers that would cover the whole of a request.
type patch struct {
	worth  int
	pieces []*piece
}

// piece is one voucher of a patch.
type piece struct {
	stint   // which has no receipts if it has not ended
	asked   bool
	voucher *wire.Signed
}

// span is the part of a need that the piece covers, or will once its source has sent that.
func (p *piece) span(n need) (from, to uint64) {
	from, to = p.receipts[n.cursor].GetFrom(), p.receipts[n.cursor].GetTo()
	if t := n.cursor.trackOf(p.source); p.receipts == nil && t != nil {
		from, to = t.From(), n.to
	}
	return max(from, n.cursor.committed), min(to, n.to)
}

func (p *piece) events(needs []need) (events uint64) {
	for _, n := range needs {
		from, to := p.span(n)
		events += to - min(from, to)
	}
	return events
}

// touched returns the needs of which the piece covers anything.
func (p *piece) touched(needs []need) []need {
	return slices.DeleteFunc(slices.Clone(needs), func(n need) bool { return p.events([]need{n}) == 0 })
}

func (p *patch) has(seat wire.Seat) bool {
	return slices.ContainsFunc(p.pieces, func(one *piece) bool { return one.source.id == seat })
}

func (p *patch) awaits(s *source) bool {
	return slices.ContainsFunc(p.pieces, func(one *piece) bool { return one.source == s && one.voucher == nil })
}

// awaitsLaggard reports whether it lacks the voucher of a source that was late just now, whose link may be clearing.
func (p *patch) awaitsLaggard(now time.Time) bool {
	return slices.ContainsFunc(p.pieces, func(one *piece) bool { return one.voucher == nil && now.Sub(one.source.laggedAt) < sources.OnePause })
}

// covers looks only where a need begins and where a piece ends, since nowhere else do the pieces get fewer.
func (p *patch) covers(needs []need) bool {
	holds := func(n need, offset uint64) bool {
		var witnesses []*source
		for _, one := range p.pieces {
			if from, to := one.span(n); from <= offset && offset < to && !slices.Contains(witnesses, one.source) {
				witnesses = append(witnesses, one.source)
			}
		}
		return len(witnesses) >= p.worth
	}
	return !slices.ContainsFunc(needs, func(n need) bool {
		return !holds(n, n.cursor.committed) || slices.ContainsFunc(p.pieces, func(one *piece) bool {
			from, to := one.span(n)
			return from < to && to < n.to && !holds(n, to)
		})
	})
}

// planPatch returns one that needs each of its pieces, or none that is worth anything.
func (f *Fetcher) planPatch(r *voucherRequest, worth int) patch {
	p := patch{worth: worth}
	stints := slices.Clone(f.stints)
	for _, s := range f.active {
		stints = append(stints, stint{source: s})
	}
	for _, st := range stints {
		if s := st.source; s.usable() && !r.has(s) && (!s.active() || slices.ContainsFunc(r.needs, s.cannotVouch)) {
			p.pieces = append(p.pieces, &piece{stint: st})
		}
	}
	if !p.covers(r.needs) {
		return patch{}
	}
	shortestFirst := func(a, b *piece) int { return cmp.Compare(a.events(r.needs), b.events(r.needs)) }
	for _, one := range slices.SortedStableFunc(slices.Values(p.pieces), shortestFirst) {
		if less := (patch{worth, slices.DeleteFunc(slices.Clone(p.pieces), func(other *piece) bool { return other == one })}); less.covers(r.needs) {
			p = less
		}
	}
	if !f.fits(r, &p) {
		return patch{}
	}
	return p
}

// fits reports whether the group would take a commit with the patch, and charge its member for no padding.
func (f *Fetcher) fits(r *voucherRequest, p *patch) bool {
	size := func(needs []need) int {
		receipts := &wire.FeedReceipts{NameTopic: true}
		for _, n := range needs {
			const leeway = 128 // for a range that takes a byte more than this one, since its source is ahead
			receipts.Lanes = append(receipts.Lanes, &wire.FeedReceipt{Lane: uint32(n.cursor.strand), Epoch: n.cursor.epoch, From: n.to, To: n.to * leeway})
		}
		return group.SignedSize(delivery.Voucher(f.hello, f.cfg.Client.Credential.Peer.Key, receipts))
	}
	whole := f.witnesses() - p.worth
	bytes := whole * size(r.needs)
	for _, one := range p.pieces {
		bytes += size(one.touched(r.needs))
	}
	return whole+len(p.pieces) <= f.cluster().MaxVouchers() && bytes <= group.VoucherRoom(f.cluster(), f.cfg.Client.Credential.Current(), len(r.needs))
}

// patchUp reports whether pieces can make up for so many vouchers, and asks for those that are due.
func (f *Fetcher) patchUp(r *voucherRequest, lacking int) bool {
	if r.patch.worth < lacking {
		r.patch = f.planPatch(r, lacking)
	}
	for _, p := range r.patch.pieces {
		if !p.asked {
			p.ask(r)
		}
	}
	return r.patch.worth >= lacking
}

func (p *piece) ask(r *voucherRequest) {
	needs := p.touched(r.needs)
	var lanes []*wire.FeedReceipt
	for _, n := range needs {
		receipt := p.receipts[n.cursor]
		if receipt == nil {
			t := n.cursor.trackOf(p.source)
			if t.Shown().To < n.to {
				return
			}
			receipt = t.receipt()
		}
		lanes = append(lanes, receipt)
	}
	if p.asked = true; len(lanes) > 0 {
		p.source.sendReceipts(ask{request: r, piece: p}, lanes)
	} else {
		r.patch = patch{} // other commits have passed it
	}
}

// patched returns the request's whole vouchers and its patch's, or nil while those are too few.
func (r *voucherRequest) patched(witnesses int) (vouchers []*wire.Signed) {
	p := &r.patch
	if p.worth == 0 || slices.ContainsFunc(p.pieces, func(one *piece) bool { return one.voucher == nil }) {
		return nil
	}
	whole := slices.DeleteFunc(slices.Clone(r.got), func(v *wire.Signed) bool { return p.has(wire.Seat(v.Broker)) })
	if len(whole)+p.worth < witnesses {
		return nil
	}
	vouchers = whole[:witnesses-p.worth]
	for _, one := range p.pieces {
		vouchers = append(vouchers, one.voucher)
	}
	return vouchers
}

// giveUpStints is for a request that is overdue. The sources in use are timed by timeWaits.
func (f *Fetcher) giveUpStints(r *voucherRequest, now time.Time) {
	for _, p := range r.patch.pieces {
		if s := p.source; p.voucher == nil && !s.active() && len(s.asked) > 0 {
			s.owedVoucher(s.asked[0], now)
			f.forgetStints(s)
		}
	}
}
