package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// A standing spare is there for its signature. Its bytes would cross two links and hardly ever be the only ones.
// So on a lane that flows well it only seconds the others: it signs each new head, for which its home gathers nothing.
// It cannot vouch, and any trouble recalls it to a full copy. See journal/decisions/seconding.md.

func (c *cursor) seconder() *source {
	if i := slices.IndexFunc(c.tracks, (*track).Seconding); i >= 0 {
		return c.tracks[i].source
	}
	return nil
}

// relieveSpare picks one source for all lanes, since a commit needs the same f+1 for them all.
func (f *Fetcher) relieveSpare(now time.Time) {
	if !f.choice.atHomes || len(f.active) != f.witnesses()+1 || len(f.active) != f.wanted() || now.Sub(f.choice.addedAt) < extraStay {
		return
	}
	s := slices.MaxFunc(f.active, byRank)
	for _, c := range f.cursors {
		s = cmp.Or(c.seconder(), s)
	}
	if identity.Rules(s.status.GetRules()) < identity.FifthRules {
		return
	}
	for _, c := range f.cursors {
		if c.seconder() == nil && c.flowsWell(now) {
			c.removeTrack(s)
			c.tracks = append(c.tracks, &track{Copy: c.verifier.Second(s.id), cursor: c, source: s, id: f.newID()})
		}
	}
}

func (c *cursor) flowsWell(now time.Time) bool {
	troubled := func(t *track) bool { return t.failing(now) || t.needs > 0 || !t.coversUncommitted() }
	return c.flowing && !c.stopped && !c.ending && c.vouching == 0 && !c.behind(now) &&
		now.Sub(c.troubledAt) >= extraStay && !slices.ContainsFunc(c.tracks, troubled)
}

// recall has every source send the lane's bytes for a while, and reports whether one did not.
func (c *cursor) recall() bool {
	s := c.seconder()
	if c.troubledAt = c.fetcher.loop.Now(); s != nil {
		c.removeTrack(s)
		c.addTrack(s)
	}
	return s != nil
}
