package fetch

import (
	"sync"

	"github.com/tallyway/tallylog/internal/client/fetch/verify"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// frame is a source's message, which is well formed. Its parts lie in memory that is only lent.
type frame struct {
	wire.FeedDown
	parts []verify.Part
}

var frames = sync.Pool{New: func() any { return new(frame) }}

// open runs off the loop.
func (s *source) open(raw transport.Frame) (step func(), err error) {
	f, fr := s.fetcher, frames.Get().(*frame)
	if err = delivery.Decode(raw.Head, &fr.FeedDown); err == nil {
		fr.parts, err = verify.OpenParts(fr.parts[:0], f.cluster(), f.cfg.Topic, s.id, &fr.FeedDown, raw.Body)
	}
	return func() {
		defer frames.Put(fr)
		if !f.closed {
			s.receive(fr)
		}
	}, err
}
