package audit

import (
	"context"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const provedRejections = 3

// proveRejections proves some rejected events. As anyone could, it then cuts out of each proof all that tells of the rejection.
func (r *run) proveRejections(ctx context.Context) error {
	rejections, err := obtain(ctx, "the rejections", func(ctx context.Context) ([]tallylog.RejectedEvent, error) {
		return collect(r.client.Rejected(ctx, tallylog.HistoryFilter{Group: devnet.Group}))
	})
	for _, rejected := range rejections[max(0, len(rejections)-provedRejections):] {
		file, err := obtain(ctx, "the proof of a rejected event", func(ctx context.Context) ([]byte, error) {
			return r.client.Prove(ctx, devnet.Topic, rejected.Lane, rejected.Offset)
		})
		if err != nil {
			return err
		}
		r.noteProof(file, rejected.Lane, rejected.Offset, rejected.Offset+1)
		proof, _, err := dispute.Decode(file)
		if err != nil {
			return err
		}
		proof.Requests = nil
		proof.Records = slices.DeleteFunc(proof.Records, func(page *wire.Attested) bool { return page.Query.GetRecords().GetKind() == wire.GroupRecord_REJECTION })
		cut := Entry{Kind: Stripped, Fence: tallylog.Fence{Lane: rejected.Lane, Offset: rejected.Offset}}
		if finding, err := tallylog.Verify(clusterDir(r.Dir).Cluster(), dispute.EncodeEvent(proof)); err == nil {
			cut.Rejections = finding.Event.Rejections
			for _, c := range finding.Event.Commits {
				cut.Ledger = append(cut.Ledger, c.LedgerEntry)
			}
		}
		r.note(cut)
	}
	return err
}

// rejectionsStayProved: no proof of a rejected event can be cut down to show its commit alone.
func (j *judge) rejectionsStayProved() {
	for _, e := range j.of[Stripped] {
		j.require(len(e.Rejections) > 0 || len(e.Ledger) == 0, "the rejected event at %+v verifies as plainly committed", e.Fence)
	}
}
