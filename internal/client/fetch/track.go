package fetch

import (
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/verify"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// progress is where a track stands against the others of its lane.
type progress uint8

const (
	// A level track has sent all that is verified. Only such a track is timed at each release.
	level progress = iota
	// A trailing track was level until the others verified more.
	trailing
	// A resending track is behind for a reason that says nothing of its source's speed.
	resending
	// A denied track's source says that it cannot send the next event.
	denied
)

// track is one lane's subscription at one source.
type track struct {
	*verify.Copy
	cursor    *cursor
	source    *source
	id        uint64 // of the subscription
	headsOnly bool   // it was asked for no more bytes
	retired   bool   // it is kept only for its receipt
	trimmedTo uint64 // where its source says that the lane now starts
	skipTo    uint64 // as in wire.FeedSubscription
	// Its source has no archive that reaches the next event, or cannot read the one that it has.
	unarchived, unreadable bool
	window

	progress progress
	sentAt   time.Time // when its last part came, or it was opened
	// Unless it is level, it has owed the events below owedTo since owedSince.
	owedTo      uint64
	owedSince   time.Time
	behindSince time.Time // when it was last level
	// offeredAt is when the copy's first unverified head came, as of the start of the latest
	// advance. It is zero if there was none.
	offeredAt time.Time
}

// fallBehind puts the track in a state other than level.
func (t *track) fallBehind(p progress, since time.Time) {
	if t.progress == level {
		t.owedTo, t.owedSince, t.behindSince = t.cursor.end(), since, since
	}
	t.progress = p
}

func (t *track) denies() bool { return t.progress == denied }

// resume is for a sign that the source is sending.
func (t *track) resume() {
	if t.denies() {
		t.progress = resending
	}
}

// subscription is what the source should now be told.
func (t *track) subscription() *wire.FeedSubscription {
	// The first credit waits until here, so that lanes opened together share the budget.
	t.credit = max(t.credit, t.deserved())
	c := t.cursor
	return &wire.FeedSubscription{Lane: uint32(c.strand), Id: t.id, Epoch: c.epoch, From: t.From(), Credit: t.credit, HeadsOnly: t.headsOnly, SkipTo: t.skipTo}
}

func (t *track) receive(p *verify.Part) error {
	if p.Cost > t.credit-t.spent || p.Count() == 0 && !t.headsOnly {
		return errProtocol
	}
	if err := t.Receive(p, t.cursor.fetcher.arrived); err != nil {
		return err
	}
	t.resume()
	t.spend(p.Cost)
	t.sentAt = t.cursor.fetcher.arrived
	return nil
}

func (t *track) notice(n *wire.FeedNotice) error {
	c := t.cursor
	switch reason := n.Reason.(type) {
	case *wire.FeedNotice_Needs:
		if reason.Needs > delivery.MaxCost {
			return errProtocol
		}
		t.needs = reason.Needs
		t.resume()
		c.grant()
		return nil
	case *wire.FeedNotice_Trimmed:
		t.trimmedTo = reason.Trimmed
	case *wire.FeedNotice_Unarchived:
		t.trimmedTo, t.unarchived = reason.Unarchived, true
	case *wire.FeedNotice_Lost:
		t.SaysLost(reason.Lost)
	case *wire.FeedNotice_Skipped:
		if err := t.Skip(reason.Skipped, n.Seal); err != nil {
			return err
		}
		t.resume()
		c.advance()
		c.fetcher.reviewSoon()
		return nil
	}
	t.unreadable = n.GetUnreadable()
	t.fallBehind(denied, c.fetcher.loop.Now())
	c.checkTrimmed()
	c.passLost()
	c.fetcher.reviewUrgently()
	return nil
}

// A lane that is being handed back needs only the vouchers for its last commit. Any other
// event would take their room on the link, and credit cannot be taken back. So each track is
// retired once it can vouch: its subscription ends, and its receipt stays.

// EndAt says that nothing is wanted of a lane but vouchers up to an offset, which must have been taken.
func (f *Fetcher) EndAt(strand wire.Strand, offset uint64) {
	if c := f.cursor(strand); c != nil && !c.ending {
		c.ending, c.finished = true, max(c.finished, offset)
		c.retireTracks()
		c.repay()
	}
}

// retireTracks also clears what retired ones seem to owe, since their sources have been told to stop.
func (c *cursor) retireTracks() {
	if !c.ending {
		return
	}
	c.disputed = false
	for _, t := range c.tracks {
		if t.Known() < c.finished && c.committed < c.finished {
			continue
		}
		if !t.retired {
			t.source.change(c.strand)
		}
		t.retired, t.progress, t.window = true, level, window{}
	}
}

// Pending returns the first head that the lane waits to verify, or nil.
func (t *track) Pending() *verify.Claim {
	if t.cursor.ending {
		return nil
	}
	return t.Copy.Pending()
}
