package pass

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// advanceBundles is how many numbers a voter admits after one that it keeps.
	advanceBundles = 16
	// maxAhead bounds what a store writes of one member's beyond the voter's answers. What is then
	// not kept counts against it, and is forgiven at unkeptRate bytes a second.
	maxAhead, unkeptRate = 4 << 20, 1 << 20
)

// advance is what a voter admits on a connection by keeping a bundle from it: the next few of the
// same stream and key. The store writes those at once, one for each number. A skip takes the advance back,
// and a voter that holds the connection renews it no more, so its windows and shares still bind.
type advance struct {
	stream   wire.StreamID
	key      identity.PublicKey
	from, to uint64
}

func advanceAfter(kept *batch.Bundle) advance {
	return advance{kept.Stream, kept.Key, kept.Number + 1, kept.Number + 1 + advanceBundles}
}

func (a advance) admits(b *batch.Bundle) bool {
	return b.Stream == a.stream && b.Key == a.key && a.from <= b.Number && b.Number < a.to
}

func (m *member) mayWriteAhead(now time.Time) bool {
	return float64(m.unanswered) <= m.unkept.TokensAt(now)
}

// chargeUnkept leaves a debt of at most maxAhead, which is all that can have been written.
func (m *member) chargeUnkept(now time.Time, bytes int) {
	m.unkept.ReserveN(now, min(bytes, maxAhead+int(min(m.unkept.TokensAt(now), 0))))
}
