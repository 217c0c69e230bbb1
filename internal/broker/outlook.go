package broker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// The rate of growth is taken over one to two windows of steady time, and is unknown
	// for the first minSpan.
	growthWindow = 5 * time.Minute
	minSpan      = 10 * time.Second
	// A disk that would last longer than horizon is not said to be filling.
	horizon = 365 * 24 * time.Hour
	// overshoot allows for history being dropped in steps.
	overshoot = 1.25
	// Extracts are behind once so many chapters have waited for them, for so long. A few wait after any step of retention.
	manyChapters, behindAfter = 4, 15 * time.Second
)

// outlook is the latest figures, with two older ones to measure growth by. It is immutable.
type outlook struct {
	oldest, older, latest *state.Figures
	// paused says that retention removes nothing.
	paused bool
	// While many chapters wait for their extracts, these have the latest backlog, and two older ones as above.
	oldestBacklog, olderBacklog, backlog backlog
}

// backlog is the chapters that waited at some time, and the room that the broker's disk and its stores' then had.
type backlog struct {
	time            int64
	chapters        int
	room, storeRoom int64
}

// with returns the outlook after newer figures. It may be called on nil.
func (o *outlook) with(f *state.Figures) *outlook {
	next := *cmp.Or(o, &outlook{oldest: f, older: f})
	if next.latest = f; time.Duration(f.Time-next.older.Time) >= growthWindow {
		next.oldest, next.older = next.older, f
	}
	return &next
}

// retaining returns the outlook with how retention stood at the latest figures.
func (o outlook) retaining(paused bool, now backlog) *outlook {
	now.time = o.latest.Time
	switch {
	case now.chapters < manyChapters || o.backlog.chapters < manyChapters:
		o.oldestBacklog, o.olderBacklog = now, now
	case time.Duration(now.time-o.olderBacklog.time) >= growthWindow:
		o.oldestBacklog, o.olderBacklog = o.olderBacklog, now
	}
	o.paused, o.backlog = paused, now
	return &o
}

// behindFor returns over how long the backlog has been measured, or 0 if extracts keep up.
func (o *outlook) behindFor() time.Duration {
	if span := time.Duration(o.backlog.time - o.oldestBacklog.time); span >= behindAfter {
		return span
	}
	return 0
}

// problems may be called on nil.
func (o *outlook) problems() []*wire.Problem {
	if o == nil || o.behindFor() == 0 {
		return nil
	}
	return wire.Problem_DISK.Listed(fmt.Sprintf("%d chapters have expired, and wait for it to copy out what other topics keep: "+
		"if their number grows, give it a faster disk, or raise checkpoint_bytes", o.backlog.chapters))
}

// losing returns the bytes a second by which some room has fallen while extracts were behind.
func (o *outlook) losing(room func(backlog) int64) float64 {
	if o.behindFor() == 0 {
		return 0
	}
	return float64(room(o.oldestBacklog)-room(o.backlog)) / o.behindFor().Seconds()
}

// usageOf sums up the stores that are in service.
func usageOf(stores []*wire.StoreCondition) (together datadir.Usage) {
	for _, s := range stores {
		if s.State != wire.StoreCondition_UNLISTED && s.State != wire.StoreCondition_UNREACHABLE {
			together.Room, together.Bundles = together.Room+s.DiskRoom, together.Bundles+s.StoredBytes
		}
	}
	return together
}

// firstFullIn is fullIn for the broker's own disk, or for its stores' together if that is sooner.
// Streams leave a full store, so the member takes events until the last has filled.
func (o *outlook) firstFullIn(own datadir.Usage, stores []*wire.StoreCondition, settings *wire.Settings) time.Duration {
	together := usageOf(stores)
	if len(stores) == 0 && own.MissingBlocks == 0 { // so the folder has all that is kept, much of which may be chapters and extracts
		var kept uint64
		for _, topic := range o.latest.Topics {
			kept += topic.Kept
		}
		own.Bundles = max(own.Bundles, int64(kept))
	}
	first := o.fullIn(own, settings, o.losing(func(b backlog) int64 { return b.room }))
	if theirs := o.fullIn(together, settings, o.losing(func(b backlog) int64 { return b.storeRoom })); together.Room > 0 && theirs > 0 {
		return min(cmp.Or(first, theirs), theirs)
	}
	return first
}

// fullIn returns when the disk will refuse bundles at the recent rate, or 0 if it will
// not. It goes by what is ordered and by the settings: free space alone falls for
// hours between two steps of retention, on a disk that will never fill. Only while
// extracts are behind does it also go by the room that the disk is losing.
func (o *outlook) fullIn(usage datadir.Usage, settings *wire.Settings, losing float64) time.Duration {
	span := time.Duration(o.latest.Time - o.oldest.Time)
	if span < minSpan || o.latest.Bytes == o.oldest.Bytes {
		return 0
	}
	var rate, heldRate, byAge float64
	before := topicsOf(o.oldest, settings)
	for _, topic := range topicsOf(o.latest, settings) {
		if i := slices.IndexFunc(before, func(t state.TopicFigures) bool { return t.ID == topic.ID }); i >= 0 {
			topic.Bytes -= min(before[i].Bytes, topic.Bytes)
		}
		growth := float64(topic.Bytes) / span.Seconds()
		rate, byAge = rate+growth, byAge+growth*time.Duration(topic.Age).Seconds()
		holds := func(a *wire.ArchiveStanding) bool { return a.Holds && wire.TopicID(a.Topic) == topic.ID }
		if o.paused || slices.ContainsFunc(topic.Groups, stopsRetention) || slices.ContainsFunc(o.latest.Archives, holds) {
			heldRate += growth
		}
	}
	if kept := min(float64(settings.GetRetentionBytes()), byAge); kept*overshoot <= float64(usage.Bundles+usage.Room) {
		rate = max(heldRate, min(losing, rate))
	}
	if rate == 0 || float64(usage.Room)/rate > horizon.Seconds() {
		return 0
	}
	return time.Duration(max(float64(usage.Room)/rate, 1)) * time.Second
}

// topicsOf gives all topics as one if retention keeps them so.
func topicsOf(f *state.Figures, settings *wire.Settings) []state.TopicFigures {
	if len(f.Topics) == 0 {
		return []state.TopicFigures{{ID: 1, Bytes: f.Bytes, Age: settings.GetRetentionAge(), Groups: f.Groups}}
	}
	return f.Topics
}

// stopsRetention counts a group with no workers too, since it will once its events are old.
func stopsRetention(g group.Figures) bool {
	return g.Holding || g.Workers == 0 && g.Lag > 0 && identity.OwnerOf(g.Name) == ""
}
