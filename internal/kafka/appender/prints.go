package appender

import (
	"hash/maphash"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

// maxPrints bounds the records whose hashes are kept, to 32 MiB, and maxPrintedRuns their runs.
const maxPrints, maxPrintedRuns = 4 << 20, 1 << 16

// prints has a hash of each record of the last runs that the gateway sent, and could not read back. It is safe for concurrent use.
type prints struct {
	seed maphash.Seed

	mu    sync.Mutex
	runs  *simplelru.LRU[printedRun, []uint64]
	count int
}

// printedRun needs no writer, since each has its own key for notes.
type printedRun struct {
	lane.ID
	batch.KeptRun // with no offset
}

func newPrints() *prints {
	p := &prints{seed: maphash.MakeSeed()}
	p.runs, _ = simplelru.NewLRU(maxPrintedRuns, func(_ printedRun, all []uint64) { p.count -= len(all) }) // it fails only for no size
	return p
}

// of hashes all that a client said of a record.
func (p *prints) of(e *lane.Fields) uint64 {
	return maphash.Bytes(p.seed, e.AppendContents(le.AppendUint64(nil, uint64(records.Millis(e)))))
}

// ofRetry hashes what one of a run's records will have again in its retry.
func (p *prints) ofRetry(r *Run, e *lane.Fields) uint64 {
	if r.Rebuilds {
		return maphash.Bytes(p.seed, e.AppendContents(nil))
	}
	return p.of(e)
}

// add takes a claimed run.
func (p *prints) add(r *Run) {
	if r.note == (batch.Note{}) {
		return
	}
	all := make([]uint64, len(r.Events))
	for i := range all {
		all[i] = p.of(&r.Events[i])
	}
	id := printedRun{r.Events[0].Lane, batch.KeptRun{Epoch: uint16(r.ProducerEpoch), First: uint32(r.Sequence), Events: uint32(len(all)), Note: r.note}}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.runs.Remove(id)
	p.runs.Add(id, all)
	for p.count += len(all); p.count > maxPrints; {
		p.runs.RemoveOldest()
	}
}

// get returns nil for a run that it does not have.
func (p *prints) get(id lane.ID, k batch.KeptRun) []uint64 {
	k.Offset = 0
	p.mu.Lock()
	defer p.mu.Unlock()
	all, _ := p.runs.Get(printedRun{id, k})
	return all
}
