package backup

import (
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// maxOvertaken is how many later checkpoints a tail's blocks may prove. Beyond that, one of those is the shorter way.
const maxOvertaken = 3

// tail is the blocks after a checkpoint. It must reach the run's target, and a block in which f+1 brokers report
// that checkpoint, by which the backup proves itself to an export or a recovery.
type tail struct {
	datadir.Manifest
	base     control.Checkpoint
	ordering *control.State
	course   control.Course
	proved   bool
	later    []uint64 // the checkpoints that it proves
}

// tailAfter has no block yet. It takes a checkpoint and its state.
func tailAfter(genesis *identity.Cluster, chain *identity.Chain, base control.Checkpoint, encoded []byte) (_ *tail, err error) {
	t := &tail{base: base, ordering: control.New(genesis), course: control.CourseOf(chain, chain.Cluster().Era())}
	if t.Checkpoint, t.proved = base.Height, base.Height == 0; !t.proved {
		if t.ordering, err = state.ControlOf(genesis, encoded); err != nil {
			return nil, fmt.Errorf("the checkpoint of height %d: %w", base.Height, err)
		}
	}
	return t, nil
}

// newTail starts from a newer checkpoint, or else from the folder's, and the blocks that the folder has after that. It blocks.
func (r *run) newTail(newer *datadir.Snapshot) (_ *tail, err error) {
	var base control.Checkpoint
	var encoded []byte
	if newer != nil {
		base, encoded = newer.Checkpoint, newer.State
	} else if base, encoded, err = r.folder.LatestCheckpoint(); err != nil {
		return nil, err
	}
	t, err := tailAfter(r.Genesis, r.Client.Trust.Chain(), base, encoded)
	if err != nil {
		return nil, err
	}
	// After a recovery the folder's blocks may be given up. The cluster's next ones show that, by their terms.
	if m := r.folder.Manifest; m != nil && m.Checkpoint == t.Checkpoint {
		for _, w := range m.Decisions {
			if !t.take([]*wire.Agreement{w}) {
				break
			}
		}
	}
	return t, nil
}

// take adds the next block, if the votes of any of its copies hold. It blocks.
func (t *tail) take(copies []*wire.Agreement) bool {
	for _, w := range copies {
		block, record, err := repair.OpenDecision(t.ordering, t.course, w)
		if err != nil {
			continue
		}
		height, hash := block.ProvenCheckpoint(t.ordering.Cluster().Witnesses())
		if height > t.Checkpoint && !slices.Contains(t.later, height) {
			t.later = append(t.later, height)
		}
		t.proved = t.proved || t.base == control.Checkpoint{Height: height, Hash: hash}
		decided := t.ordering.Apply(block)
		t.Term, t.Time = block.Term, decided.Time
		t.Decisions, t.Bundles = append(t.Decisions, record), append(t.Bundles, decided.Bundles...)
		return true
	}
	return false
}

// follow calls done once the tail is long enough, or starts another round.
func (r *run) follow(t *tail, done func()) {
	enough := func() bool { return t.proved && t.Height() >= r.target }
	switch {
	case enough():
		done()
		return
	case len(t.later) > maxOvertaken || len(t.later) > 0 && !t.proved:
		r.again("a checkpoint with the blocks that prove it", nil)
		return
	}
	from := t.Height() + 1
	r.follower.Decisions(from, func(blocks [][]*wire.Agreement) {
		r.work(func() error {
			for _, copies := range blocks {
				if err := r.Client.Trust.NewestRules.Cover(t.ordering.Cluster().Rules()); err != nil || enough() || !t.take(copies) {
					return err
				}
			}
			return nil
		}, func() {
			if t.Height() >= from {
				r.follow(t, done)
			} else {
				r.again(fmt.Sprintf("block %d", from), nil)
			}
		})
	})
}
