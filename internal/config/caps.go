package config

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// minCap lets the largest batch be paid for within minutes.
const minCap = 16 << 10

// Caps has the bytes a second that a relay takes from some of its member's applications, by their certificates' names.
type Caps map[string]Size

func (c Caps) load() (map[string]int64, error) {
	loaded := make(map[string]int64, len(c))
	for name, bytes := range c {
		if err := identity.CheckName("a capped certificate's", name); err != nil {
			return nil, err
		} else if bytes < minCap {
			return nil, fmt.Errorf("the cap of %s must be at least %s: to stop an application, revoke its certificate", name, Size(minCap))
		}
		loaded[name] = int64(bytes)
	}
	return loaded, nil
}
