package pull

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Join has a process supply other members, and returns its ends for pulling new bundles and history.
func Join(cfg Config, source Source) (forNew, forHistory *Peers) {
	old, followers := cfg, cfg
	old.kind, followers.kind = history, follower
	Supply(cfg, source)
	Supply(old, source)
	Supply(followers, source)
	return NewPeers(cfg), NewPeers(old)
}

// AsFollower returns the end of a process that has no broker's key, and pulls from its own member too.
func AsFollower(cfg Config) *Peers {
	cfg.kind = follower
	return NewPeers(cfg)
}

// All gives the filed bundles that a member supplies within a time, and says which those are.
func All(l loop.Loop, peers *Peers, from wire.Seat, parts []payloads.Part, wait time.Duration, done func([]*batch.Bundle, []bool)) {
	var bundles []*batch.Bundle
	got, left := make([]bool, len(parts)), len(parts)
	deadline := l.After(wait, func() {
		left = 0
		done(bundles, got)
	})
	for i, p := range parts {
		m := For(p.Ref)
		m.Chapter, m.Index = p.Chapter.Height, p.Index
		peers.Ask(from, m, func(b *batch.Bundle) {
			if left == 0 {
				return
			} else if b != nil {
				bundles, got[i] = append(bundles, b), true
			}
			if left--; left == 0 {
				deadline.Stop()
				done(bundles, got)
			}
		})
	}
}
