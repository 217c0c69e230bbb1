package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
)

// commitSearch is how many steps after an event's are searched for commits at once. Later ones are searched only for present groups'.
const commitSearch = 16 << stepBits

var errEarly = errors.New("the event is from before version 5 of the rules, so an archive can read and verify it, but only brokers can make a proof of it")

// Prove returns the proof of an event, with the commits of it that the archive has. Unless the signer is trusted, it looks for those in every later step.
func (t *Topic) Prove(ctx context.Context, number uint32, offset uint64, trusted bool) (*wire.EventProof, error) {
	n, err := t.search(ctx, func(e edge) bool { return e.offset(number) > offset })
	if err != nil {
		return nil, err
	} else if n == t.End {
		return nil, fmt.Errorf("offset %d of lane %d %w in the archive, which reaches to %s", offset, number, client.ErrNotFound, moment(t.Time))
	}
	s, err := t.Step(ctx, n)
	if err != nil {
		return nil, err
	} else if start := s.Extent(number).Start.End; offset < start {
		return nil, fmt.Errorf("offset %d is %w: lane %d starts in the archive at %d", offset, client.ErrTrimmed, number, start)
	} else if !extract.HasTrees(s.Seal) {
		return nil, errEarly
	}
	facts, batch, err := s.sealedFacts(ctx, number, offset)
	if err != nil {
		return nil, err
	}
	dictionary, _ := lane.Event(facts.Event).Packing()
	sealed := &wire.Sealed{Head: t.head.Attested.Attested, Last: t.head.Last, Dictionary: t.aid(aidID{dictionary: dictionary}), Batch: batch}
	asked := &wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: t.Config.Id, Lane: number, Offset: offset}}}
	p := &wire.EventProof{Opening: t.head.Attested.Opening, Event: &wire.Attested{Query: asked, Answer: &wire.QueryAnswer{Event: facts}}, Sealed: sealed}
	commits, err := t.commits(ctx, n, number, offset, trusted)
	for _, c := range commits {
		sealed.Commits = append(sealed.Commits, c.SealedLeaves)
		if _, replaced := dispute.OpenRequest(t.Cluster, c.request); replaced == nil {
			p.Requests = append(p.Requests, c.request)
		}
	}
	for _, leaves := range append(slices.Clip(sealed.Commits), batch) {
		leaves.SealPath = t.tree(ctx, &err).AuditPath(leaves.Seal.Number-1, t.head.Last.Number)
	}
	return p, err
}

// Readers returns the brokers' word of whom an encrypted event is for, unless programs may be in use that refuse a proof with that.
func (t *Topic) Readers(e lane.Event) *wire.Attested {
	if t.Cluster.Rules() < identity.SixthRules {
		return nil
	}
	return t.aid(aidID{version: uint64(private.Version(e))})
}

// commits finds those of an event, from its own step on. Only the signer answers for the indexes, and for the head's list of groups.
func (t *Topic) commits(ctx context.Context, first uint64, number uint32, offset uint64, trusted bool) (commits []commit, err error) {
	var terms []entry
	if trusted {
		terms = []entry{commitTerm(number, offset)}
	}
	covers := func(part uint32) bool {
		return uint64(part/commitBlock) <= offset%commitBlock && offset%commitBlock <= uint64(part%commitBlock)
	}
	for awaited := slices.Clone(t.head.Groups); ; first += commitSearch {
		hits := t.hits(ctx, first, min(first+commitSearch, t.End), func(*wire.ArchiveScheme) []entry { return terms })
		err = all(flat(inOrder(ctx, hits, eighth, func(ctx context.Context, h hit) ([]commit, error) {
			if h.lanes != nil && !slices.ContainsFunc(h.lanes, covers) {
				return nil, nil
			}
			s, err := t.Step(ctx, h.step)
			if err != nil {
				return nil, err
			}
			return s.commits(ctx, number, offset)
		})), func(c commit) {
			commits, awaited = append(commits, c), slices.DeleteFunc(awaited, func(group string) bool { return group == c.group })
		})
		if err != nil || trusted && len(awaited) == 0 || first+commitSearch >= t.End {
			return commits, err
		}
	}
}

type commit struct {
	group   string
	request []byte // the worker's, unless a vote made the commit
	*wire.SealedLeaves
}

func (s *Step) commits(ctx context.Context, number uint32, offset uint64) (found []commit, _ error) {
	records, err := s.Records(ctx)
	var leaves []proof.Hash
	var open *wire.SealedLeaves
	requests := map[string]int{}
	_ = records.Each(func(r *wire.GroupRecord, encoded []byte) { // Records has parsed them
		if open != nil {
			if open.Leaves = append(open.Leaves, encoded); dispute.Settles(r, offset) {
				open = nil
			}
		}
		if i, ok := requests[string(r.Request)]; ok && r.Kind == wire.GroupRecord_REQUEST {
			found[i].request = r.Signed
		} else if r.Kind == wire.GroupRecord_COMMIT && r.Lane == number && r.From <= offset && offset < r.To {
			open = &wire.SealedLeaves{Seal: s.Seal, First: uint64(len(leaves)), Leaves: [][]byte{encoded}}
			found, requests[string(r.Request)] = append(found, commit{r.Group, nil, open}), len(found)
		}
		leaves = append(leaves, proof.Sum(proof.KindSealRecord, encoded))
	})
	for _, c := range found {
		for i := range uint64(len(c.Leaves)) {
			c.Paths = append(c.Paths, proof.Peaks{}.Then(0, leaves).AuditPath(c.First+i, s.Seal.RecordCount))
		}
	}
	return found, err
}
