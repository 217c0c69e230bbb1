package fetch

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// SparesGauge counts a client's sources beyond the f+1 that each of its fetchers needs.
var SparesGauge = &measure.Gauge{Name: "fetch_spare_sources", Help: "Sources beyond those needed, because some have been late."}

// Credit is the window of events that sources may send ahead of their being taken.
var Credit = measure.Resource{Kind: measure.Window, Name: "credit"}

// reason says why a source was added or dropped.
type reason string

const (
	firstSources reason = "" // which is no change
	tooFew       reason = "it had too few"
	heldUp       reason = "an event or voucher was held up"
	stoodBy      reason = "it was standing by, and the sources are late"
	isOnTime     reason = "it has a block that the sources are late with"
	oneLags      reason = "a source is behind or often late"
	warned       reason = "the group warned that a lane would stall"
	cameBack     reason = "a broker that it had left is due another try"

	disconnected reason = "the connection ended"
	refused      reason = "the broker refused it"
	brokeRules   reason = "the broker broke the protocol"
	lied         reason = "the broker lied"
	unconfirmed  reason = "no other broker confirmed its events"
	keptLoan     reason = "the broker did not send the large event that it announced"
	lostTrial    reason = "it was slower than the others"
	linkFills    reason = "the consumer's link was filling"
	notNeeded    reason = "the trial showed no source to be slower"
)

func (f *Fetcher) noteChange(action measure.Action, s *source, why reason) {
	f.showSpares(max(len(f.active)-f.witnesses(), 0))
	if kLog { println(f.loop.Now().Format("05.000"), f.cfg.Worker, string(action), s.id, string(why), len(f.active), s.Arrears.String(), s.Silent, f.frugal(f.loop.Now())) }
	if why != firstSources {
		f.loop.Measures().Changed(f.loop.Now(), action, string(why), "broker", s.id, "group", f.cfg.Group, "sources", len(f.active))
	}
}

func (f *Fetcher) showSpares(spares int) {
	f.loop.Measures().Adjust(SparesGauge, float64(spares-f.spares))
	f.spares = spares
}

// Handling says that the consumer begins on a lane's events below an offset, which ends their wait.
func (f *Fetcher) Handling(strand wire.Strand, end uint64) {
	if c := f.cursor(strand); c != nil {
		f.loop.Measures().Observe(measure.HandlerWait, c.unhandled.TakeAllBut(c.end()-end), f.loop.Now())
		if f.cfg.Group == "" && end == c.end() { // a worker shows that it is done by taking again
			c.inHand = 0
		}
	}
}

// starved reports whether a source waits for this consumer to give it credit.
func (f *Fetcher) starved() bool {
	return slices.ContainsFunc(f.cursors, func(c *cursor) bool {
		return slices.ContainsFunc(c.tracks, func(t *track) bool { return t.starved })
	})
}

func (s *source) whyDropped() reason {
	if s.Arrears > 0 {
		return lostTrial
	}
	return notNeeded
}
