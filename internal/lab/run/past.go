package run

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/lab/aged"
	"github.com/tallyway/tallylog/internal/server"
)

func (p *Plan) past() aged.Past { return aged.Past(filepath.Join(string(p.dir), "past")) }

func (p *Plan) layPast() error {
	s := p.Scenario
	if s.Cluster.Chapters == 0 {
		return nil
	}
	return p.past().Write(aged.Spec{Cluster: p.dir, Chapters: s.Cluster.Chapters, Stores: s.Cluster.Stores, CheckpointBytes: s.Settings.CheckpointBytes})
}

// Inherit gives the scenario's past, if it has one, to those of this host's servers that have no data yet.
// That can take minutes. Play does it too, so call it first only to choose Start afterwards.
func (h *Host) Inherit() error {
	var work errgroup.Group
	for _, p := range h.Processes {
		if _, err := os.Stat(h.dataPath(p)); h.Scenario.Cluster.Chapters == 0 || p.Host != h.Name || !errors.Is(err, os.ErrNotExist) {
			continue
		}
		switch p.Kind {
		case Broker:
			work.Go(func() error { return h.inheritAtBroker(p) })
		case Store:
			work.Go(func() error {
				return errors.Join(os.MkdirAll(h.dataPath(p), 0o700), aged.Inherit(h.past().Store(p.Store), h.dataPath(p)))
			})
		default:
		}
	}
	return work.Wait()
}

// inheritAtBroker has it take the files for its own, or its start would check them all as a copy's.
func (h *Host) inheritAtBroker(p Process) error {
	cfg, err := h.brokerConfig(p)
	if err == nil {
		err = server.CreateData(cfg)
	}
	if err == nil {
		err = server.AdoptData([]*config.Broker{cfg})
	}
	if err != nil {
		return err
	}
	return aged.Inherit(h.past().Broker(), cfg.Data)
}
