package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// renewEvery is how often the head of a topic that gets nothing is attested again.
const renewEvery = 30 * time.Second

// keeper is an archiver's work on one topic.
type keeper struct {
	*Archiver
	folder
	chain *identity.Chain
	stage identity.Stage // of the cluster when the chain was fetched

	// draft is the next head. It is nil at the start, and when the bucket's must be read anew.
	draft     *Topic
	dirty     bool // it has more than the bucket's
	published time.Time
	extended  time.Time // when it last looked for steps before the first
	erases    time.Time // when the bucket last passed for one that does
	unfiled   bool      // the last seal that was asked for did not come
	lateStart error     // why the last head was not claimed
	pending   []*job    // the steps after the draft's last
	target    *uint64
	spare     []byte // what it last stored as spareHead
	progress  Progress
	leftovers []string             // the notes and indexes that were there at the start
	stoodIn   map[uint64]time.Time // when it last took up a step of each other part

	toldUnlisted bool

	// fetching has one place for each core. Steps that were all fetched together would then all be compressed together, while the servers idled.
	fetching *semaphore.Weighted

	// foreign is the last head of another member's that the bucket had.
	foreign      []byte
	foreignSince time.Time

	// found is set if the draft has come to rest on objects that this run did not store.
	found atomic.Bool

	audit
	turn uint64 // of the audit
	// The archive had checked up to this height, and has owed more since then.
	checked   uint64
	owedSince time.Time

	merges  map[string]*merge // by the id of the result
	merging sync.WaitGroup
}

func (k *keeper) run(ctx context.Context) error {
	k.fetching = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
	ctx, cancel := context.WithCancel(ctx)
	defer k.merging.Wait()
	defer cancel()
	k.listLeftovers(ctx)
	return k.persist(ctx, "topic "+k.name, func() (outcome, error) {
		o, err := k.round(ctx)
		if errors.Is(err, errOvertaken) {
			return gained, nil
		} else if k.draft != nil && k.draft.Time > 0 {
			k.progress.Through = utc(k.draft.Time)
		}
		k.progress.Topic, k.progress.Behind = k.name, len(k.pending)
		k.Progress(k.progress)
		return o, err
	})
}

func (k *keeper) round(ctx context.Context) (outcome, error) {
	c := k.Source.Trust().Cluster()
	if err := k.recheckErases(ctx, c); err != nil {
		return waiting, err
	}
	if !slices.ContainsFunc(c.Config.Topics, func(t *wire.Topic) bool { return t.Name == k.name && isListed(t, k.Credential.Member) }) {
		if k.Patience > 0 {
			return finished, k.keepUp(ctx)
		}
		return waiting, k.keepUp(ctx)
	}
	config, info, floor, err := k.Source.Describe(ctx, k.name)
	if err != nil || k.Source.Trust().Cluster().Stage() != c.Stage() {
		return waiting, err
	}
	now := info.GetRetention()
	if k.target == nil {
		k.target = new(now.GetCheckpoint() + min(now.GetNext().GetDisk(), 1))
	}
	owes := now.GetDue() > listing(now, k.Credential.Member).Checked
	if k.rests() && k.caughtUp && !owes && len(k.merges) == 0 && idOf(k.draft.head.Last).hash == idBefore(now.GetNext()).hash && k.Patience == 0 {
		return waiting, sleep(ctx, time.Since(k.published)/4) // each look is an ordered request
	}
	if err := k.adoptBest(ctx, c); err != nil {
		return waiting, err
	}
	t := k.draft
	t.Config, t.voted, t.floor = config, lostIn(config), &floor
	// Each stage does what it can, so that a step which cannot be had holds up neither those before it nor the head's renewal.
	before, listed := t.indexed(), listing(now, t.Member)
	// The bucket has lost the head that was claimed, unless this is an archive that ended before the member was listed again.
	if last := t.head.Last.GetHeight(); last < listed.Claim.GetHeight() && (last == 0 || last > listed.From) {
		err = k.withdraw(ctx, listed)
	}
	age := k.votedAge(ctx, config.ArchiveAge)
	err = cmp.Or(err, k.listSteps(ctx, now.GetNext(), max(floor, listed.From)), k.storeSteps(ctx), k.extendBack(ctx), k.expire(ctx, age, now), k.auditDraft(ctx, floor, now),
		k.indexSteps(ctx), k.mergeIndexes(ctx), k.publish(ctx, floor, now))
	if err == nil {
		k.spendLeftovers(idBefore(now.GetNext()))
	}
	err = cmp.Or(err, k.sweep(ctx))
	checking, unchecked := k.checkDue(ctx, floor, now)
	err = cmp.Or(err, unchecked)
	switch indexed := t.indexed(); {
	case errors.Is(err, errDiverged):
		k.draft = nil
	case k.Patience > 0 && !k.dirty && t.head.Lacking == 0 && k.caughtUp && !checking && len(k.merges) == 0 && indexed == t.head.End && t.head.Attested.GetAttested().GetQuery().GetHeight() >= *k.target:
		return finished, cmp.Or(err, k.lateStart)
	case indexed > before, err == nil && (t.head.Lacking > 0 && k.sound > 0 || !k.caughtUp || checking):
		return gained, err
	}
	return waiting, err
}

// rests reports whether the bucket's head needs no renewal.
func (k *keeper) rests() bool {
	return k.draft != nil && !k.dirty && time.Since(k.published) < renewEvery && k.stage == k.Source.Trust().Cluster().Stage()
}

// adopt takes in the bucket's head, which the member's other archivers write too.
func (k *keeper) adopt(ctx context.Context, c *identity.Cluster) error {
	if k.chain == nil || c.Stage() != k.stage {
		chain, err := k.Source.Chain(ctx)
		if err != nil {
			return err
		} else if c.Stage().Serial != k.stage.Serial {
			k.draft = nil
		}
		k.chain, k.stage, k.dirty = chain, c.Stage(), true
	}
	stored, signed, err := readHead(ctx, k.folder, k.chain)
	if errors.Is(err, errTwoEras) && stored.Member == k.Credential.Member && vouched(c, domainHead, signed) {
		err = nil // its own archiver checked each aid, and the next head has them all afresh
	}
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		// A bucket that has lost its head may have lost its steps too, which must not then be claimed.
		if k.draft == nil || k.draft.stored != nil {
			k.begin(k.empty())
		}
	case errors.Is(err, ErrChanged), errors.Is(err, errForeign), errors.Is(err, errTwoEras):
		return fmt.Errorf("%w: if this is the right archive, delete that object, and it is made again", err)
	case err != nil:
		return err
	case k.draft == nil || !bytes.Equal(stored.stored, k.draft.stored):
		stored.Cluster = c
		if err := k.takeIn(ctx, stored, stored.Member == k.Credential.Member && vouched(c, domainHead, signed)); err != nil {
			return err
		}
	}
	k.draft.Cluster, k.draft.Member, k.draft.chain = c, k.Credential.Member, k.chain
	return nil
}

func (k *keeper) empty() *Topic {
	return &Topic{folder: k.folder, head: &wire.ArchiveHead{Format: headFormat}, tiles: newTileCache()}
}

func (k *keeper) begin(t *Topic) {
	if t.head.End > 0 {
		k.found.Store(true)
	}
	k.draft, k.dirty, k.pending, k.merges, k.audit = t, true, nil, map[string]*merge{}, audit{}
}

// takeIn believes no more of a head than brokers have attested, unless one of the member's own archivers signed it.
func (k *keeper) takeIn(ctx context.Context, t *Topic, own bool) error {
	h, mine := t.head, cmp.Or(k.draft, k.empty()).head
	earlier := h.End > 0 && (mine.End == 0 || h.Origin.GetHeight() < mine.Origin.GetHeight())
	if t.Member != k.Credential.Member && k.draft != nil && !earlier {
		// A head that came with a copy stands still, and one that another member's archiver keeps does not.
		if !bytes.Equal(t.stored, k.foreign) {
			k.foreign, k.foreignSince = t.stored, time.Now()
		}
		if time.Since(k.foreignSince) < renewEvery*3/2 {
			return fmt.Errorf("%s/%s has been written by %s: each member needs an archive of its own, so it is taken over only if it stays unchanged",
				k.name, headObject, t.Cluster.Member(t.Member).GetName())
		}
		k.draft = nil
	}
	if !own {
		h.Indexes, h.Spent, h.Topics, h.Swept = nil, nil, nil, h.First
	}
	usable, err := t.rollBack(ctx)
	if t.Member = k.Credential.Member; err != nil {
		return err
	} else if !usable || !own && h.First > 0 && errors.Is(t.checkStart(ctx), errLateStart) {
		t, earlier = &Topic{folder: k.folder, head: k.empty().head, tiles: t.tiles, stored: t.stored}, false
	}
	switch h = t.head; {
	case k.draft == nil || earlier:
		k.begin(t)
		t.dropLostIndexes(ctx)
	case idOf(h.Origin) != idOf(mine.Origin):
		k.dirty, k.draft.stored = true, t.stored
	default:
		if k.draft.stored = t.stored; h.End > mine.End {
			for k.draft, h.Spent = t, mine.Spent; len(k.pending) > 0 && k.pending[0].height <= h.Last.Height; k.pending = k.pending[1:] {
				if j := k.pending[0]; j.note != nil {
					h.Spent = append(append(h.Spent, j.noteObject()), indexObjects(j.note.Index)...)
				}
			}
		}
		next, first, theirs := k.draft.head, h.First, h.Indexes
		next.First, next.Lacking = max(h.First, mine.First), cmp.Or(h.Lacking, mine.Lacking)
		k.draft.cover(slices.Concat(theirs, mine.Indexes))
		k.dirty = k.dirty || next.End > h.End || next.First > first || !slices.Equal(next.Indexes, theirs)
	}
	return nil
}
