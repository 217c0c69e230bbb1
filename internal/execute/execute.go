// Package execute is the part of a broker that runs decided blocks. It signs each
// block's root, keeps history and checkpoints, and stops the broker if its roots
// differ from the others'. Methods are safe from any loop.
package execute

import (
	"log/slog"

	"github.com/tallyway/tallylog/internal/batch"
	"github.com/tallyway/tallylog/internal/control"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/loop"
	"github.com/tallyway/tallylog/internal/state"
	"github.com/tallyway/tallylog/internal/store"
)

// Config wires an Executor. Its callbacks run on Loop.
type Config struct {
	Loop   loop.Loop
	Trust  *identity.Trust
	Notary *identity.Notary
	Store  *store.Store
	// Machine is as of the checkpoint that the broker starts from.
	Machine *state.Machine
	Log     *slog.Logger
	Fatal   func(error)
	// Executed gets each block's outcome, after History has it.
	Executed func(*state.Executed)
	// Flush calls back, on any loop, once all bundles executed so far are written.
	Flush func(done func())
	// Checkpointed gets the height of each checkpoint that is on disk.
	Checkpointed func(height uint64)
	// Stable gets a height that no broker needs earlier blocks to start from.
	Stable func(height uint64)
}

// Executor runs blocks in order.
type Executor struct {
	cfg         Config
	roots       *roots
	checkpoints *checkpoints
}

// New returns an executor that waits for the block after Machine's.
func New(cfg Config) *Executor {
	e := &Executor{cfg: cfg}
	e.roots = newRoots(cfg.Trust.Cluster(), cfg.Notary.Broker)
	e.checkpoints = newCheckpoints(&e.cfg)
	e.checkpoints.tend()
	return e
}

// Execute runs the next block.
func (e *Executor) Execute(block *control.Block, bundles []*batch.Bundle) {
	e.cfg.Loop.Post(func() {
		outcome := e.cfg.Machine.Execute(block, bundles)
		if err := e.roots.own(outcome.Root); err != nil {
			e.cfg.Fatal(err)
			return
		}
		e.cfg.Store.History.Add(outcome)
		e.cfg.Executed(&state.Executed{Outcome: outcome, Signed: e.cfg.Notary.Sign(identity.DomainRoot, outcome.Root)})
		if outcome.Checkpoint {
			e.checkpoints.take(outcome)
		}
	})
}

// Reported takes a peer's report, which says what it has executed and checkpointed.
func (e *Executor) Reported(r *control.Report) {
	e.cfg.Loop.Post(func() {
		if err := e.roots.peer(r.Broker(), r.Body.GetExecuted(), r.Body.GetRoot()); err != nil {
			e.cfg.Fatal(err)
			return
		}
		e.checkpoints.reached(r.Broker(), r.Body.GetCheckpoint())
	})
}
