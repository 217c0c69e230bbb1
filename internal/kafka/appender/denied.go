package appender

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

// Clients take a denial for word that their records are not stored, but an earlier try may have had the right.

func doubted(denial error) error {
	return fmt.Errorf("%w. An earlier try of the batch may be stored: %w", denial, kerr.UnknownServerError)
}

func (r *Run) denied() bool {
	_, exact := errors.AsType[*kerr.Error](r.Err)
	return !exact && errors.Is(r.Err, client.ErrDenied)
}

// reviewDenials gives one topic's denied runs their offsets if they are stored, and leaves them denied only if they are not.
func (p *port) reviewDenials(ctx context.Context, runs []*Run) {
	topic, w := p.Cluster().TopicNamed(runs[0].Topic), NewWriter(p.Cluster(), runs[0].ProducerID)
	question := &wire.WriterRequest{Id: uint64(w.id), Topic: topic.GetId()}
	for _, r := range runs {
		question.Lanes = append(question.Lanes, uint32(r.Partition))
	}
	var info *wire.WriterInfo
	var err error
	if p.Cluster().Rules() >= identity.SixthRules && !isEarlier(w.producer) {
		info, err = p.Writer(ctx, question)
	}
	for i, r := range runs {
		if err != nil && retried(err) {
			r.Err = err
			continue
		}
		if i >= len(info.GetEntries()) || r.ProducerID != w.producer {
			r.Err = doubted(r.Err)
			continue
		}
		w.Claim(r, p.client.Overhead(r.Topic) > 0)
		kept := batch.Entry(info.Entries[i]).Runs(nil)
		if k := slices.IndexFunc(kept, r.sameAs); k >= 0 {
			r.Offset, r.Err = kept[k].Offset, nil
		} else if slices.ContainsFunc(kept, r.mayOverlap) || !info.Enrolled && (r.mayBeForgotten() || isRandom(w.producer) && r.isOldAt(p.Core.ProvenTime.Load())) ||
			r.Rebuilds && info.Wrote { // in whatever lane, and under whatever sequence
			r.Err = doubted(r.Err)
		}
	}
}

// mayOverlap reports whether a kept run may have one of this one's records, or have followed one.
func (r *Run) mayOverlap(k batch.KeptRun) bool {
	if k.Epoch != uint16(r.ProducerEpoch) {
		return r.mayRepeat(k)
	}
	return r.Precedes(records.Numbering{ProducerEpoch: r.ProducerEpoch, Sequence: int32(batch.Next(k.First, k.Events))})
}
