package state

import (
	"bytes"
	"slices"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// SessionWindow bounds the results that a session keeps for repeats. A producer with
	// more batches unacknowledged may never learn what became of the oldest.
	SessionWindow = 1024
	// MemberWindowBytes bounds all of one member's windows together.
	MemberWindowBytes = 8 << 20
	// A participant has a part of that, and leastWindowBytes at least. From the sixth rules, it has
	// leastSessionBytes for each producer that it is allowed too.
	leastWindowBytes, leastSessionBytes = 64 << 10, 8 << 10
	// resultOverhead is what keeping a result costs beyond its bytes.
	resultOverhead = 48
	// spareResults is room that spares a busy session a new list for each batch.
	spareResults = 8
)

// unanswered is a batch that was appended, and has no result yet.
type unanswered struct {
	session   *session
	batch     *batch.Batch
	offsets   []uint64
	committed *wire.GroupResult
	resultPlace
}

// resultPlace is where a batch's result goes, and its leaf.
type resultPlace struct {
	result *[]byte
	leaf   *proof.Hash
}

// answer gives a member's appended batches their results. That is half of a batch's work, and touches nothing of
// another member's, so it waits until all can be done side by side. Whatever else uses the member's results must call it first.
func (p *producers) answer(env group.Env, use *memberUse) {
	for i, u := range use.unanswered {
		if i%warmTogether == 0 {
			warmUnanswered(use.unanswered[i:min(i+warmTogether, len(use.unanswered))])
		}
		s, b := u.session, u.batch
		if *u.result = wire.EncodeAppended(b.Hash[:], u.offsets, s.previous(b)); u.committed != nil {
			*u.result = append(*u.result, wire.Encode(&wire.BatchResult{Commit: u.committed})...)
		}
		if s.next, s.unanswered, s.active = s.next+1, s.unanswered-1, env.Elapsed; s.name != "" {
			s.cursor = bytes.Clone(b.Cursor) // or it would keep the whole bundle alive
		}
		p.remember(env, s, b, *u.result)
		s.newest = proof.Sum(proof.KindBatchResult, *u.result)
		*u.leaf = s.newest
	}
	use.unanswered = slices.Delete(use.unanswered, 0, len(use.unanswered))
}

// previous returns the hash of the result before a batch's, unless its producer has that.
func (s *session) previous(b *batch.Batch) []byte {
	if b.Acked >= b.Sequence || len(s.results) == 0 {
		return nil
	}
	if s.newest == (proof.Hash{}) {
		s.newest = proof.Sum(proof.KindBatchResult, s.results[len(s.results)-1])
	}
	return s.newest[:]
}

// remember keeps the result of a session's last batch, and drops those that its producer has.
func (p *producers) remember(env group.Env, s *session, b *batch.Batch, result []byte) {
	s.results, s.newest = append(s.results, result), proof.Hash{}
	p.members.Of(s.holder.Member).windowBytes += len(result) + resultOverhead
	known := min(max(b.Acked, s.oldest()), s.next-1) - s.oldest()
	p.forget(s, max(int(known), len(s.results)-SessionWindow))
	if env.Cluster.Rules() == identity.FirstRules {
		p.fitOwnWindow(s, len(b.Events))
	}
	p.fitWindows(env, s.holder.Member)
}

// acknowledge drops the results below a sequence, for a producer that has no further batch to say so.
func (p *producers) acknowledge(s *session, had uint64) {
	p.forget(s, int(min(max(had, s.oldest()), s.next)-s.oldest()))
}

// toldOtherwise reports whether a producer's results for the sequences below acked are not the session's. A recovery
// can replace a block with one that has the same batch, at other offsets or turned back.
func (s *session) toldOtherwise(acked uint64, told []byte) bool {
	if s.begun == 0 || len(told) == 0 || acked < s.oldest() {
		return false
	}
	chain := s.forgotten
	for _, result := range s.results[:acked-s.oldest()] {
		chain = batch.AfterResult(chain, result)
	}
	return !bytes.Equal(chain[:], told)
}

func windowBytes(c *identity.Cluster, member wire.MemberID) int {
	bytes := max(MemberWindowBytes/c.Dilution(member), leastWindowBytes)
	if c.Rules() < identity.SixthRules {
		return bytes
	}
	return max(bytes, int(c.Allowance(member).GetProducers())*leastSessionBytes)
}

// SureResultBytes is how much of its last results an open session keeps, whatever its member's others do.
// Before the sixth rules, that holds only while they keep within as much.
func SureResultBytes(c *identity.Cluster, member wire.MemberID) int {
	return windowBytes(c, member) * 3 / 4 / max(c.MaxProducers(member), 1)
}

// ResultBytes bounds what the results of so many batches and events count for, while no lane has had 2^42 events.
func ResultBytes(batches, events int) int {
	const hashesAndFraming, offsetBytes = 80, 6
	return batches*(resultOverhead+hashesAndFraming) + events*offsetBytes
}

// fitWindows keeps a member within MemberWindowBytes, at the cost of the sessions that have
// been quiet longest. Those that are away lose all before any other loses one, and of the others,
// each one's last result goes last. From the sixth rules on, each keeps an even share, which only its own results can overfill.
// It frees a quarter at once, so that the search is rare.
func (p *producers) fitWindows(env group.Env, member wire.MemberID) {
	use, limit := p.members.Of(member), windowBytes(env.Cluster, member)
	if use.windowBytes <= limit || env.Cluster.Rules() == identity.FirstRules {
		return
	}
	for _, s := range use.away {
		p.forget(s, p.surplus(s, limit*3/4))
	}
	if use.windowBytes <= limit {
		return
	}
	var own []*session
	for _, s := range p.inOrder {
		if s.holder.Member == member && len(s.results) > 0 {
			own = append(own, s)
		}
	}
	slices.SortFunc(own, byEnd)
	var even, ofOpen int
	if env.Cluster.Rules() >= identity.SixthRules {
		even = limit * 3 / 4 / max(len(own), 1)
		ofOpen = max(even, SureResultBytes(env.Cluster, member))
	}
	for _, spared := range []struct{ results, ofEnded int }{{1, even}, {0, even}, {0, 0}} {
		for _, s := range own {
			share := ofOpen
			if s.ended != nil {
				share = spared.ofEnded
			}
			p.forget(s, min(p.surplus(s, limit*3/4), len(s.results)-max(spared.results, s.newestWithin(share))))
		}
	}
}

// newestWithin counts the session's last results that fit in so many bytes.
func (s *session) newestWithin(room int) (count int) {
	for _, result := range slices.Backward(s.results) {
		if room -= len(result) + resultOverhead; room < 0 {
			break
		}
		count++
	}
	return count
}

// surplus counts the oldest results that a session must forget for its member to keep at most limit bytes.
func (p *producers) surplus(s *session, limit int) (count int) {
	for over := p.members.Of(s.holder.Member).windowBytes - limit; over > 0 && count < len(s.results); count++ {
		over -= len(s.results[count]) + resultOverhead
	}
	return count
}

// forget drops a session's oldest results.
func (p *producers) forget(s *session, count int) {
	if count <= 0 {
		return
	}
	for _, result := range s.results[:count] {
		p.members.Of(s.holder.Member).windowBytes -= len(result) + resultOverhead
		if s.begun > 0 {
			s.forgotten = batch.AfterResult(s.forgotten, result)
		}
	}
	// A list that was once long must not keep its memory.
	if s.results = slices.Delete(s.results, 0, count); cap(s.results) > 2*len(s.results)+spareResults {
		s.results = append([][]byte(nil), s.results...)
	}
}

// recorded returns a refusal as roots and snapshots hold it: by its code alone, so that a
// release can reword it without new rules. The first rules held its words too.
func recorded(rules identity.Rules, refusal *wire.Refusal) *wire.Refusal {
	if refusal == nil || rules == identity.FirstRules {
		return refusal
	}
	return &wire.Refusal{Code: refusal.Code}
}
