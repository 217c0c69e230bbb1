package state

import "github.com/tallyway/tallylog/internal/format/batch"

// Thousands of sessions do not stay in the processor's cache, nor do batches from when they were parsed. These functions read
// from each line of memory that the next step needs. Misses overlap only in loops as short as these, which follow one pointer each.
// Their results only keep the reads, which would be dropped if they were inlined.

// warmTogether sessions fit well within the processor's first cache.
const warmTogether = 32

//go:noinline
func (p *producers) warm(batches []batch.Batch) (sum uint64) {
	for i := range batches {
		b := &batches[i]
		sum += uint64(b.Session) + uint64(b.Hash[0]) + uint64(len(b.Events))
	}
	for i := range batches {
		for j := range batches[i].Events {
			sum += uint64(batches[i].Events[j].Size)
		}
	}
	found := make([]*session, 0, batch.MaxBatches)
	for i := range batches {
		if s := p.sessions[batches[i].Session]; s != nil {
			found = append(found, s)
		}
	}
	for _, s := range found {
		sum += s.touch()
	}
	for _, s := range found {
		sum += uint64(s.holder.Member) + uint64(s.holder.Serial[0]) + uint64(s.holder.NotAfter)
	}
	return sum
}

//go:noinline
func warmUnanswered(list []unanswered) (sum uint64) {
	for i := range list {
		sum += list[i].session.touch() + uint64(list[i].batch.Hash[0]) + list[i].batch.Sequence
	}
	for i := range list {
		s := list[i].session
		if sum += uint64(s.holder.Member) + touch(list[i].batch.Cursor); len(s.results) > 0 {
			sum += uint64(len(s.results[0]) + len(s.results[len(s.results)-1]))
		}
	}
	for i := range list {
		if results := list[i].session.results; len(results) > 0 {
			sum += touch(results[0])
		}
	}
	return sum
}

//go:noinline
func warmSaved(sessions []session) (sum uint64) {
	for i := range sessions {
		s := &sessions[i]
		sum += touch(s.saved) + touch(s.cursor)
		for _, result := range s.results {
			sum += touch(result)
		}
	}
	return sum
}

func (s *session) touch() uint64 {
	return uint64(s.id) + uint64(s.active) + uint64(s.forgotten[0]) + s.unanswered + uint64(s.newest[len(s.newest)-1])
}

func touch(b []byte) uint64 {
	if len(b) == 0 {
		return 0
	}
	return uint64(b[0] + b[len(b)/2] + b[len(b)-1])
}
