package apitest

import (
	"bytes"
	"context"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/tallytest"
)

func TestOneTopicsArchiveHasNoReasonForARejectionInAnother(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		const reason = "the buyer is insolvent"
		m := newMarket(t, 1)
		r := newArchiveRig(t, m.client)
		must(t, m.propose(tallylog.UpdateTopic(cancels, func(c *tallylog.TopicConfig) { c.Archives = []string{"bank-0"} })))
		m.send("a", cancels, orders, cancels, orders)
		m.work(1, func(_ context.Context, b tallylog.Batch) error {
			if b.Topic == orders {
				return tallylog.Reject(b.Events[0].Offset, reason)
			}
			return nil
		})
		m.awaitCommits(tallytest.Group)
		r.catchUp(m.client)
		for offset := range uint64(2) {
			file, err := r.open().Prove(t.Context(), cancels, 0, offset)
			must(t, err)
			p, _, err := dispute.Decode(file)
			if must(t, err); bytes.Contains(bytes.Join(p.Requests, nil), []byte(reason)) {
				t.Errorf("the archive of %s tells why one of %s was rejected", cancels, orders)
			}
		}
	})
}
