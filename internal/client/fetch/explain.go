package fetch

import (
	"fmt"
	"github.com/tallyway/tallylog/internal/format/wire"
	"strings"
)

// Standing is how far a lane's events have come.
type Standing struct {
	// Verified is the end of those that are ready or were taken.
	Verified uint64
	// Claimed says that some source has sent more, which too few others have.
	Claimed bool
	// Unvouched says that a commit of the lane waits for vouchers.
	Unvouched bool

	cursor *cursor
}

// Standing is zero for a lane that is not open.
func (f *Fetcher) Standing(strand wire.Strand) (s Standing) {
	if c := f.cursor(strand); c != nil {
		s = Standing{Verified: c.end(), Unvouched: c.vouching > 0, cursor: c}
		for _, t := range c.tracks {
			s.Claimed = s.Claimed || t.Pending() != nil
		}
	}
	return s
}

// Explain says, for a log, what each broker has sent of the lane, or why it was not asked.
func (s Standing) Explain() string {
	c := s.cursor
	if c == nil {
		return ""
	}
	return strings.Join(each(c.fetcher.sources, func(s *source) string { return fmt.Sprintf("%d: %s", s.id, s.explain(c.trackOf(s))) }), "; ")
}

func (s *source) explain(t *track) string {
	switch {
	case t == nil && s.fetcher.cfg.Client.Caught(s.id):
		return "caught lying"
	case t == nil && !s.serving():
		return "out of reach"
	case t == nil:
		return fmt.Sprintf("not asked, at height %d", s.height)
	}
	text := fmt.Sprintf("sent %d to %d, at height %d", t.From(), t.Known(), s.height)
	if t.denies() {
		text += ", says that it lacks the next"
	}
	if t.needs > 0 {
		text += ", needs credit"
	}
	if len(s.asked) > 0 {
		text += fmt.Sprintf(", has owed a voucher for %d ms", s.fetcher.loop.Now().Sub(s.asked[0].at).Milliseconds())
	}
	return text
}
