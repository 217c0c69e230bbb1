package identity

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// withDefaults returns a copy in which every optional zero has its default.
// Retention has none: it decides what is deleted, so members must state it.
func withDefaults(config *wire.Cluster) *wire.Cluster {
	config = cmp.Or(proto.CloneOf(config), &wire.Cluster{})
	config.Settings = cmp.Or(config.Settings, &wire.Settings{})

	s := config.Settings
	s.CheckpointBytes = cmp.Or(s.CheckpointBytes, min(256<<20, s.RetentionBytes/8))
	s.BatchesPerSecond = cmp.Or(s.BatchesPerSecond, 40_000)
	s.MaxWorkers = cmp.Or(s.MaxWorkers, 4096)
	s.MaxJoinsPerMinute = cmp.Or(s.MaxJoinsPerMinute, 6000)
	s.MaxProducers = cmp.Or(s.MaxProducers, 4096)
	s.MaxStreams = cmp.Or(s.MaxStreams, 8)

	for _, g := range config.Groups {
		fillGroup(g)
	}
	return config
}

func fillGroup(g *wire.Group) {
	g.SessionTimeout = cmp.Or(g.SessionTimeout, int64(3*time.Second))
	g.HandoffDeadline = cmp.Or(g.HandoffDeadline, int64(10*time.Second))
	g.StallAge = cmp.Or(g.StallAge, int64(5*time.Second))
}
