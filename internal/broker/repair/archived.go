package repair

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// fetch asks the peers, and then the backup.
func (k *keeper) fetch(d download, done func(ok bool)) {
	fetch(k.cfg.Loop, d, k.peers, func(ok bool) {
		if ok {
			done(true)
		} else {
			k.fromBackup(d, done)
		}
	})
}

// fromBackup treats the backup in the broker's archive as one more peer, which has no seat and so no say.
func (k *keeper) fromBackup(d download, done func(ok bool)) {
	if k.cfg.Archive == nil || !k.cfg.Archive.Exists() {
		done(false)
		return
	}
	v := askAgain
	k.cfg.Loop.Go(func() {
		k.cfg.Archive.Backup(func(backup *datadir.Dir) {
			for v == askAgain {
				ask, r := d.next(), &reply{}
				r.addIndex(backup, ask)
				if len(ask.Bundles) > 0 {
					names, _ := backup.NamesIn(ask.Height, ask.Bundles) // whatever the error, they cannot be had there
					for _, name := range names {
						r.head.Sizes = append(r.head.Sizes, uint32(r.add(backup.Bundles.PeekBundle(name), nil)))
					}
				}
				v = d.take(answer{&r.head, slices.Concat(r.body...), identity.MaxSeats})
			}
		})
	}, func() { done(v == complete) })
}
