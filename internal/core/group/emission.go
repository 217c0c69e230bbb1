package group

import (
	"bytes"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Emit runs the commit that came in a batch of so many events, and reports whether it was accepted. If not, nothing has changed.
// The caller has checked that the request is authentic, and that its author holds the batch's session.
func (gs *Groups) Emit(env Env, request *identity.Request, session wire.SessionID, events int) (_ *wire.GroupResult, accepted bool) {
	gs.configure(env)
	commit := request.Body.GetGroup().GetCommit()
	e, s := commit.OpenEmission(), gs.sessions[wire.WorkerID(commit.GetWorker())]
	if s == nil || e == nil || wire.SessionID(e.Session) != session || e.Group != s.group.Name || e.Topic != s.group.Topic || !accountsFor(commit, e, events) {
		return nil, false
	}
	// A proof has only the emission's word for whether its runs count.
	if g := s.group; (g.topics.Several() || env.eighthRules()) && (!bytes.Equal(e.MoreTopics, g.MoreTopics) || events > 0 && e.ResultRuns() == nil) {
		return nil, false
	}
	result, refusal := gs.commitLanes(env, request, commit, e)
	if accepted = refusal == nil && !slices.ContainsFunc(result.Lanes, failed); accepted {
		result.Lanes = nil
	}
	return result, accepted
}

// accountsFor reports whether each of so many results is said to come of some events, as its proof will repeat.
func accountsFor(commit *wire.Commit, e *wire.Emission, results int) bool {
	if len(e.From) != len(commit.Lanes) || len(e.Results) != len(commit.Lanes) {
		return false
	}
	var sum uint64
	for i, c := range commit.Lanes {
		if sum += uint64(e.Results[i]); e.From[i] >= c.Offset {
			return false
		}
	}
	return sum == uint64(results)
}

func failed(v *wire.LaneVerdict) bool { return v.Code != wire.LaneVerdict_ACCEPTED }

// requireStarts fails each lane that does not start at its committed offset. Other commits may overlap, but results would be doubled.
func (g *group) requireStarts(commit *wire.Commit, starts []uint64, verdicts []*wire.LaneVerdict) {
	for i, v := range verdicts {
		if !failed(v) || v.Code == wire.LaneVerdict_BACKWARD {
			if l, _ := strandNamed(g, commit.Lanes[i].Strand()); l.Committed != starts[i] {
				verdicts[i] = &wire.LaneVerdict{Code: wire.LaneVerdict_WRONG_START, From: l.Committed}
			}
		}
	}
}
