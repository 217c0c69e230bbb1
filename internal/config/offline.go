package config

import (
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// LoadOffline returns the newest keys that a cluster file leads to, or with no path those of a profile. With no path of its own, the profile is nil.
func LoadOffline(clusterPath, profilePath string) (_ *identity.Chain, p *Profile, err error) {
	if profilePath != "" {
		if p, err = LoadProfile(profilePath); err != nil {
			return nil, nil, err
		} else if clusterPath == "" {
			return p.Chain, p, nil
		}
	} else if clusterPath == "" {
		return nil, nil, errors.New("no cluster file: pass --cluster FILE, or a profile")
	}
	known, err := LoadCluster(clusterPath)
	if err == nil {
		known, err = known.Newest()
	}
	if err == nil && p != nil && p.Cluster.ID != known.Cluster.ID {
		p = nil // its keys open nothing there
	} else if err != nil {
		err = fmt.Errorf("cluster file: %w", err)
	}
	return known.Chain, p, err
}
