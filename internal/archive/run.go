package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

const (
	pollEvery = time.Second
	maxRetry  = 15 * time.Second
)

// Source is an archiver's end of the cluster. Package steps has it.
type Source interface {
	Cluster(context.Context) (*identity.Cluster, error)
	Chain(context.Context) (*identity.Chain, error)
	Trust() *identity.Trust
	Describe(ctx context.Context, topic string) (_ *wire.Topic, _ *wire.TopicInfo, floor uint64, _ error)
	Seal(ctx context.Context, topic wire.TopicID, height uint64) (*wire.ExtractSeal, error)
	Extract(context.Context, *wire.ExtractSeal) (*chapter.Summary, []byte, error)
	Attest(ctx context.Context, topic wire.TopicID, height uint64) (*wire.AttestedSeal, error)
	Ask(context.Context, *wire.Query) (*wire.Attested, error)
	Claim(context.Context, *wire.ExtractSeal, *wire.AttestedSeal) error
	Checked(ctx context.Context, era *identity.Era, topic wire.TopicID, height, shares uint64) error
	Withdraw(context.Context, wire.TopicID) error
}

// Archiver copies the topics that list its member into a bucket. It keeps nothing elsewhere, holds no lease, and stores
// every object before anything that names it. So it may be killed at any moment, and any number may run at once.
type Archiver struct {
	Source     Source
	Bucket     bucket.Bucket
	Credential *identity.Credential
	// Keys returns the member's reading keys, with which it indexes private topics.
	Keys func() Keys
	// Fields are indexed from now on, beside those that the archive has.
	Fields []Field
	// It takes the steps whose numbers leave Part when divided by Parts, and any other that is Overdue.
	Part, Parts uint64
	Overdue     time.Duration
	// Memory bounds the steps in hand, unless one takes more.
	Memory int64
	// Patience, unless it is 0, has Run end once all that came before it is archived, or nothing has been gained for so long.
	Patience time.Duration
	// KeepOldVersions accepts a bucket in which archive_age only hides steps.
	KeepOldVersions bool
	// BacksUp says that PutBackup will be called, so that Run refuses a bucket that would keep old backups.
	BacksUp bool
	// Progress is called after each round of a topic's, from any goroutine.
	Progress func(Progress)
	Log      *slog.Logger

	memory *semaphore.Weighted
	mu     sync.Mutex
	headed []string // the topics whose heads this run has stored
}

// Progress is how far one topic has come.
type Progress struct {
	Topic string `json:"topic"`
	// Steps counts those that this run has stored, which have Bytes and take Stored. Behind counts those that the head lacks.
	Steps  uint64 `json:"steps"`
	Bytes  uint64 `json:"bytes"`
	Stored uint64 `json:"stored_bytes"`
	Behind int    `json:"steps_behind"`
	// Through is the time of the head.
	Through time.Time `json:"through"`
}

// Run works until ctx ends. It logs each failure, and tries again, but does not begin with a bucket that gives bucket.ErrKeepsVersions.
func (a *Archiver) Run(ctx context.Context) error {
	a.memory = semaphore.NewWeighted(a.Memory)
	var group errgroup.Group
	var started []string
	var refusal error
	warn := sync.OnceFunc(func() { a.Log.WarnContext(ctx, errUnlisted.Error()) })
	err := a.persist(ctx, "the list of topics", func() (outcome, error) {
		names, err := a.topics(ctx, len(started) == 0)
		if err == nil && len(started) == 0 {
			folders := names
			if a.BacksUp {
				folders = append(slices.Clip(names), BackupFolder)
			}
			if err := a.checkErases(ctx, folders...); errors.Is(err, bucket.ErrKeepsVersions) { // the keepers meet any other
				refusal = err
				return finished, nil
			}
		}
		for _, name := range names {
			if !slices.Contains(started, name) {
				started = append(started, name)
				k := &keeper{Archiver: a, folder: folder{a.Bucket, name}, stoodIn: map[uint64]time.Time{}, turn: uint64(time.Now().Unix())} // so that short runs audit different steps
				group.Go(func() error { return k.run(ctx) })
			}
		}
		switch {
		case err != nil:
			return waiting, err
		case a.Patience > 0:
			return finished, nil
		case len(started) == 0:
			warn()
		}
		return waiting, sleep(ctx, time.Duration(min(len(started), 1))*4*pollEvery)
	})
	if err == nil && len(started) == 0 {
		err = cmp.Or(refusal, errUnlisted)
	}
	return cmp.Or(group.Wait(), err)
}

var errUnlisted = errors.New("no topic lists this member's archive: see tallylog topic update --archives")

func (a *Archiver) topics(ctx context.Context, first bool) ([]string, error) {
	c, err := a.Source.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	return Topics(ctx, a.Bucket, c, a.Credential.Member, first)
}

// Topics returns those that list a member, and those whose heads it must keep up. A search also finds any that the bucket's list lacks.
func Topics(ctx context.Context, b bucket.Bucket, c *identity.Cluster, m wire.MemberID, search bool) ([]string, error) {
	names, err := listedTopics(ctx, b)
	if err != nil && !isFault(err) {
		return nil, err
	}
	if search {
		more, err := headedBeyond(ctx, b, names, outOfSight)
		if names = append(names, more...); err != nil {
			return nil, err
		}
	}
	for _, t := range c.Config.Topics {
		if isListed(t, m) {
			names = append(names, t.Name)
		}
	}
	return union(names), nil
}

func isListed(t *wire.Topic, m wire.MemberID) bool {
	return slices.Contains(identity.ArchivesOf(t), uint32(m))
}

// outcome is that of one round of work.
type outcome int

const (
	waiting outcome = iota
	gained
	finished
)

// persist repeats a round until it is finished.
func (a *Archiver) persist(ctx context.Context, what string, round func() (outcome, error)) error {
	var pause time.Duration
	for sound := time.Now(); ; {
		o, err := round()
		switch {
		case ctx.Err() != nil || err == nil && o == finished:
			return ctx.Err()
		case err == nil:
			// Other parts and merges mostly end soon after this one's last gain.
			if sound, pause = time.Now(), loop.Backoff(pause, pollEvery/8, pollEvery); o == gained {
				pause = 0
			}
		case o == gained:
			sound, pause = time.Now(), pollEvery
		case a.Patience > 0 && time.Since(sound) > a.Patience:
			return fmt.Errorf("cannot archive %s: %w", what, err)
		default:
			pause = loop.Backoff(pause, pollEvery, cmp.Or(min(a.Patience/2, maxRetry), maxRetry))
		}
		if err != nil {
			a.Log.WarnContext(ctx, "cannot archive "+what+", and will try again", "error", err)
		}
		if err := sleep(ctx, pause); err != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}

func (a *Archiver) withHeads(more ...string) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.headed = union(a.headed, more)
	return a.headed
}

func union[T cmp.Ordered](lists ...[]T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func (a *Archiver) putSigned(ctx context.Context, f folder, name string, d identity.Domain, m proto.Message) ([]byte, error) {
	object, err := a.sign(d, m)
	if err != nil {
		return nil, err
	}
	return object, f.put(ctx, name, object)
}

func (a *Archiver) sign(d identity.Domain, m proto.Message) (_ []byte, err error) {
	credential := a.Credential.Current()
	s := &wire.ArchiveSigned{Body: wire.Encode(m), Member: uint32(credential.Member), Certificate: credential.Certificate}
	if s.Signature, err = timeless(a.Source.Trust().Cluster()).Sign(credential.Signer, d, s.Body); err != nil {
		return nil, err
	}
	return wire.Encode(s), nil
}

// due reports whether some work is this part's by now. The others take it up one after another.
func (a *Archiver) due(number uint64, since time.Time, overdue time.Duration) bool {
	return time.Since(since) >= overdue*time.Duration((a.Part+a.Parts-number%a.Parts)%a.Parts)
}
