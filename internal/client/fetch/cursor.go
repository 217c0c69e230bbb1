package fetch

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch/verify"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// cursor is the consumer's place in one lane.
type cursor struct {
	fetcher     *Fetcher
	id          lane.ID
	strand      wire.Strand // what the consumer and its sources call that
	epoch       uint64
	committed   uint64
	committedAt time.Time // or when it was opened
	finished    uint64    // a commit waits for the events below it
	vouching    int       // requests for vouchers that wait for the lane

	verifier *verify.Lane // has one copy for each track
	tracks   []*track     // one for each active source
	disputed bool         // two tracks disagree past the verified end
	reasked  uint         // tracks that askIfTrimmed has restarted
	ending   bool         // only vouchers up to finished are wanted
	stopped  bool

	flowing     bool      // it has verified something
	behindUntil time.Time // zero once it has caught up

	width
	ready     []Event
	readyCost uint64
	eventCost uint64         // the mean of those last verified
	unhandled measure.Cohort // the verified events that the consumer has not begun on
	wasFull   bool           // it had ready events when credit was last granted
	awaited   bool           // the last Take found nothing
	loan      *lender        // that it has a loan from, if any
	inLine    *lender        // that it waits for, if any
	// excusedUntil ends the waiting that is no source's fault, but that of credit or of a throttle.
	excusedUntil time.Time
}

// end is the offset up to which the lane is verified.
func (c *cursor) end() uint64 { return c.verifier.Verified().End }

// trackOf returns nil if the lane is not open at the source. The cursor may be nil.
func (c *cursor) trackOf(s *source) *track {
	if c != nil {
		for _, t := range c.tracks {
			if t.source == s {
				return t
			}
		}
	}
	return nil
}

// addTrack subscribes at a source, from the first event that is not verified.
// Where commits are slow, it would send much before it was asked to vouch, and then all of that again.
func (c *cursor) addTrack(s *source) {
	f, from := c.fetcher, c.end()
	if now := f.loop.Now(); c.vouching > 0 && (f.conditions.Narrow(now) || now.Before(f.choice.catchingUpUntil)) {
		from = c.resumeAt()
	}
	c.addTrackFrom(s, from)
}

func (c *cursor) addTrackFrom(s *source, from uint64) {
	if c.stopped {
		return
	}
	f := c.fetcher
	var receipt *delivery.Receipt
	if f.cfg.Group != "" {
		receipt = delivery.NewReceipt(f.hello, c.strand, c.epoch, from)
	}
	t := &track{Copy: c.verifier.Add(s.id, from, receipt), cursor: c, source: s, id: f.newID()}
	if from < c.end() {
		t.fallBehind(resending, f.loop.Now())
	} else {
		t.headsOnly = s.role == attesting
	}
	c.tracks = append(c.tracks, t)
	s.change(c.strand)
	c.retireTracks()
}

func (c *cursor) removeTrack(s *source) {
	if t := c.trackOf(s); t != nil {
		c.tracks = slices.DeleteFunc(c.tracks, func(other *track) bool { return other == t })
		c.verifier.Remove(s.id)
		s.change(c.strand)
		c.disputed = false
		c.repay()
	}
}

func (c *cursor) stop() {
	c.stopped = true
	c.leaveLine()
	for len(c.tracks) > 0 {
		c.removeTrack(c.tracks[0].source)
	}
	c.fetcher.trimStints(c)
	c.fetcher.choice.standby.changeIfIdle(c)
}

func (c *cursor) fail(err error) {
	if !c.stopped {
		c.stop()
		c.fetcher.post(func() {
			if c.fetcher.cursor(c.strand) == c {
				c.fetcher.cfg.Failed(c.strand, err)
			}
		})
	}
}

// checkTrimmed acts on a start of the lane that f+1 sources bear out. With archives that takes n-f, since any f+1 may have one.
func (c *cursor) checkTrimmed() {
	var start uint64
	for _, t := range c.tracks {
		if quorum.Count(c.tracks, func(other *track) bool { return other.trimmedTo >= t.trimmedTo && !other.unarchived }) >= c.fetcher.witnesses() ||
			quorum.Count(c.tracks, func(other *track) bool { return other.trimmedTo >= t.trimmedTo }) >= c.fetcher.cluster().Quorum() {
			start = max(start, t.trimmedTo)
		}
	}
	if start > c.end() {
		c.fail(fmt.Errorf("lane %d, offset %d: %w", c.id.Number, c.end(), client.ErrTrimmed))
		return
	}
	if c.fetcher.cfg.Group == "" && slices.ContainsFunc(c.tracks, func(t *track) bool { return t.unreadable }) &&
		quorum.Count(c.tracks, func(t *track) bool {
			return t.denies() && t.unreadable && t.Known() == c.end() || t.trimmedTo > c.end()
		}) >= c.fetcher.cluster().Quorum() {
		c.fail(fmt.Errorf("lane %d, offset %d is only in archives, and too few brokers can read theirs: their logs say why", c.id.Number, c.end()))
		return
	}
	// Retention passes no group that can go on, so a commit went through whose result was lost.
	c.committed = max(c.committed, start)
	for _, t := range slices.Clone(c.tracks) {
		if t.From() < t.trimmedTo && t.trimmedTo <= c.committed {
			c.restart(t)
		}
	}
}

// advance releases what f+1 tracks now agree on, and deals with those that do not.
func (c *cursor) advance() {
	f := c.fetcher
	from, live := c.end(), c.live()
	for _, t := range c.tracks {
		t.noteOffer()
	}
	var found verify.Findings
	c.ready, found = c.verifier.Advance(c.ready)
	if c.disputed = found.Disputed; c.end() > from {
		c.released(int(c.end()-from), found.Cost, live)
	}
	for _, liar := range found.Liars {
		if liar.Evidence != nil {
			liar.Evidence.Opening = f.cfg.History.seen.Era.Opening
		}
		f.cfg.Client.Accuse(liar.Broker, liar.Evidence)
		f.dismiss(f.sources[liar.Broker], lied)
		f.doubtHistory()
	}
	for _, id := range found.Unsigned {
		f.sources[id].hangUp()
	}
	c.retireTracks()
	c.mendTracks()
	c.passLost()
	c.repay() // the last copy may come after the event was taken
	c.grant()
	if c.disputed {
		f.reviewUrgently()
	}
}

// released follows up the last so many ready events. live says whether a source sent them as new ones.
func (c *cursor) released(count int, cost uint64, live bool) {
	f, first := c.fetcher, c.firstArrival()
	if len(c.ready) == count {
		c.announceSoon()
	}
	c.readyCost, c.eventCost = c.readyCost+cost, cost/uint64(count)
	era := f.cfg.Client.Era()
	for i := len(c.ready) - count; i < len(c.ready); i++ {
		c.ready[i].Arrived, c.ready[i].Era = f.arrival, era
	}
	f.cfg.History.noteVerified(c)
	f.released.Join(measure.Cohort{Since: first, Events: count})
	c.unhandled.Join(measure.Cohort{Since: f.arrived, Events: count})
	c.grade(cost, first, live)
}

func (c *cursor) announceSoon() {
	f := c.fetcher
	if f.unannounced = append(f.unannounced, c); len(f.unannounced) == 1 {
		f.post(f.announce)
	}
}

// announce passes over a lane that was dropped meanwhile, since that has nothing ready.
func (f *Fetcher) announce() {
	cursors := f.unannounced
	f.unannounced = make([]*cursor, 0, len(cursors))
	for _, c := range cursors {
		if len(c.ready) > 0 && !f.closed {
			f.cfg.Ready(c.strand)
		}
	}
}

// mendTracks brings each track's role up to date with how far it has come.
func (c *cursor) mendTracks() {
	f := c.fetcher
	for i := len(c.tracks) - 1; i >= 0; i-- {
		t := c.tracks[i]
		if t.retired {
			continue
		}
		if (t.progress == trailing || t.progress == resending) && t.Known() >= t.owedTo {
			t.gained(f.loop.Now())
		}
		if t.Known() < c.end() {
			if t.headsOnly {
				c.restart(t)
			}
			continue
		}
		if t.source.role == attesting && !t.headsOnly && len(f.active) == f.witnesses() {
			t.headsOnly = true
			t.source.change(c.strand)
		}
	}
}

// restart has a source send bytes again, since the events that would back its heads are gone.
func (c *cursor) restart(old *track) {
	t := c.rewind(old.source)
	t.headsOnly, t.progress = false, level
	if old.progress != level && !t.retired {
		t.fallBehind(resending, old.owedSince)
	}
}

// rewind subscribes at a source again.
func (c *cursor) rewind(s *source) *track {
	c.removeTrack(s)
	c.addTrackFrom(s, c.resumeAt())
	return c.trackOf(s)
}
