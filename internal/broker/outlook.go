package broker

import (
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
)

// outlook is the latest figures, with two older ones to measure growth by. It is immutable.
type outlook struct{ oldest, older, latest *state.Figures }

// with returns the outlook after newer figures. It may be called on nil.
func (o *outlook) with(f *state.Figures) *outlook {
	switch {
	case o == nil:
		return &outlook{f, f, f}
	case time.Duration(f.Time-o.older.Time) >= growthWindow:
		return &outlook{o.older, f, f}
	}
	return &outlook{o.oldest, o.older, f}
}

// fullIn returns when the disk will refuse bundles at the recent rate, or 0 if it will
// not. It goes by what is ordered and by the settings: free space alone falls for
// hours between two steps of retention, on a disk that will never fill.
func (o *outlook) fullIn(usage datadir.Usage, settings *wire.Settings) time.Duration {
	span := time.Duration(o.latest.Time - o.oldest.Time)
	if span < minSpan || o.latest.Bytes == o.oldest.Bytes {
		return 0
	}
	var rate, heldRate, byAge float64
	before := topicsOf(o.oldest, settings)
	for i, topic := range topicsOf(o.latest, settings) {
		if i < len(before) {
			topic.Bytes -= min(before[i].Bytes, topic.Bytes)
		}
		growth := float64(topic.Bytes) / span.Seconds()
		rate, byAge = rate+growth, byAge+growth*time.Duration(topic.Age).Seconds()
		holds := func(a *wire.ArchiveStanding) bool { return a.Holds && int(a.Topic) == i+1 }
		if slices.ContainsFunc(topic.Groups, stopsRetention) || slices.ContainsFunc(o.latest.Archives, holds) {
			heldRate += growth
		}
	}
	if kept := min(float64(settings.GetRetentionBytes()), byAge); kept*overshoot <= float64(usage.Bundles+usage.Room) {
		rate = heldRate
	}
	if rate == 0 || float64(usage.Room)/rate > horizon.Seconds() {
		return 0
	}
	return time.Duration(max(float64(usage.Room)/rate, 1)) * time.Second
}

// topicsOf gives all topics as one if retention keeps them so.
func topicsOf(f *state.Figures, settings *wire.Settings) []state.TopicFigures {
	if len(f.Topics) == 0 {
		return []state.TopicFigures{{Bytes: f.Bytes, Age: settings.GetRetentionAge(), Groups: f.Groups}}
	}
	return f.Topics
}

// stopsRetention counts a group with no workers too, since it will once its events are old.
func stopsRetention(g group.Figures) bool {
	return g.Holding || g.Workers == 0 && g.Lag > 0 && identity.OwnerOf(g.Name) == ""
}
