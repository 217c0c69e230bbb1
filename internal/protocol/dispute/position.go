package dispute

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// errMixedEra is for a first era that earlier releases recovered, and which so has several blocks at a height.
var errMixedEra = errors.New("an earlier release made a recovery, and the proof does not show that it is from after the last: " +
	"prove the event again, under version 4 of the rules or later")

// HeightOf returns that of the latest block which an answer speaks of. A broker must have executed it before it signs.
func HeightOf(q *wire.Query, answer *wire.QueryAnswer) uint64 {
	height := answer.GetEvent().GetHeight()
	if q.GetRecords().GetKind() == wire.GroupRecord_REJECTION || q.GetSealOf() != 0 { // even an empty list says something of its block
		height = q.GetHeight()
	}
	for _, r := range answer.GetRecords() {
		height = max(height, r.GetHeight())
	}
	return height
}

// Pages returns all the parts of a proof that brokers sign.
func Pages(p *wire.EventProof) []*wire.Attested {
	aids := slices.DeleteFunc([]*wire.Attested{p.GetSealed().GetDictionary(), p.GetReaders()}, func(a *wire.Attested) bool { return a == nil })
	if s := p.GetSealed(); s != nil {
		return slices.Concat([]*wire.Attested{s.Head}, aids)
	}
	return slices.Concat([]*wire.Attested{p.GetEvent()}, p.GetRecords(), aids)
}

// OpeningOf returns that of the era in which one of a proof's pages is signed.
func OpeningOf(p *wire.EventProof, page *wire.Attested) []byte {
	if page == p.GetReaders() && len(p.GetReadersOpening()) > 0 {
		return p.ReadersOpening
	}
	return p.GetOpening()
}

// Stands judges the blocks of a proof by the latest era that its reader knows, and by any recoveries that the
// reader knows of within the first. Nobody can compare a doubted block without the brokers, so that counts as lost.
func Stands(p *wire.EventProof, known *identity.Cluster, doubts control.Recoveries) error {
	made, err := known.Opened(p.GetOpening())
	if err != nil || made.Era().Serial > known.Era().Serial {
		return err
	}
	at := identity.Position{Era: made.Era(), Term: p.GetEvent().GetAnswer().GetRecovery()}
	for _, page := range Pages(p) {
		if bytes.Equal(OpeningOf(p, page), p.GetOpening()) && page.GetAnswer().GetRecovery() != at.Term || at.Era.Parent == nil && at.Term < doubts.Term() {
			return errMixedEra
		}
		at.Height = max(at.Height, HeightOf(page.GetQuery(), page.GetAnswer()))
	}
	switch known.Era().Judge(at) {
	case identity.Doubted:
		return fmt.Errorf("it is of block %d, which a recovery may have replaced with another of that height: prove the event again", at.Height)
	case identity.Lost:
		return fmt.Errorf("it is of block %d, in a history that a recovery gave up", at.Height)
	default:
		return nil
	}
}
