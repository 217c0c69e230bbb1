// Package replay reads an archive for a broker or a store, which can then serve what retention has removed.
//
// Lanes are cached twice: plain and checked, and as the blocks of the bucket that hold them. Each member
// pays for the requests that its readers cause, and waits while it is in debt.
package replay

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// A consumer has up to stepsAhead of its lanes' runs read before it asks, or bytesAhead.
	stepsAhead, bytesAhead = 32, 32 << 20
	// These bound the bytes of the runs being read, and the number of those that nobody has yet asked for.
	maxUnpacking, maxEarly = 256 << 20, 256
	// A part of a run of more than pinnedBytes is copied, so that a slow consumer holds on to no more.
	pinnedBytes = 1 << 20
	// A member counts among those that share the budget until it has not read for shareLife.
	shareLife = 2 * time.Second
	warnEvery = 10 * time.Second
)

// Place is where an archive is. The zero value is nowhere.
type Place struct {
	URL    string
	Access bucket.Access
}

// Config is what an Archive needs.
type Config struct {
	Place
	Trust *identity.Trust
	// ReadBytes is what all members together may have read from the bucket in a second.
	ReadBytes, CacheBytes int64
	Log                   *slog.Logger
}

// Archive implements datadir.Archive.
type Archive struct {
	cfg              Config
	ctx              context.Context
	bucket           atomic.Pointer[blocks] // nil if it is nowhere
	stored, plain    *cache
	unpacking, early *semaphore.Weighted
	topics           sync.Map // a *topic for each id
	warnings         rate.Sometimes
	backup           atomic.Pointer[datadir.View]
	backupTried      atomic.Bool
	failures         atomic.Uint64
	mu               sync.Mutex
	shares           map[wire.MemberID]*share
}

type share struct {
	*rate.Limiter
	used time.Time
}

// New touches no bucket. Reads fail once ctx has ended.
func New(ctx context.Context, cfg Config) (*Archive, error) {
	a := &Archive{
		cfg: cfg, ctx: ctx, unpacking: semaphore.NewWeighted(maxUnpacking), early: semaphore.NewWeighted(maxEarly),
		warnings: rate.Sometimes{Interval: warnEvery}, shares: map[wire.MemberID]*share{},
	}
	a.plain, a.stored = newCache(a.cacheBytes), newCache(func() int64 { return a.cacheBytes() / 2 })
	return a, a.moveTo(cfg.Place)
}

// cacheBytes has room for a whole step, since a reader of all lanes has one run of each in hand.
func (a *Archive) cacheBytes() int64 {
	return max(a.cfg.CacheBytes, 2*int64(min(a.cfg.Trust.Cluster().Config.GetSettings().GetCheckpointBytes(), maxUnpacking)))
}

func (a *Archive) moveTo(p Place) error {
	if p.URL == "" {
		a.bucket.Store(nil)
		return nil
	}
	b, err := bucket.Open(p.URL, p.Access)
	if err == nil {
		a.bucket.Store(&blocks{b, p.URL, a.stored})
	}
	return err
}

// Exists implements datadir.Archive.
func (a *Archive) Exists() bool { return a.bucket.Load() != nil }

// Place implements datadir.Archive.
func (a *Archive) Place() []byte {
	encoded, _ := json.Marshal(a.cfg.Place) // it has only strings
	return encoded
}

// Follow implements datadir.Archive.
func (a *Archive) Follow(place []byte) {
	var p Place
	if a.cfg.URL == "" && json.Unmarshal(place, &p) == nil {
		a.note(a.moveTo(p))
	}
}

// Failures counts the reads that have failed.
func (a *Archive) Failures() uint64 { return a.failures.Load() }

// note reports whether an error is a failure.
func (a *Archive) note(err error) bool {
	if err == nil || errors.Is(err, datadir.ErrTrimmed) || errors.Is(err, datadir.ErrLost) || a.ctx.Err() != nil {
		return false
	}
	a.failures.Add(1)
	a.warnings.Do(func() { a.cfg.Log.Warn("cannot read the archive", "error", err) })
	return true
}

// allowance gives a member an equal share with the others that are reading. Participants have one among them.
func (a *Archive) allowance(member wire.MemberID) *rate.Limiter {
	if a.cfg.Trust.Cluster().Participant(member) {
		member = wire.NoMember
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.shares[member] == nil {
		a.shares[member] = &share{Limiter: rate.NewLimiter(rate.Limit(a.cfg.ReadBytes), int(a.cfg.ReadBytes/8))}
	}
	now, own, reading := time.Now(), a.shares[member], int64(0)
	own.used = now
	for _, s := range a.shares {
		if now.Sub(s.used) < shareLife || s.TokensAt(now) < 0 {
			reading++
		}
	}
	own.SetLimitAt(now, rate.Limit(a.cfg.ReadBytes/reading))
	return own.Limiter
}

// errand does some reading of a topic for a member, once that is out of debt.
func (a *Archive) errand(member wire.MemberID, id wire.TopicID, read func(context.Context, *head) error) error {
	b := a.bucket.Load()
	if b == nil || a.cfg.Trust.Cluster().Topic(id) == nil {
		return datadir.ErrTrimmed
	}
	e := &errand{allowance: a.allowance(member)}
	ctx := context.WithValue(a.ctx, errandKey{}, e)
	if err := e.allowance.Wait(ctx); err != nil {
		return err
	}
	h, err := a.head(ctx, b, id)
	if err == nil {
		if err = read(ctx, h); errors.Is(err, errBehind) {
			h.doubted.Store(true)
			if h, err = a.head(ctx, b, id); err == nil {
				err = read(ctx, h)
			}
		}
	}
	if a.note(err) {
		h.doubted.Store(true)
		for key := range e.blocks.Range { // so that a mended object is seen
			a.stored.forget(key)
		}
	}
	return err
}

// Lost implements datadir.Archive.
func (a *Archive) Lost(id wire.TopicID) lost.Set {
	return a.topic(id).lost.Load().in(a.cfg.Trust.Cluster())
}

// Find implements datadir.Archive.
func (a *Archive) Find(member wire.MemberID, id lane.ID, met datadir.Goal, visit func(datadir.ArchivedStep) error) error {
	asked := time.Now()
	return a.errand(member, id.Topic, func(ctx context.Context, h *head) error {
		n, s, err := h.find(ctx, id, met)
		if err != nil {
			return err
		} else if n == h.First && h.mayStartLater(asked) { // a group may be made to start there
			return errBehind
		}
		return visit(datadir.ArchivedStep{
			Extent: s.Extent(id.Number), Cut: s.Cut,
			Run:     func() (lane.Run, error) { return a.run(ctx, s, id.Number) },
			Records: func() (chapter.Records, error) { return s.Records(ctx) },
			Facts:   func(offset uint64) (*wire.EventFacts, error) { return s.facts(ctx, id.Number, offset) },
		})
	})
}

// Start implements datadir.Archive.
func (a *Archive) Start(member wire.MemberID, id lane.ID) (offset uint64, err error) {
	asked := time.Now()
	err = a.errand(member, id.Topic, func(ctx context.Context, h *head) error {
		if h.mayStartLater(asked) {
			return errBehind
		}
		starts, err := h.starts(ctx)
		offset = lane.At(starts, int(id.Number))
		return err
	})
	return offset, err
}

// ReadLane implements datadir.Archive.
func (a *Archive) ReadLane(member wire.MemberID, id lane.ID, from uint64, maxBytes, lanes int) (part lane.Run, err error) {
	err = a.errand(member, id.Topic, func(ctx context.Context, h *head) error {
		n, s, err := h.find(ctx, id, datadir.PastOffset(from))
		if err != nil {
			return err
		} else if from < s.Extent(id.Number).Start.End {
			return datadir.ErrTrimmed
		}
		ahead := min(int64(stepsAhead/lanes), 1+bytesAhead/int64(lanes)/s.bytesOf(id.Number))
		if left := int64(s.Extent(id.Number).End.End - from); left*s.eventSize <= 2*int64(maxBytes) {
			ahead = max(ahead, 1)
		}
		h.readAhead(ctx, id.Number, n+1, min(n+1+uint64(ahead), h.End))
		run, err := a.run(ctx, s, id.Number)
		if err == nil {
			part = cut(run, from, maxBytes, s.bytesOf(id.Number) > pinnedBytes)
			a.topic(id.Topic).noteLost(h.under, holesIn(id, part))
		}
		return err
	})
	return part, err
}

// cut returns at least one of a run's events from an offset on.
func cut(run lane.Run, from uint64, maxBytes int, copied bool) lane.Run {
	skipped := int(from - run.Before.End)
	run.Before, run.Entries = run.Head(skipped), run.Entries[skipped:]
	count, size := 1, len(run.Entries[0].Event)
	for ; count < len(run.Entries) && size+len(run.Entries[count].Event) <= maxBytes; count++ {
		size += len(run.Entries[count].Event)
	}
	if run.Entries = run.Entries[:count]; copied {
		run.Entries = slices.Clone(run.Entries)
		bytes := make([]byte, 0, size)
		for i, e := range run.Entries {
			bytes = append(bytes, e.Event...)
			run.Entries[i].Event = bytes[len(bytes)-len(e.Event):]
		}
	}
	return run
}
