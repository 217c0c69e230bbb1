package archive

import (
	"context"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// Block time follows the brokers' calendars, so it can jump and fall. From the sixth rules they attest where it did. A head's
// checkpoint also stands still while the cluster is idle, so their last word on the topic's listing says how late it is.

// dates is what a head proves about time.
type dates struct {
	// known is unset if the head does not say where block time has jumped.
	known bool
	jumps control.Steps
	// Block time has reached latest, and the topic had no other event by quietUntil.
	latest, quietUntil int64
}

func (t *Topic) readDates() dates {
	head, word := t.head.Attested.GetAttested(), t.head.Listing.GetAttested()
	d, asked := dates{head.GetQuery().GetTimeSteps(), head.GetAnswer().GetTimeSteps(), t.Time, t.Time}, word.GetQuery().GetListing()
	if word.GetQuery().GetTimeSteps() && asked.GetTopic() == t.name && asked.Time > t.Time && word.GetAnswer().GetRefusal() == nil &&
		lastJump(word.GetAnswer().GetTimeSteps()) >= lastJump(d.jumps) && evidence.VerifyAttested(t.Cluster, word) == nil {
		d.known, d.jumps, d.latest = true, word.Answer.TimeSteps, asked.Time
		if word.Answer.Quiet && asked.QuietSince <= head.GetQuery().GetHeight() {
			d.quietUntil = asked.Time
		}
	}
	return d
}

func lastJump(jumps control.Steps) uint64 {
	if len(jumps) == 0 {
		return 0
	}
	return jumps[len(jumps)-1].GetHeight()
}

// redated returns the date that a block would have, had time run steadily from it to the latest. Ages go by that, as they do for brokers.
func (d dates) redated(height uint64, date int64) int64 {
	for _, jump := range d.jumps {
		if jump.GetHeight() > height {
			date += jump.GetTo() - jump.GetFrom()
		}
	}
	return date
}

// reaches reports whether the archive has all that came before a moment.
func (t *Topic) reaches(moment int64) bool {
	return t.jumps.Since(moment)(t.head.Attested.Attested.Query.Height, t.Time) || t.quietUntil > t.Time && t.quietUntil >= moment
}

// askListing gives the draft the brokers' word on its topic as of now.
func (k *keeper) askListing(ctx context.Context) error {
	t, asked := k.draft, &wire.ListingQuery{Topic: k.name, Time: time.Now().UnixNano()}
	q := &wire.Query{Attest: true, Question: &wire.Query_Listing{Listing: asked}}
	if t.Cluster.Rules() >= identity.SixthRules {
		q.TimeSteps, asked.QuietSince = true, t.head.Attested.GetAttested().GetQuery().GetHeight()
	}
	word, err := k.Source.Ask(ctx, q)
	if err == nil {
		t.head.Listing = &wire.AttestedSeal{Attested: word, Opening: t.Cluster.Era().Opening}
		t.dates = t.readDates()
	}
	return err
}

// askIfIdle is for a listed topic whose checkpoint is old. Without an answer, the head only looks as old as that.
func (k *keeper) askIfIdle(ctx context.Context) {
	if t := k.draft; !k.rests() && len(k.pending) == 0 && t.Time > 0 && time.Since(utc(t.latest)) > roundTime && t.Cluster.Rules() >= identity.SixthRules {
		ctx, cancel := context.WithTimeout(ctx, roundTime) // brokers wait for the time asked about, and this clock may be ahead
		defer cancel()
		_ = k.askListing(ctx)
	}
}
