package broker

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const megabyte = 1 << 20

// grown returns an outlook after more time at so many bytes a second.
func grown(o *outlook, lasting time.Duration, rate uint64, g group.Figures) *outlook {
	for range lasting / time.Second {
		o = o.with(&state.Figures{Time: o.latest.Time + int64(time.Second), Bytes: o.latest.Bytes + rate, Groups: []group.Figures{g}})
	}
	return o
}

func TestADiskIsSaidToFillOnlyIfRetentionWillNotSaveIt(t *testing.T) {
	start := (*outlook)(nil).with(&state.Figures{})
	usage := datadir.Usage{Bundles: 400 * megabyte, Room: 600 * megabyte}
	keep := func(bytes uint64, age time.Duration) *wire.Settings {
		return &wire.Settings{RetentionBytes: bytes, RetentionAge: int64(age)}
	}
	busy, small, large := group.Figures{Workers: 1, Lag: 5}, keep(500*megabyte, time.Hour), keep(1<<40, time.Hour)
	for name, c := range map[string]struct {
		outlook  *outlook
		settings *wire.Settings
		want     time.Duration
	}{
		"retention is above the disk": {grown(start, time.Minute, megabyte, busy), large, 10 * time.Minute},
		"the size fits":               {grown(start, time.Minute, megabyte, busy), small, 0},
		"the age fits":                {grown(start, time.Minute, megabyte, busy), keep(1<<40, time.Minute), 0},
		"a group holds the data":      {grown(start, time.Minute, megabyte, group.Figures{Workers: 1, Holding: true}), small, 10 * time.Minute},
		"a group has no workers":      {grown(start, time.Minute, megabyte, group.Figures{Lag: 1}), small, 10 * time.Minute},
		"a trickle":                   {grown(start, time.Minute, 1, group.Figures{Lag: 1}), small, 0},
		"too soon to say":             {grown(start, 2*time.Second, megabyte, busy), large, 0},
		"an old burst is forgotten":   {grown(grown(start, time.Hour, 99*megabyte, busy), 2*growthWindow, megabyte, busy), large, 10 * time.Minute},
	} {
		if got := c.outlook.fullIn(usage, c.settings, 0); got != c.want {
			t.Errorf("%s: full in %v, want %v", name, got, c.want)
		}
	}
}

func TestEachTopicFillsADiskByItsOwnRateAndAge(t *testing.T) {
	usage, held := datadir.Usage{Bundles: 400 * megabyte, Room: 600 * megabyte}, []group.Figures{{Holding: true}}
	settings := &wire.Settings{RetentionBytes: 1 << 40, RetentionAge: int64(time.Minute)}
	busy := state.TopicFigures{Bytes: 540 * megabyte, Age: int64(time.Minute)}
	for name, c := range map[string]struct {
		other state.TopicFigures // after a minute
		want  time.Duration
	}{
		"a held topic gets nothing":   {state.TopicFigures{Groups: held}, 0},
		"a held topic grows":          {state.TopicFigures{Bytes: 60 * megabyte, Groups: held}, 10 * time.Minute},
		"a topic keeps more than all": {state.TopicFigures{Bytes: 60 * megabyte, Age: int64(time.Hour)}, time.Minute},
	} {
		o := (*outlook)(nil).with(&state.Figures{}).with(&state.Figures{Time: int64(time.Minute), Bytes: 1, Topics: []state.TopicFigures{busy, c.other}})
		if got := o.fullIn(usage, settings, 0); got != c.want {
			t.Errorf("%s: full in %v, want %v", name, got, c.want)
		}
	}
}

func TestAMembersStoresAreSaidToFillTogether(t *testing.T) {
	o, large := grown((*outlook)(nil).with(&state.Figures{}), time.Minute, megabyte, group.Figures{Workers: 1}), datadir.Usage{Room: 1 << 40}
	settings := &wire.Settings{RetentionBytes: 1000 * megabyte, RetentionAge: int64(time.Hour)}
	for other, want := range map[wire.StoreCondition_State]time.Duration{
		wire.StoreCondition_SERVING: 0, wire.StoreCondition_UNLISTED: 10 * time.Minute, wire.StoreCondition_UNREACHABLE: 10 * time.Minute,
	} {
		stores := []*wire.StoreCondition{{State: wire.StoreCondition_SERVING, DiskRoom: 600 * megabyte}, {State: other, DiskRoom: 900 * megabyte}}
		if got := o.firstFullIn(large, stores, settings); got != want {
			t.Errorf("beside a store that is %v: full in %v, want %v", other, got, want)
		}
	}
}

func TestADiskWhoseHistoryIsMostlyIndexIsNotSaidToFillAtItsSize(t *testing.T) {
	at := func(passed time.Duration, bytes uint64) *state.Figures {
		return &state.Figures{Time: int64(passed), Bytes: bytes, Topics: []state.TopicFigures{{Bytes: bytes, Kept: 33 * megabyte, Age: int64(time.Hour)}}}
	}
	o := (*outlook)(nil).with(at(0, 0)).with(at(time.Minute, 60*megabyte))
	if got := o.firstFullIn(datadir.Usage{Bundles: 6 * megabyte, Room: 22 * megabyte}, nil, &wire.Settings{RetentionBytes: 32 * megabyte}); got != 0 {
		t.Errorf("it is full in %v", got)
	}
}

func TestADiskIsSaidToFillWhileRetentionIsPausedOrBehind(t *testing.T) {
	usage, settings := datadir.Usage{Bundles: 400 * megabyte, Room: 600 * megabyte}, &wire.Settings{RetentionBytes: 100 * megabyte, RetentionAge: int64(time.Hour)}
	for name, c := range map[string]struct {
		paused  bool
		backlog func(second int) backlog
		want    time.Duration
		told    bool
	}{
		"it keeps up":       {false, func(s int) backlog { return backlog{chapters: s % 8, room: -int64(s) * megabyte} }, 0, false},
		"it is paused":      {true, func(int) backlog { return backlog{} }, 5 * time.Minute, false},
		"extracts lose":     {false, func(s int) backlog { return backlog{chapters: s, room: -int64(s) * megabyte} }, 10 * time.Minute, true},
		"extracts catch up": {false, func(s int) backlog { return backlog{chapters: 100 - s, room: int64(s) * megabyte} }, 0, true},
	} {
		o := (*outlook)(nil).with(&state.Figures{})
		for second := range 60 {
			o = grown(o, time.Second, 2*megabyte, group.Figures{Workers: 1}).retaining(c.paused, c.backlog(second))
		}
		if got := o.firstFullIn(usage, nil, settings); got != c.want || (o.problems() != nil) != c.told {
			t.Errorf("%s: full in %v, want %v, with %v", name, got, c.want, o.problems())
		}
	}
}
