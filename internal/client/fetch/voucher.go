package fetch

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// StrandSpan is the offsets [From, To) of a strand.
type StrandSpan struct {
	Strand   wire.Strand
	From, To uint64
}

// Vouched is the answer to Vouch.
type Vouched struct {
	Vouchers []*wire.Signed
	// Short gives, by lane, the end of what they cover where that is less than was asked for.
	Short map[wire.Strand]uint64
}

// voucherRequest is one call of Vouch.
type voucherRequest struct {
	needs   []need
	short   map[wire.Strand]uint64 // by lane: where a span was cut
	done    func(Vouched)
	since   time.Time
	overdue bool
	asked   []bool         // by broker
	got     []*wire.Signed // that cover all its needs
	patch   patch
}

// need is for vouchers from a cursor's committed offset up to to.
type need struct {
	cursor *cursor
	to     uint64
}

// ask is receipts sent to a source.
type ask struct {
	request  *voucherRequest
	piece    *piece // nil for a whole voucher
	receipts *wire.FeedReceipts
	at       time.Time
}

// Vouch gets vouchers from f+1 distinct brokers, each covering every span, and takes
// as long as that needs. Spans must have been taken. It leaves out whatever is
// committed or dropped meanwhile, so there may be no voucher at all. Where gaps in
// brokers' histories leave no f+1 with all of it, it settles for less.
func (f *Fetcher) Vouch(spans []StrandSpan, done func(Vouched)) {
	r := &voucherRequest{done: done, short: map[wire.Strand]uint64{}, since: f.loop.Now(), asked: make([]bool, identity.MaxSeats)}
	for _, span := range spans {
		if c := f.cursor(span.Strand); c != nil && span.From < span.To {
			r.needs = append(r.needs, need{c, min(span.To, c.end())})
			f.Finished(span.Strand, span.To)
			if c.vouching++; c.vouching > 1 {
				c.grant() // a track may have stopped at what the last one needed
			}
		}
	}
	f.vouchers = append(f.vouchers, r)
	f.pursueVouchers()
	f.reviewSoon()
}

// pursueVouchers asks each source as soon as it has delivered enough to vouch.
func (f *Fetcher) pursueVouchers() {
	f.vouchers = slices.DeleteFunc(f.vouchers, func(r *voucherRequest) bool {
		complete := f.complete(r)
		r.needs = slices.DeleteFunc(r.needs, func(n need) bool {
			c := n.cursor
			met := c.stopped || n.to <= c.committed || complete
			if met {
				c.vouching--
				c.grant()
			}
			return met
		})
		if len(r.needs) == 0 {
			f.post(func() { r.done(Vouched{r.got, r.short}) })
			return true
		}
		f.pursue(r)
		return false
	})
}

// pursue has newer sources send the uncommitted events too, but only once the others will
// not do. Most are spares that are gone by then.
func (f *Fetcher) pursue(r *voucherRequest) {
	able := len(r.got)
	for _, s := range f.active {
		if r.has(s) || slices.ContainsFunc(r.needs, s.cannotVouch) {
			continue
		}
		able++
		if !r.asked[s.id] {
			s.ask(r)
		}
	}
	now := f.loop.Now()
	if !r.overdue && !f.choice.insists(now) && (able >= f.witnesses() || f.patchUp(r, f.witnesses()-able)) {
		return
	}
	if r.overdue {
		f.giveUpStints(r, now)
	}
	for _, s := range f.active {
		for _, n := range r.needs {
			if !r.has(s) && s.cannotVouch(n) {
				n.cursor.rewind(s)
				f.choice.addedAt = now // it gets its chance before another is added
			}
		}
	}
}

func (s *source) cannotVouch(n need) bool { return !n.cursor.trackOf(s).coversUncommitted() }

// coversUncommitted is always true of a reader's track, as it needs no voucher.
func (t *track) coversUncommitted() bool {
	return t.cursor.fetcher.cfg.Group == "" || t.From() <= t.cursor.committed
}

// behind reports whether some of its lanes are catching up.
func (r *voucherRequest) behind(now time.Time) bool {
	return slices.ContainsFunc(r.needs, func(n need) bool { return n.cursor.behind(now) })
}

func (r *voucherRequest) has(s *source) bool {
	return slices.ContainsFunc(r.got, func(v *wire.Signed) bool { return v.Broker == uint32(s.id) })
}

func (s *source) ask(r *voucherRequest) {
	if slices.ContainsFunc(r.needs, func(n need) bool { return n.cursor.trackOf(s).Shown().To < n.to }) {
		return
	}
	lanes := make([]*wire.FeedReceipt, len(r.needs))
	for i, n := range r.needs {
		lanes[i] = n.cursor.trackOf(s).receipt()
		// Credit that goes along seldom needs a message of its own.
		s.changed = append(s.changed, n.cursor.strand)
	}
	r.asked[s.id] = true
	s.sendReceipts(ask{request: r}, lanes)
}

// receipt is for all that the track has delivered.
func (t *track) receipt() *wire.FeedReceipt {
	shown, hash := t.Shown(), t.Receipt()
	return &wire.FeedReceipt{Lane: uint32(t.cursor.strand), Epoch: t.cursor.epoch, From: t.From(), To: shown.To, Hash: hash[:], Seal: shown.Seal}
}

func (s *source) sendReceipts(a ask, lanes []*wire.FeedReceipt) {
	a.receipts, a.at = &wire.FeedReceipts{Id: s.fetcher.newID(), NameTopic: true, Lanes: lanes}, s.fetcher.loop.Now()
	s.asked = append(s.asked, a)
	up := s.changes()
	up.Receipts = a.receipts
	s.send(up)
}

// forgetAsks has whatever a source owes asked for anew, of it or of others.
func (f *Fetcher) forgetAsks(s *source) {
	s.asked = nil
	for _, r := range f.vouchers {
		if r.asked[s.id] = false; r.patch.awaits(s) {
			r.patch = patch{}
		}
	}
}

// vouched takes an answer. A source must answer in order, and skip nothing.
func (s *source) vouched(answer *wire.FeedVoucher) error {
	if len(s.asked) == 0 || answer.Id < s.asked[0].receipts.Id {
		return nil // asked before the source was last dropped
	}
	f, a := s.fetcher, s.asked[0]
	if answer.Voucher.GetBroker() != uint32(s.id) || !bytes.Equal(answer.Voucher.GetBody(), wire.Encode(delivery.Voucher(f.hello, f.cfg.Client.Credential.Peer.Key, a.receipts))) {
		return errProtocol
	}
	s.asked = slices.Delete(s.asked, 0, 1)
	now := f.loop.Now()
	s.owedVoucher(a, now)
	s.timeVoucher(now.Sub(a.at), len(a.request.got) == 0)
	if a.piece != nil {
		a.piece.voucher = answer.Voucher
	} else if len(a.request.got) < f.witnesses() {
		a.request.got = append(a.request.got, answer.Voucher)
	}
	return nil
}

// complete reports whether the request has f+1 vouchers for each offset, which are then all in got. It checks their signatures only then, together.
func (f *Fetcher) complete(r *voucherRequest) bool {
	all := r.got
	if len(all) < f.witnesses() {
		if all = r.patched(f.witnesses()); all == nil {
			return false
		}
	}
	if f.cluster().SignedAll(group.DomainVoucher, all...) {
		r.got = all
		return true
	}
	r.patch = patch{}
	for _, v := range slices.Clone(all) {
		if !f.cluster().SignedAll(group.DomainVoucher, v) {
			r.got = slices.DeleteFunc(r.got, func(other *wire.Signed) bool { return other == v })
			f.post(f.sources[v.Broker].hangUp)
		}
	}
	return len(r.got) >= f.witnesses()
}

// A commit needs the same f+1 sources for all its lanes. But sources send a backlog lane by lane,
// each in its own order, so every lane may have f+1 copies long before any f+1 sources have sent them all.

// Vouchable returns the parts of some spans that one set of f+1 sources could vouch for at once, in their order.
// The set is the best for the lane that has gone longest without a commit, so that each lane gets its turn.
func (f *Fetcher) Vouchable(spans []StrandSpan) (parts []StrandSpan) {
	now := f.loop.Now()
	prompt := slices.DeleteFunc(slices.Clone(f.active), func(s *source) bool { return s.withholdsVoucher(now) })
	if len(prompt) < f.witnesses() {
		return nil
	}
	spans = slices.DeleteFunc(slices.Clone(spans), func(span StrandSpan) bool { return f.cursor(span.Strand) == nil })
	longestFirst := func(a, b StrandSpan) int {
		return f.cursor(a.Strand).committedAt.Compare(f.cursor(b.Strand).committedAt)
	}
	for _, span := range slices.SortedStableFunc(slices.Values(spans), longestFirst) {
		slices.SortStableFunc(prompt, func(a, b *source) int { return cmp.Compare(b.reach(span), a.reach(span)) })
		if set := prompt[:f.witnesses()]; reachOf(set, span) > span.From {
			for _, span := range spans {
				if span.To = reachOf(set, span); span.To > span.From {
					parts = append(parts, span)
				}
			}
			break
		}
	}
	return parts
}

// OutOfStep reports whether a source may take long to send what others have sent.
func (f *Fetcher) OutOfStep() bool {
	now := f.loop.Now()
	return now.Before(f.choice.catchingUpUntil) || slices.ContainsFunc(f.active, func(s *source) bool { return s.trailsSince(now.Add(-backlogPatience)) })
}

// Foremost returns the f+1 sources that have sent most of a span, by rising seat.
func (f *Fetcher) Foremost(span StrandSpan) (seats []wire.Seat) {
	byReach := slices.SortedStableFunc(slices.Values(f.active), func(a, b *source) int { return cmp.Compare(b.reach(span), a.reach(span)) })
	for _, s := range byReach[:min(len(byReach), f.witnesses())] {
		seats = append(seats, s.id)
	}
	slices.Sort(seats)
	return seats
}

func (s *source) withholdsVoucher(now time.Time) bool {
	return len(s.asked) > 0 && now.Sub(s.asked[0].at) >= cutPatience
}

// reach is how far into a span the source has delivered enough to vouch.
func (s *source) reach(span StrandSpan) uint64 {
	t := s.fetcher.cursor(span.Strand).trackOf(s)
	if t == nil || !t.coversUncommitted() {
		return span.From
	}
	return min(t.Shown().To, span.To)
}

func reachOf(set []*source, span StrandSpan) uint64 {
	for _, s := range set {
		span.To = s.reach(span)
	}
	return span.To
}
