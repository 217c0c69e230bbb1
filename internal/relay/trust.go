package relay

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// Every broker checks every batch, so a relay checks one only to keep its bundle from being refused. It takes its own
// member's producers on trust once so many batches of their connection were sound, until one proves not to be.
// See journal/decisions/costs-on-the-way-in.md.
const probation = 16

var errBadBatch = errors.New("a batch is not signed by its sender")

// checker opens the batches of one connection, off the loop.
type checker struct {
	signing *identity.Cluster
	key     identity.PublicKey
	own     bool
	wary    *atomic.Bool // the relay's
	sound   int
}

func (c *checker) open(now *identity.Cluster, f transport.Frame) (b *batch.Batch, unchecked bool, err error) {
	hash, hashed := proof.ToHash(f.Head[len(f.Head)%proof.Size:])
	if hashed && c.own && c.sound >= probation && !c.wary.Load() {
		b = batch.Skim(f.Body, hash)
	}
	if unchecked = b != nil; !unchecked {
		if b, err = batch.Parse(f.Body); err != nil {
			return nil, false, err
		}
	}
	switch {
	case !b.KnownUnder(now):
		return nil, false, batch.ErrMalformed
	case b.Key != c.key, !unchecked && !b.Verify(c.signing), hashed && hash != b.Hash:
		return nil, false, errBadBatch
	}
	c.sound = min(c.sound+1, probation)
	return b, unchecked, nil
}

// audit checks what the stream has carried on trust. It follows the end of any broker's connection, since that is how a bundle is refused.
func (r *Relay) audit() {
	s := r.stream
	if s == nil {
		return
	}
	var unchecked []sent
	for _, b := range s.outstanding {
		for i := range b.batches {
			if one := &b.batches[i]; one.unchecked {
				one.unchecked, unchecked = false, append(unchecked, *one)
			}
		}
	}
	if len(unchecked) == 0 {
		return
	}
	signing, bad := s.packer.Cluster, -1
	r.loop.Go(func() {
		bad = slices.IndexFunc(unchecked, func(one sent) bool {
			b, err := batch.Parse(one.batch.Bytes)
			return err != nil || b.Hash != one.batch.Hash || !b.Verify(signing)
		})
	}, func() {
		if bad < 0 || r.stream != s {
			return
		}
		r.wary.Store(true)
		r.Log.Error("one of this member's producers sent a bad batch, so the relay now checks all: its machine may be faulty, or its key stolen",
			"producer", unchecked[bad].from.conn.Peer().Name)
		r.letGo("brokers refuse a bundle that has a bad batch")
	})
}
