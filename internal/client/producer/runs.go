package producer

import (
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ErrTurnedBack is the outcome of a batch that has a run out of order, whose member has no room for its runs, or whose
// commit failed. Nothing of it was appended. Unlike any other refusal, it leaves the session and later batches alone.
var ErrTurnedBack = fmt.Errorf("%w: the batch's runs were turned back", client.ErrRefused)

// AddRuns is Add for events that a writer has numbered, which needs the fifth rules. The trailer has nothing but
// up to batch.MaxRuns runs. It may share a batch with others of the same writer and epoch. Call it on the loop.
func (p *Producer) AddRuns(runs *batch.Trailer, events []lane.Fields) (Ticket, <-chan struct{}, error) {
	p.route.beat.rested = true // the writer's own window has made them wait already
	return p.buffer.add(nil, runs, events)
}

// AddCommit is Add for a worker's results, which go in a batch of their own with its encoded wire.SignedRequest.
func (p *Producer) AddCommit(commit []byte, events []lane.Fields) (Ticket, <-chan struct{}, error) {
	return p.buffer.add(nil, &batch.Trailer{Commit: commit}, events)
}

// Commit returns what the group said of the ticket's commit, if anything. Call it only once Done has closed.
func (t Ticket) Commit() *wire.GroupResult { return t.Batch.result.GetCommit() }

// takes reports whether events with these runs, or with none, may join the batch.
func (b *Batch) takes(runs *batch.Trailer) bool {
	if b.runs == nil || runs == nil {
		return b.runs == runs
	}
	return b.runs.Commit == nil && runs.Commit == nil &&
		b.runs.Writer == runs.Writer && b.runs.Epoch == runs.Epoch && len(b.runs.Runs)+len(runs.Runs) <= batch.MaxRuns
}

// join adds runs to the batch, and returns how many it had before.
func (b *Batch) join(runs *batch.Trailer) (before int) {
	if runs == nil {
		return 0
	}
	if b.runs == nil {
		b.runs = &batch.Trailer{Writer: runs.Writer, Epoch: runs.Epoch, Commit: runs.Commit}
	}
	before, b.runs.Runs = len(b.runs.Runs), append(b.runs.Runs, runs.Runs...)
	return before
}

func (p *Producer) trailerTurnedBack(b *Batch, result *wire.BatchResult) {
	p.landed(b, result)
	p.resolve(b, nil, ErrTurnedBack)
	p.checkDrained()
}

// Entry returns what the writer had in the lane of the ticket's nth run. Call it only once Outcome has returned ErrTurnedBack.
func (t Ticket) Entry(n int) batch.Entry { return t.Batch.result.Entries[t.firstRun+n] }

// Overtaken reports whether the ticket's nth run has an event that a split moved to a lane in which the writer has an entry.
func (t Ticket) Overtaken(n int) bool {
	return slices.Contains(t.Batch.result.GetOvertaken(), uint32(t.firstRun+n))
}

// NoRoom reports whether the batch was turned back only because its member has too many entries.
func (t Ticket) NoRoom() bool { return t.Batch.result.GetNoRoom() }

// Enrolled reports whether the writer has never been forgotten, as far as the cluster can tell.
func (t Ticket) Enrolled() bool { return t.Batch.result.GetEnrolled() }
