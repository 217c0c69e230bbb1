package order

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// keeper writes one small file beside the vote log, one version at a time, and waits for room if it must.
type keeper struct {
	loop  loop.Loop
	fatal func(error)
	what  string
	set   func([]byte) error

	latest  []byte
	waiting []func()
	busy    bool
}

// keep calls done once this version or a later one is durable.
func (k *keeper) keep(encoded []byte, done func()) {
	if k.latest, k.waiting = encoded, append(k.waiting, done); !k.busy {
		k.write()
	}
}

func (k *keeper) write() {
	encoded, covered := k.latest, len(k.waiting)
	k.busy = true
	var err error
	k.loop.Go(func() { err = k.set(encoded) }, func() {
		if disk.IsFull(err) {
			k.loop.After(fullRetry, k.write)
			return
		} else if err != nil {
			k.fatal(fmt.Errorf("storing %s: %w", k.what, err))
			return
		}
		for _, done := range k.waiting[:covered] {
			done()
		}
		if k.waiting, k.busy = k.waiting[covered:], false; len(k.waiting) > 0 {
			k.write()
		}
	})
}
