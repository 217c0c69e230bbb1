package health

import (
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Archive is how far behind one member's archive of a topic is.
type Archive struct {
	Topic, Member string
	Behind        config.Duration
	Holds         bool
}

// archives gives each listed one the figures that f+1 brokers reach.
func archives(cluster *identity.Cluster, answers []*wire.BrokerStatus) (all []Archive) {
	type figures struct{ behind, holds [identity.MaxSeats]int64 } // by broker
	said := map[[2]uint32]*figures{}
	for _, t := range cluster.Config.GetTopics() {
		for _, member := range identity.ArchivesOf(t) {
			said[[2]uint32{t.Id, member}] = new(figures)
		}
	}
	for broker, a := range answers {
		for _, lag := range a.Archives {
			if f := said[[2]uint32{lag.Topic, lag.Member}]; f != nil {
				if f.behind[broker] = lag.Behind; lag.Holds {
					f.holds[broker] = 1
				}
			}
		}
	}
	for _, t := range cluster.Config.GetTopics() {
		for _, member := range identity.ArchivesOf(t) {
			f := said[[2]uint32{t.Id, member}]
			behind := time.Duration(quorum.Reached(cluster.Witnesses(), f.behind[:])).Round(time.Second)
			all = append(all, Archive{t.Name, cluster.Config.Members[member].Name, config.Duration{Duration: behind}, quorum.Reached(cluster.Witnesses(), f.holds[:]) > 0})
		}
	}
	return all
}

// advice is empty if the archive keeps up.
func (a Archive) advice() string {
	lag := fmt.Sprintf("%s's archive of topic %s is %v behind", a.Member, a.Topic, a.Behind)
	switch {
	case a.Holds:
		return lag + ", and expired events are kept for it: run its archiver, or unlist it with tallylog topic update --archives"
	case a.Behind.Duration > state.MaxArchiveLag:
		return lag + ": see its archiver's log"
	}
	return ""
}
