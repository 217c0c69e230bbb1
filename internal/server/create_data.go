package server

import (
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// CreateData makes the data folder of a broker whose keys the caller has just made.
func CreateData(cfg *config.Broker) error {
	return FoundData(cfg, func() (bool, error) { return true, nil })
}

// FoundData makes that of a broker which may have had one. Once it is made, isSole says whether it is known to be the first.
func FoundData(cfg *config.Broker, isSole func() (bool, error)) error {
	return withData(cfg, func(dir *disk.Dir) error {
		if err := datadir.Create(dir, cfg.Cluster.ID, cfg.Credential.Member); err != nil {
			return err
		}
		if sole, err := isSole(); err != nil || !sole {
			return err
		}
		return datadir.Vouch(dir, dir.Birth)
	})
}

// JoinData makes that of a candidate. It is marked, as an empty one is, so its broker votes only after an ordered rejoin.
func JoinData(cfg *config.Broker) error {
	return withData(cfg, func(dir *disk.Dir) error {
		_, err := datadir.Open(dir, cfg.Cluster.ID, cfg.Credential.Member)
		return err
	})
}
