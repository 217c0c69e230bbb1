package order

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/agree"
	"github.com/tallyway/tallylog/internal/control"
	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/store"
	"github.com/tallyway/tallylog/internal/wire"
)

// Each report costs its receiver a packet and a signature check. Only the leader needs
// the latest; the others watch the leader with theirs, and look for bundles to pull.
const (
	reportGap   = 2 * time.Millisecond
	followerGap = 15 * time.Millisecond
)

// reporter holds what goes in this broker's next report.
type reporter struct {
	holdings   []*wire.Holding
	executed   uint64
	checkpoint store.Checkpoint
	root       []byte

	latest  *control.Report // nil until the log is replayed
	sent    time.Duration
	planned bool
	shared  time.Duration // when a report last went to all
	sharing bool          // a timer will send the latest to all
}

// Hold reports, as soon as it may, all the unordered bundles that are synced here.
// The holdings must not change afterward.
func (o *Order) Hold(holdings []*wire.Holding) {
	o.cfg.Loop.Post(func() {
		r := &o.reporter
		r.holdings = holdings
		if r.planned {
			return
		}
		r.planned = true
		send := func() {
			r.planned = false
			o.report()
			o.settle()
		}
		if wait := r.sent + reportGap - o.clock.now(); wait > 0 {
			o.cfg.Loop.After(wait, send)
		} else {
			send()
		}
	})
}

// Progress sets what later reports say of execution and checkpoints.
func (o *Order) Progress(executed uint64, root proof.Hash, checkpoint store.Checkpoint) {
	o.cfg.Loop.Post(func() {
		o.reporter.executed, o.reporter.root, o.reporter.checkpoint = executed, root[:], checkpoint
	})
}

func (o *Order) report() {
	r := &o.reporter
	r.sent = o.clock.now()
	r.latest = control.SignReport(o.state.Cluster(), o.cfg.Notary, &wire.Report{
		Clock: o.cfg.Loop.Wall().UnixNano(), Holdings: r.holdings, Executed: r.executed, Root: r.root,
		Confirmation: o.state.Confirmation(o.cfg.Notary),
		Checkpoint:   r.checkpoint.Height, CheckpointHash: slices.Clone(r.checkpoint.Hash[:]),
	})
	o.cache.AddReport(r.latest)
	o.pool.AddReport(r.latest)
	wait := r.shared + followerGap - r.sent
	if wait <= 0 && !r.sharing {
		o.shareReport()
		return
	}
	if leader := o.core.Leader(); leader != o.self {
		o.send(leader, reportFrame(r.latest))
	}
	if !r.sharing {
		r.sharing = true
		o.cfg.Loop.After(wait, o.shareReport)
	}
}

func (o *Order) shareReport() {
	r := &o.reporter
	r.shared, r.sharing = o.clock.now(), false
	o.send(agree.Everyone, reportFrame(r.latest))
}

func reportFrame(r *control.Report) *wire.OrderFrame {
	return &wire.OrderFrame{Content: &wire.OrderFrame_Report{Report: r.Signed}}
}

func (o *Order) takeReport(r *control.Report) {
	o.pool.AddReport(r)
	o.peers[r.Broker()].checkpoint = r.Body.GetCheckpoint()
	o.cfg.Reported(r)
}
