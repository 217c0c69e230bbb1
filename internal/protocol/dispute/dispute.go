// Package dispute reads and writes the files that settle an argument between
// members: the proof of one event, and evidence of a lie. Checking one takes only the
// cluster file.
package dispute

import (
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/pemtext"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// A file is PEM, so that it survives mail and editors. The type carries the version.
const (
	eventType    = "TALLYLOG EVENT PROOF V1"
	evidenceType = "TALLYLOG EVIDENCE V1"
)

// EncodeEvent returns the file for the proof of an event.
func EncodeEvent(p *wire.EventProof) []byte {
	facts := p.GetEvent().GetAnswer().GetEvent()
	if facts != nil && p.Sealed != nil {
		facts.Index = nil // the seal shows it, and earlier releases refuse a proof that has it
	}
	// An earlier release would call a dated batch forged, but asks for an upgrade at a field that it does not know.
	if trailer, err := batch.ParseTrailer(facts.GetTrailer(), len(facts.GetLeaves())/proof.Size); err == nil && trailer.Dated {
		p.Rules = max(p.Rules, uint32(identity.EighthRules))
	}
	return pem.EncodeToMemory(&pem.Block{Type: eventType, Bytes: wire.Encode(p)})
}

// EncodeEvidence returns the file for evidence of a lie.
func EncodeEvidence(e *wire.Evidence) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: evidenceType, Bytes: wire.Encode(e)})
}

// Decode parses a file of either kind, and checks nothing.
func Decode(file []byte) (*wire.EventProof, *wire.Evidence, error) {
	text, err := pemtext.Tidy(file)
	if err != nil {
		return nil, nil, fmt.Errorf("the file holds no whole proof, or more than one: %w", err)
	}
	block, rest := pem.Decode(text)
	if another, _ := pem.Decode(rest); another != nil {
		return nil, nil, errors.New("the file holds more than one proof")
	}
	switch {
	case block == nil:
		return nil, nil, errors.New("the file holds no whole proof")
	case block.Type == eventType:
		p := &wire.EventProof{}
		err := decodeWhole(block.Bytes, p)
		if err == nil && identity.Rules(p.Rules) > identity.NewestRules {
			err = errUnknownPart
		}
		return p, nil, err
	case block.Type == evidenceType:
		e := &wire.Evidence{}
		return nil, e, decodeWhole(block.Bytes, e)
	}
	return nil, nil, fmt.Errorf("this version cannot read a %.60q", block.Type)
}

var errUnknownPart = fmt.Errorf("it has a part that this program does not know, so it is damaged or you must %w", identity.ErrOutdated)

func decodeWhole(b []byte, m proto.Message) error {
	err := wire.Decode(b, m)
	if err == nil && wire.Dropped(b, m) {
		return errUnknownPart
	}
	return err
}

// Event is what the proof of an event shows.
type Event struct {
	Lane   lane.ID
	Offset uint64
	Event  lane.Event
	Origin lane.Origin
	// Plain is Event, decrypted if need be. It is nil unless enough readers, other than the writer, disclosed the key for that.
	Plain lane.Event
	// Claimed is what any other key gives. The readers may have been unable to open the event.
	Claimed lane.Event
	// Disclosers names the members that signed for the key.
	Disclosers []string
	Facts      *wire.EventFacts
	// Spare is how many of its signers it can lose.
	Spare int
	// Records are the commits and rejections that cover the event.
	Records []*wire.GroupRecord
	// WorkerKeys has the key that signed each record, where the proof holds its request.
	WorkerKeys map[*wire.GroupRecord]identity.PublicKey
}

// EventOf returns the event that a proof is about, and checks only its form.
func EventOf(p *wire.EventProof) (*Event, error) {
	asked, facts := p.GetEvent().GetQuery().GetEvent(), p.GetEvent().GetAnswer().GetEvent()
	event, _, err := lane.CutEvent(facts.GetEvent())
	if asked == nil || err != nil {
		return nil, errors.New("it is not about an event")
	}
	origin := lane.Origin{Member: wire.MemberID(facts.Member), Producer: wire.SessionID(facts.Session), Time: facts.Time}
	return &Event{Lane: event.Lane(), Offset: asked.Offset, Event: event, Origin: origin, Facts: facts}, nil
}

// VerifyEvent checks an untrusted proof in the era that it names. Stands says whether that era's blocks were kept.
func VerifyEvent(c *identity.Cluster, p *wire.EventProof) (*Event, error) {
	return VerifyEarlierEvent(c, c, p)
}

// VerifyEarlierEvent takes a configuration with earlier CAs. No broker stands behind a disclosure, so the latest judges those.
func VerifyEarlierEvent(c, latest *identity.Cluster, p *wire.EventProof) (*Event, error) {
	c, err := c.Opened(p.GetOpening())
	if err != nil {
		return nil, err
	}
	if err := evidence.VerifyAttested(c, Pages(p)[0]); err != nil {
		return nil, err
	}
	e, err := EventOf(p)
	if err != nil {
		return nil, err
	}
	if batch, signed := producerSigned(c, e.Event, e.Facts); !signed {
		return nil, errors.New("the producer's signature does not cover the event")
	} else if p.Sealed != nil {
		if err := e.verifySealed(c, p, batch); err != nil {
			return nil, err
		}
	}
	// A recovery that gave up the event may have given its version to other readers.
	if then, err := c.Opened(OpeningOf(p, p.Readers)); err != nil || then.Era().Serial < c.Era().Serial ||
		then.Era().Judge(identity.Position{Era: c.Era(), Height: e.Facts.Height, Term: p.Event.Answer.Recovery}) != identity.Kept {
		return nil, errors.New("the list of its readers is of another history")
	}
	if err := e.open(latest.In(c.Era()), p); err != nil {
		return nil, err
	}
	if made := p.Event.Query.GetEvent().Records; len(made) > 0 && !bytes.Equal(made, RecordsHash(p)) {
		return nil, errors.New("its commits and rejections are not those that it was made with")
	}
	for _, page := range p.Records {
		if err := evidence.VerifyAttested(c, page); err != nil {
			return nil, fmt.Errorf("a group's record: %w", err)
		}
		q := page.Query.GetRecords()
		if q == nil || q.Lane == nil || q.Offset == nil || wire.TopicID(q.Topic) != e.Lane.Topic || *q.Lane != e.Lane.Number || *q.Offset != e.Offset {
			return nil, errors.New("a group's record is of another event")
		}
		for _, r := range page.Answer.GetRecords() {
			if err := e.addRecord(r); err != nil {
				return nil, err
			}
		}
	}
	if err := e.verifyRequests(c, p.Requests, p.Records); err != nil {
		return nil, err
	}
	if err := e.checkWhole(p.Records); err != nil && p.Sealed == nil {
		return nil, err
	}
	e.Spare = identity.MaxSeats
	for _, page := range Pages(p) {
		then, _ := c.Opened(OpeningOf(p, page)) // as above
		if e.Spare = min(e.Spare, evidence.Spare(then, page)); e.Spare < 0 {
			return nil, fmt.Errorf("the list of its readers: %w", evidence.VerifyAttested(then, page))
		}
	}
	return e, nil
}

// RecordsHash goes in the query for a proof's event, so that whoever holds the file can take no commit out.
func RecordsHash(p *wire.EventProof) []byte {
	h := sha256.New()
	for _, page := range p.Records {
		h.Write(wire.Encode(evidence.Attestation(page.Query, page.Answer)))
	}
	return h.Sum(nil)
}

func (e *Event) addRecord(r *wire.GroupRecord) error {
	if slices.ContainsFunc(e.Records, func(other *wire.GroupRecord) bool { return proto.Equal(r, other) }) {
		return errors.New("a group's record is given twice")
	}
	// The range of a rejection may have events that were handled.
	if r.Kind != wire.GroupRecord_REJECTION || r.Rejection().Covers(e.Offset) {
		e.Records = append(e.Records, r)
	}
	return nil
}

// checkWhole requires of each commit something that would show a rejection of the event, had there been one.
func (e *Event) checkWhole(pages []*wire.Attested) error {
	for _, commit := range e.Records {
		if _, signed := e.WorkerKeys[commit]; signed || commit.Kind != wire.GroupRecord_COMMIT {
			continue
		}
		if !listed(pages, commit) {
			return fmt.Errorf("it has neither the worker's request nor the brokers' list of rejections for the commit in group %s, so a rejection may be left out: prove the event again", commit.Group)
		}
	}
	return nil
}

// RejectionsQuery asks for the rejection of an event that came with its commit.
func RejectionsQuery(event *wire.EventQuery, commit *wire.GroupRecord) *wire.Query {
	return &wire.Query{Height: commit.Height, Attest: true, Question: &wire.Query_Records{Records: &wire.RecordsQuery{
		Group: commit.Group, Topic: event.Topic, Kind: wire.GroupRecord_REJECTION, From: &wire.RecordsPlace{Height: commit.Height},
		Lane: &event.Lane, Offset: &event.Offset,
	}}}
}

func listed(pages []*wire.Attested, commit *wire.GroupRecord) bool {
	return slices.ContainsFunc(pages, func(page *wire.Attested) bool { return listsAllRejections(page, commit) })
}

// listsAllRejections takes a page that is known to be about the event.
func listsAllRejections(page *wire.Attested, commit *wire.GroupRecord) bool {
	q, answer := page.Query.GetRecords(), page.Answer
	return proto.Equal(page.Query, RejectionsQuery(&wire.EventQuery{Topic: q.Topic, Lane: *q.Lane, Offset: *q.Offset}, commit)) &&
		answer.GetRefusal() == nil && !answer.GetTrimmed() && (answer.GetNext() == nil || len(answer.GetRecords()) > 0)
}

// verifyRequests finds each request's records, and requires that it says what they do.
func (e *Event) verifyRequests(c *identity.Cluster, requests [][]byte, pages []*wire.Attested) error {
	e.WorkerKeys = map[*wire.GroupRecord]identity.PublicKey{}
	for _, encoded := range requests {
		request, err := OpenRequest(c, encoded)
		if err != nil {
			return fmt.Errorf("a worker's request: %w", err)
		}
		named := func(r *wire.GroupRecord) bool { return bytes.Equal(r.Request, request.ID[:]) }
		if !slices.ContainsFunc(e.Records, named) {
			// With a vote's commit, the fifth release put every request of its block in the proof. They show nothing.
			if slices.ContainsFunc(e.Records, func(r *wire.GroupRecord) bool { return r.Worker == 0 }) {
				continue
			}
			return errors.New("a worker's request is of no record")
		}
		for _, r := range e.Records {
			if !named(r) {
				continue
			}
			if !says(request, r) {
				return errors.New("a group's record is not what its worker signed")
			}
			e.WorkerKeys[r] = request.Peer.Key
		}
		// The brokers' list decides, since a request may have bits that the first rules ignored.
		settles := func(r *wire.GroupRecord) bool {
			return named(r) && (r.Kind == wire.GroupRecord_REJECTION || listed(pages, r))
		}
		if e.rejectedIn(request, lane.StrandOfRecord(e.Records[slices.IndexFunc(e.Records, named)])) && !slices.ContainsFunc(e.Records, settles) {
			return errors.New("the worker rejected the event, and that record is left out")
		}
	}
	return nil
}

func (e *Event) rejectedIn(request *identity.Request, strand wire.Strand) bool {
	return slices.ContainsFunc(request.Body.GetGroup().GetCommit().GetLanes(), func(l *wire.LaneCommit) bool {
		return l.Strand() == strand && slices.ContainsFunc(l.Rejections, func(x *wire.Rejection) bool { return x.Covers(e.Offset) })
	})
}

// OpenRequest checks a signed request as a group's history keeps it.
func OpenRequest(c *identity.Cluster, encoded []byte) (*identity.Request, error) {
	signed := &wire.SignedRequest{}
	if err := wire.Decode(encoded, signed); err != nil {
		return nil, err
	}
	return c.OpenKeptRequest(signed)
}

func says(request *identity.Request, r *wire.GroupRecord) bool {
	commit := request.Body.GetGroup().GetCommit()
	i := slices.IndexFunc(commit.GetLanes(), func(l *wire.LaneCommit) bool { return l.Strand() == lane.StrandOfRecord(r) && l.Epoch == r.Epoch })
	if i < 0 || commit.Worker != r.Worker || uint32(request.Peer.Member) != r.Member {
		return false
	}
	if r.Kind == wire.GroupRecord_REJECTION {
		return slices.ContainsFunc(commit.Lanes[i].Rejections, func(x *wire.Rejection) bool {
			alone := &wire.Rejection{Offset: x.Offset, Reason: x.Reason} // as the first rules read it
			return proto.Equal(alone, r.Rejection()) || proto.Equal(x.Within(r.From, r.To), r.Rejection())
		})
	}
	return commit.Lanes[i].Offset == r.To
}

// producerSigned needs no broker's word: not even all of them could forge it. It also returns the batch's hash.
func producerSigned(c *identity.Cluster, event lane.Event, facts *wire.EventFacts) (hash proof.Hash, _ bool) {
	terms := batch.Terms{Session: wire.SessionID(facts.Session), Sequence: facts.Sequence, Acked: facts.Acked, Cursor: facts.Cursor, Readership: facts.Readership}
	copy(terms.Key[:], facts.Key)
	if len(facts.Leaves)%proof.Size != 0 || len(facts.Cursor) > batch.MaxCursor || facts.Readership > batch.MaxReadership {
		return hash, false
	}
	if len(facts.Trailer) > 0 {
		var err error
		if terms.Trailer, err = batch.ParseTrailer(facts.Trailer, len(facts.Leaves)/proof.Size); err != nil {
			return hash, false
		}
	}
	hash = terms.Sum(facts.Leaves)
	signedIn := func(then *identity.Cluster) bool { return terms.Signed(then, hash, facts.Signature) }
	return hash, len(indexesIn(facts, event)) > 0 && slices.ContainsFunc(slices.Collect(c.Eras()), signedIn)
}
