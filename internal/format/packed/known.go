package packed

import (
	"errors"
	"slices"
	"sync"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Known is the dictionaries that a client has loaded. Its zero value has none, and it is safe for concurrent use.
type Known struct {
	mu  sync.Mutex
	all []*Dictionary
}

// Load returns a dictionary ready for use, and keeps it.
func (k *Known) Load(d *wire.Dictionary) *Dictionary {
	loaded := Load(lane.DictionaryNumber(d.GetNumber()), d.GetBytes())
	k.mu.Lock()
	defer k.mu.Unlock()
	k.all = append(k.all, loaded)
	return loaded
}

// Unpack is that of the dictionary which an event names.
func (k *Known) Unpack(e lane.Event) (lane.Event, error) {
	k.mu.Lock()
	all := slices.Clip(k.all)
	k.mu.Unlock()
	for _, d := range all {
		if plain, err := d.Unpack(e); !errors.Is(err, ErrDamaged) {
			return plain, err
		}
	}
	return (*Dictionary)(nil).Unpack(e)
}
