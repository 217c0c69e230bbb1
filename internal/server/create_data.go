package server

import (
	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// CreateData makes the data folder of a broker whose keys the caller has just made.
func CreateData(cfg *config.Broker) error {
	return createData(cfg, func() (bool, error) { return true, nil })
}

// FoundData makes the data folder of a broker that may have had one. It passes for the sole one
// only in the member's folder that made the keys, and only once in each cluster.
func FoundData(cfg *config.Broker, memberFolder string) error {
	return createData(cfg, func() (bool, error) { return config.SpendOrigin(memberFolder, cfg.Cluster.ID) })
}

func createData(cfg *config.Broker, isSole func() (bool, error)) error {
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
