package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

const (
	headObject = "head"
	// A head has datedHeadFormat from the eighth rules, whose batches an earlier release would take for damaged.
	headFormat, datedHeadFormat = 1, 2
	// maxHeadFields has room for a century's indexes at full load.
	maxHeadFields = 1 << 21

	domainHead identity.Domain = "tallylog/archive-head/1"
	domainNote identity.Domain = "tallylog/archive-note/1"
)

var (
	// ErrOutOfDate means that a head held once, and that keys or history have changed since.
	ErrOutOfDate = errors.New("the head is out of date, and tallylog archive run renews it")
	// ErrLost is for an event that the members have voted lost.
	ErrLost = errors.New("the event is lost, as the members have voted")

	errForeign = errors.New("it is not signed by this cluster's brokers, so it has been changed or is another cluster's")
	// errTwoEras is for a head that an earlier release's archiver stored across a recovery or an upgrade.
	errTwoEras = fmt.Errorf("its parts were attested in two eras, so %w", ErrOutOfDate)
)

// Topic is what an archive has of one topic, as of one head. It is immutable, and safe for concurrent use.
type Topic struct {
	// It has the steps [First, End), which only this archive counts so.
	First, End uint64
	// Cluster is the latest that the reader or the head knows.
	Cluster *identity.Cluster
	Config  *wire.Topic
	Splits  lane.Splits
	// Time is that of the block up to which the topic had no other step.
	Time int64
	// Member is whose archiver signed the head. Only its word says that the indexes are whole, and where the archive starts.
	Member wire.MemberID

	folder
	dates
	chain  *identity.Chain
	head   *wire.ArchiveHead
	stored []byte
	losses []loss
	// An archiver's draft also has what brokers now list as lost, and the topic's floor.
	voted lost.Set
	floor *uint64
	tiles *tileCache
}

// Open reads a topic's head, and checks it under the latest keys that a chain and the head's own links lead to.
func Open(ctx context.Context, b bucket.Bucket, chain *identity.Chain, name string) (*Topic, error) {
	t, signed, err := readHead(ctx, folder{b, name}, chain)
	if err == nil {
		err = t.current(signed)
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}

// readHead returns one that f+1 brokers attested under the keys of any time. With errTwoEras it returns one too, whose aids are unchecked.
func readHead(ctx context.Context, f folder, chain *identity.Chain) (*Topic, *wire.ArchiveSigned, error) {
	stored, err := f.get(ctx, headObject, 0, maxObject)
	if err != nil {
		return nil, nil, err
	}
	return parseHead(ctx, f, chain, stored)
}

func parseHead(ctx context.Context, f folder, chain *identity.Chain, stored []byte) (*Topic, *wire.ArchiveSigned, error) {
	signed, h := &wire.ArchiveSigned{}, &wire.ArchiveHead{}
	if wire.Decode(stored, signed) != nil || wire.Dropped(stored, signed) || wire.DecodeAtMost(maxHeadFields, signed.Body, h) != nil || h.Format == 0 {
		return nil, nil, f.changed(headObject)
	} else if h.Format > datedHeadFormat {
		return nil, nil, fmt.Errorf("%s/%s has format %d, so it is damaged or you must %w", f.name, headObject, h.Format, identity.ErrOutdated)
	}
	chain, _ = chain.Follow(h.Chain...) // a false link only fails to help
	t := &Topic{Cluster: chain.Cluster(), Member: wire.MemberID(signed.Member), folder: f, chain: chain, head: h, stored: stored, tiles: newTileCache()}
	var mixed error
	if !slices.ContainsFunc(chain.Clusters(), t.attestedUnder) {
		if !slices.ContainsFunc(chain.Clusters(), func(then *identity.Cluster) bool {
			return t.sealedUnder(then) != nil && vouched(then, domainHead, signed)
		}) {
			return nil, nil, fmt.Errorf("%s/%s: %w", f.name, headObject, errForeign)
		}
		mixed = fmt.Errorf("%s/%s: %w", f.name, headObject, errTwoEras)
	}
	answer := h.Attested.Attested.Answer
	if last := proof.Hash(answer.Seal); h.End > 0 && !extract.Is(h.Last, last) || h.End == 0 && h.Last != nil ||
		h.First > h.End || answer.GetTopic().GetName() != f.name || !t.fringeFits(ctx) || !indexesFit(h) {
		return nil, nil, f.changed(headObject)
	}
	t.describe()
	return t, signed, mixed
}

// describe fills in what follows from the head.
func (t *Topic) describe() {
	h, answer := t.head, t.head.Attested.GetAttested().GetAnswer()
	t.First, t.End, t.Config, t.Splits, t.Time = h.First, h.End, answer.GetTopic(), answer.GetLanes().GetTopic().GetSplits(), answer.GetTime()
	t.losses, t.dates = nil, t.readDates()
	for _, word := range append([]*wire.AttestedSeal{h.Attested}, h.Losses...) {
		if listed := lostIn(word.GetAttested().GetAnswer().GetTopic()); listed.Len() > 0 {
			t.losses = append(t.losses, loss{listed, word})
		}
	}
}

// loss is what brokers once attested to be voted lost.
type loss struct {
	lost.Set
	word *wire.AttestedSeal
}

// lostAt returns the votes that bear on the step at a height. A recovery uses again the offsets of the blocks that it gives up.
// It may also bring lost events back, so for an archiver, a hole that brokers could now fill is damage.
func (t *Topic) lostAt(height uint64) lost.Set {
	sets := []lost.Set{t.voted}
	for _, l := range t.losses {
		if t.keptOf(l.word, height) && (t.floor == nil || height <= *t.floor || t.keptOf(l.word, math.MaxInt64)) {
			sets = append(sets, l.Set)
		}
	}
	return lost.Union(sets...)
}

// lostIn takes a topic that has been in force, and whose list is therefore sound.
func lostIn(topic *wire.Topic) lost.Set {
	set, _ := lost.Parse(topic.GetLost())
	return set
}

func (t *Topic) attestedUnder(c *identity.Cluster) bool {
	era := t.sealedUnder(c)
	return era != nil && !slices.ContainsFunc(t.head.Aids, func(aid *wire.Attested) bool { return evidence.VerifyAttested(c.In(era), aid) != nil })
}

// sealedUnder returns the head's era, or nil unless its seal and its losses hold.
func (t *Topic) sealedUnder(c *identity.Cluster) *identity.Era {
	_, era, err := evidence.OpenSeal(c, t.head.Attested)
	if err != nil || slices.ContainsFunc(t.head.Losses, func(earlier *wire.AttestedSeal) bool {
		_, _, err := evidence.OpenSeal(c, earlier)
		return err != nil
	}) {
		return nil
	}
	return era
}

// current checks that a head holds under the present keys, and in the present era.
func (t *Topic) current(signed *wire.ArchiveSigned) error {
	signedUnder := func(c *identity.Cluster) bool { return vouched(c, domainHead, signed) }
	why := ""
	switch {
	case !slices.ContainsFunc(t.chain.Clusters(), signedUnder):
		return t.changed(headObject)
	case t.keptNothing() && signedUnder(t.Cluster) && t.unlistedAt() > 0:
		return fmt.Errorf("%s/%s: %w", t.name, headObject, errGivenUp)
	case !t.attestedUnder(t.Cluster):
		why = "too few of the present voters signed it"
	case !signedUnder(t.Cluster):
		why = "its archiver's certificate no longer counts"
	case !t.kept(t.head.Attested.Attested.Query.Height):
		why = "a recovery has given up its last blocks"
	default:
		return nil
	}
	return fmt.Errorf("%s/%s: %s, so %w", t.name, headObject, why, ErrOutOfDate)
}

// Barring adds to a cluster the revocations that a reader knows of, which no chain has.
type Barring func(*identity.Cluster) (*identity.Cluster, error)

// CheckRevoked fails if the certificate that signed the head is. It takes nil for no revocations.
func (t *Topic) CheckRevoked(barring Barring) error {
	if barring == nil {
		return nil
	}
	c, err := barring(t.Cluster)
	if signed := new(wire.ArchiveSigned); err == nil && (wire.Decode(t.stored, signed) != nil || !vouched(c, domainHead, signed)) {
		return fmt.Errorf("%s/%s: its archiver's certificate is revoked, so %w", t.name, headObject, ErrOutOfDate)
	}
	return err
}

// kept reports whether the cluster's era has a block of the head's.
func (t *Topic) kept(height uint64) bool { return t.keptOf(t.head.Attested, height) }

// keptOf is kept for the history in which anything was attested.
func (t *Topic) keptOf(word *wire.AttestedSeal, height uint64) bool {
	made, err := t.Cluster.Opened(word.GetOpening())
	if err != nil {
		return false
	}
	at := identity.Position{Era: made.Era(), Height: height, Term: word.GetAttested().GetAnswer().GetRecovery()}
	return at.Era.Serial > t.Cluster.Era().Serial || t.Cluster.Era().Judge(at) == identity.Kept
}

// timeless is the cluster in its first era, in which archivers sign, since they speak only of hashes.
func timeless(c *identity.Cluster) *identity.Cluster { return c.In(&identity.Era{ID: c.ID}) }

func vouched(c *identity.Cluster, d identity.Domain, s *wire.ArchiveSigned) bool {
	peer, err := c.Authenticate(wire.MemberID(s.Member), s.Certificate)
	return err == nil && peer.Roles.Has(identity.Archivers) && !c.Revoked(peer) && timeless(c).Verify(peer.Key, d, s.Body, s.Signature)
}

// Step reads the front of one of the steps [First, End).
func (t *Topic) Step(ctx context.Context, n uint64) (*Step, error) {
	if n < t.head.First || n >= t.head.End {
		return nil, fmt.Errorf("the archive of %s has no step %d", t.name, n)
	}
	id, err := t.id(ctx, n)
	if err != nil {
		return nil, err
	}
	s, err := t.openStep(ctx, id)
	if err != nil {
		return nil, err
	}
	for number, start := range s.unprovedStarts() {
		if n > 0 || start > lane.At(t.head.Starts, number) {
			return nil, s.changed
		}
	}
	return s, nil
}
