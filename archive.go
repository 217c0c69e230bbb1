package tallylog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
)

// Archive reads what tallylog archive run has stored, and needs no cluster. It believes only what leads to the signatures
// of f+1 brokers that its cluster file has as voters, so that file should be recent. It is safe for concurrent use.
type Archive struct {
	bucket  bucket.Bucket
	chain   *identity.Chain
	barring archive.Barring
	profile *config.Profile // may be nil
	member  string
	inS3    bool
}

// ArchiveOption changes how OpenArchive sets one up.
type ArchiveOption func(*archiveOptions)

type archiveOptions struct {
	profile, member string
	s3              S3
}

// S3 says how to reach a service that speaks S3. The endpoint is a URL.
type S3 struct{ Endpoint, Region, AccessKey, SecretKey string }

// WithS3 is needed for an archive at s3://BUCKET/PREFIX.
func WithS3(s S3) ArchiveOption { return func(o *archiveOptions) { o.s3 = s } }

// WithProfile has private topics' events opened with the reading keys of the profile at a path.
func WithProfile(path string) ArchiveOption { return func(o *archiveOptions) { o.profile = path } }

// ArchivedBy refuses an archive that another member has signed for, and trusts this one as [ArchiveHead.Trusted] says.
func ArchivedBy(member string) ArchiveOption { return func(o *archiveOptions) { o.member = member } }

// OpenArchive takes s3://BUCKET/PREFIX or the path of a folder, and the path of a cluster file, which may be empty for a profile's own.
// It does not yet touch the archive.
func OpenArchive(url, clusterFile string, options ...ArchiveOption) (_ *Archive, err error) {
	a, o := &Archive{inS3: !bucket.IsFolder(url)}, archiveOptions{}
	for _, option := range options {
		option(&o)
	}
	var known config.Known
	if known, a.profile, err = config.LoadOffline(clusterFile, o.profile); err == nil {
		a.chain, a.barring = known.Chain, known.Filed().ClusterFile.Barring
		a.bucket, err = bucket.Open(url, bucket.Access(o.s3))
	}
	if a.member = o.member; err != nil {
		return nil, badFile{err}
	}
	return a, nil
}

func (a *Archive) keys() archive.Keys {
	if a.profile == nil {
		return archive.Keys{}
	}
	return archive.Keys{Member: a.profile.Credential.Member, Held: a.profile.ReadingKeys(), Grants: a.profile.Grants}
}

func (a *Archive) topic(ctx context.Context, name string) (*archive.Topic, error) {
	if err := identity.CheckName("topic", name); err != nil {
		return nil, invalid(err)
	}
	t, err := archive.Open(ctx, a.bucket, a.chain, name)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("topic %q %w in the archive: %w", name, ErrNotFound, err)
	} else if err != nil {
		return nil, err
	}
	return t, errors.Join(t.CheckRevoked(a.barring), a.checkSigner(name, t.Cluster.Member(t.Member).GetName()))
}

// owner names the member whose word is taken, if there is one.
func (a *Archive) owner() string {
	if a.member == "" && a.profile != nil {
		return a.chain.Cluster().Member(a.profile.Credential.Member).GetName()
	}
	return a.member
}

// trusts takes a topic that has passed checkSigner.
func (a *Archive) trusts(t *archive.Topic) bool {
	return a.member != "" || a.profile != nil && a.profile.Credential.Member == t.Member
}

func (a *Archive) checkSigner(topic, signer string) error {
	if a.member != "" && signer != a.member {
		return fmt.Errorf("%s/head is signed for %s, and not for %s", topic, signer, a.member)
	}
	return nil
}

// DescribeTopic returns the range of each lane that the archive has.
func (a *Archive) DescribeTopic(ctx context.Context, name string) (lanes []LaneRange, _ error) {
	t, err := a.topic(ctx, name)
	if err != nil {
		return nil, err
	}
	starts, ends, err := t.Offsets(ctx)
	for i := range starts {
		lanes = append(lanes, LaneRange{Lane: i, Start: starts[i], End: ends[i]})
	}
	return lanes, err
}

// Cut is like [Client.Cut], but fails if the archive has yet to reach the time.
func (a *Archive) Cut(ctx context.Context, topic string, at time.Time) (Cut, error) {
	t, err := a.topic(ctx, topic)
	if err != nil {
		return Cut{}, err
	}
	ends, err := t.EndsAt(ctx, wire.Time(at))
	return Cut{topic, at, ends}, err
}

// ArchiveHead is how far an archive has a topic.
type ArchiveHead struct {
	// It has every event up to At, which are those below Ends. It may be an old copy, so only At says how recent they are.
	Cut
	// Member is whose archiver signed for it.
	Member string
	// Trusted is set if that is the profile's member, or the one of [ArchivedBy]. Otherwise a search or a proof uses no index, and so
	// reads every step, and a read with no start fails unless the archive starts as early as any listed member's must.
	Trusted bool
}

// Head says where the archive ends. To read as far as that, give a span the To of maps.Collect(slices.All(head.Ends)).
func (a *Archive) Head(ctx context.Context, topic string) (ArchiveHead, error) {
	t, err := a.topic(ctx, topic)
	if err != nil {
		return ArchiveHead{}, err
	}
	_, ends, err := t.Offsets(ctx)
	return ArchiveHead{Cut{topic, time.Unix(0, t.Time).UTC(), ends}, t.Cluster.Member(t.Member).GetName(), a.trusts(t)}, err
}

// Read is like [Client.Read], but no archive knows where the topic ends now. So the span's To must end every lane, as those
// of a cut or of [Archive.Head] do, and the archive must reach both that and Since. It uses a trusted index of the span's Key
// or Header if there is one. An object that is missing or changed ends it with an error, and never leaves a gap.
func (a *Archive) Read(ctx context.Context, span Span) iter.Seq2[Record, error] {
	return singly(a.ReadBatches(ctx, span))
}

// ReadBatches is Read, but yields at once all that one lane got between two checkpoints.
func (a *Archive) ReadBatches(ctx context.Context, span Span) iter.Seq2[[]Record, error] {
	return func(yield func([]Record, error) bool) {
		if err := a.read(ctx, span, yield); err != nil {
			yield(nil, err)
		}
	}
}

func (a *Archive) read(ctx context.Context, span Span, yield func([]Record, error) bool) error {
	t, err := a.topic(ctx, span.Topic)
	if err != nil {
		return err
	}
	lanes, err := span.lanesOf(t.Config, t.Splits)
	if err != nil {
		return err
	}
	s := archive.Selection{Lanes: map[uint32]archive.Range{}, Keys: a.keys(), Trusted: a.trusts(t)}
	for _, number := range lanes {
		r := archive.Range{Since: wire.Time(span.Since), To: span.endOf(uint32(number), t.Splits)}
		if r.To == math.MaxUint64 {
			return invalid(fmt.Errorf("lane %d has no end, and the archive reaches only to %s: give the span's To the ends of a cut, or of the archive's head",
				number, time.Unix(0, t.Time).UTC().Format(time.RFC3339)))
		}
		if from, given := span.From[number]; given {
			r.From = &from
		}
		s.Lanes[uint32(number)] = r
	}
	if span.Key != nil {
		s.Field, s.Value = archive.Key, span.Key
	} else if span.Header != nil {
		s.Field, s.Value = archive.Header(span.Header.Name), span.Header.Value
	}
	opener := t.Opener(s.Keys)
	for run, err := range archive.Read(ctx, t, s, func(run lane.Run) openedRun { return openRun(t, opener, run) }) {
		if len(run.records) > 0 && !yield(span.pick(run.records), nil) {
			return nil
		} else if err = cmp.Or(err, run.err); err != nil {
			return err
		}
	}
	return nil
}

// openedRun has the records before any event that stops a read.
type openedRun struct {
	records []Record
	err     error
}

func openRun(t *archive.Topic, opener *archive.Opener, run lane.Run) openedRun {
	records := make([]Record, len(run.Entries))
	for i, e := range run.Entries {
		r, offset := &records[i], run.Before.End+uint64(i)
		if e.Event == nil {
			*r = lostRecord(run.Lane.Number, offset)
			continue
		}
		*r = newRecord(t.Cluster, run.Lane.Number, offset, e.Event, e.Origin)
		plain, _, err := opener.Open(e.Event, e.Origin)
		if r.fill(plain, err); err != nil && !errors.Is(err, ErrUnreadable) {
			return openedRun{records[:i], fmt.Errorf("lane %d, offset %d: %w", r.Lane, offset, err)}
		}
		r.Pinned = err == nil && plain.Pinned(t.Config)
	}
	return openedRun{records, nil}
}

// Prove is like [Client.Prove], with the commits that the archive has. It fails for an event from before version 5 of the rules.
func (a *Archive) Prove(ctx context.Context, topic string, laneNumber int, offset uint64) ([]byte, error) {
	t, err := a.topic(ctx, topic)
	if err == nil {
		err = checkLane(t.Config, laneNumber)
	}
	if err != nil {
		return nil, err
	}
	p, err := t.Prove(ctx, uint32(laneNumber), offset, a.trusts(t))
	if errors.Is(err, archive.ErrLost) {
		return nil, ErrLost
	} else if err != nil {
		return nil, err
	}
	e, err := dispute.VerifyEvent(t.Cluster, p)
	if err != nil {
		return nil, err
	}
	if private.Encrypted(e.Event) && a.profile != nil {
		_, key, err := t.Opener(a.keys()).Open(e.Event, e.Origin)
		if err == nil {
			p.Readers, err = t.Readers(e.Event), dispute.Disclose(t.Cluster, a.profile.Credential, p, e, key)
		}
		if err != nil && !errors.Is(err, ErrUnreadable) {
			return nil, err
		}
	}
	return dispute.EncodeEvent(p), nil
}

// ArchivedTopic is what an archive has of one topic.
type ArchivedTopic struct {
	Topic string `json:"topic"`
	// Member is whose archiver signed for it.
	Member string `json:"member"`
	// It has the events that were appended after Since, and up to Through.
	Since   time.Time `json:"since"`
	Through time.Time `json:"through"`
	// A step is what the topic got between two checkpoints.
	Steps  uint64 `json:"steps"`
	Events uint64 `json:"events"`
	Bytes  uint64 `json:"stored_bytes"`
	// Unindexed counts the steps that no index covers, and Unchecked those whose index of encrypted events the reading keys could not check.
	Unindexed uint64 `json:"unindexed_steps"`
	Unchecked uint64 `json:"unchecked_steps"`
	// GivenUp is set if a recovery kept none of the steps, and the archive is no longer listed. They are then not read.
	GivenUp bool `json:"given_up"`
}

// Verify reads the whole archive, and builds its indexes again. Each topic must have every step since the archive was listed, or since
// its archive_age, and must reach through, unless that is zero. The error joins one for each object that is missing, changed
// or out of date. Unless [ArchivedBy] or the profile names its signer, an archive must start as early as any listed member's. Progress, which may be nil, counts steps.
func (a *Archive) Verify(ctx context.Context, through time.Time, progress func(done, total uint64)) (topics []ArchivedTopic, _ error) {
	check := archive.Check{Through: wire.Time(through), Owner: a.owner(), Barring: a.barring, Backup: a.inS3, Keys: a.keys(), Progress: progress}
	reports, faults := archive.Verify(ctx, a.bucket, a.chain, check)
	for _, r := range reports {
		topics, faults = append(topics, ArchivedTopic(r)), append(faults, a.checkSigner(r.Topic, r.Member))
	}
	return topics, errors.Join(faults...)
}
