package archive

import (
	"context"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// Block time follows the brokers' calendars, so it can jump and fall. From the sixth rules they attest where it did.

// dates is what a head proves about time.
type dates struct {
	// known is unset if the head does not say where block time has jumped.
	known bool
	jumps control.Steps
	// Block time has reached latest. An unlisted archive's checkpoint stands still, but the brokers' word on its listing does not.
	latest int64
}

func (t *Topic) readDates() dates {
	head, word := t.head.Attested.GetAttested(), t.head.Unlisted.GetAttested()
	d, asked := dates{head.GetQuery().GetTimeSteps(), head.GetAnswer().GetTimeSteps(), t.Time}, word.GetQuery().GetListing()
	if word.GetQuery().GetTimeSteps() && asked.GetTopic() == t.name && asked.Time > t.Time && word.GetAnswer().GetRefusal() == nil &&
		lastJump(word.GetAnswer().GetTimeSteps()) >= lastJump(d.jumps) && evidence.VerifyAttested(t.Cluster, word) == nil {
		d.known, d.jumps, d.latest = true, word.Answer.TimeSteps, asked.Time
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

// until returns how long after a block the time first came to a date, without its jumps.
func (d dates) until(height uint64, from, date int64) (passed time.Duration) {
	for _, jump := range d.jumps {
		if jump.GetHeight() <= height {
			continue
		} else if from <= date && date <= jump.GetFrom() {
			break
		}
		passed, from = passed+time.Duration(jump.GetFrom()-from), jump.GetTo()
	}
	return passed + time.Duration(date-from)
}

// reaches reports whether the archive has all that came before a moment.
func (t *Topic) reaches(moment int64) bool {
	return t.jumps.Since(moment)(t.head.Attested.Attested.Query.Height, t.Time)
}

// askJumps is for a head that does not name them, as none does before the sixth rules. Brokers of the fifth release cannot tell.
func (k *keeper) askJumps(ctx context.Context) (dates, error) {
	t := k.draft
	height := t.head.Attested.Attested.Query.Height
	word, err := k.Source.Ask(ctx, &wire.Query{Height: height, TimeSteps: true, Question: &wire.Query_Listing{Listing: &wire.ListingQuery{Topic: k.name}}})
	jumps := slices.DeleteFunc(word.GetAnswer().GetTimeSteps(), func(jump *wire.TimeStep) bool { return jump.GetHeight() > height })
	return dates{word.GetAnswer().GetHasTimeSteps(), jumps, t.latest}, err
}

// askListing gives the draft the brokers' word on its topic as of now.
func (k *keeper) askListing(ctx context.Context) error {
	t, asked := k.draft, &wire.ListingQuery{Topic: k.name, Time: time.Now().UnixNano()}
	word, err := k.Source.Ask(ctx, &wire.Query{Attest: true, TimeSteps: t.Cluster.Rules() >= identity.SixthRules, Question: &wire.Query_Listing{Listing: asked}})
	if err == nil {
		t.head.Unlisted = &wire.AttestedSeal{Attested: word, Opening: t.Cluster.Era().Opening}
		t.dates = t.readDates()
	}
	return err
}
