package pull

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Join has a process supply other members, and returns its ends for pulling new bundles and history.
func Join(cfg Config, source Source) (forNew, forHistory *Peers, ofNew *Suppliers) {
	old, followers := cfg, cfg
	old.kind, followers.kind = history, follower
	ofNew = Supply(cfg, source)
	Supply(old, source)
	Supply(followers, source)
	return NewPeers(cfg), NewPeers(old), ofNew
}

// AsFollower returns the end of a process that has no broker's key, and pulls from its own member too.
func AsFollower(cfg Config) *Peers {
	cfg.kind = follower
	return NewPeers(cfg)
}

// maxPatience bounds the wait for a member whose bytes keep coming, and is less than a voter waits for its store.
// One that drags them out is then known to be slow, and is asked last.
const maxPatience = 15 * time.Second

// All gives the filed bundles that a member supplies before it has been silent for a time, and says which those are.
// Its silence about earlier pulls counts too.
func All(l loop.Loop, peers *Peers, from wire.Seat, parts []payloads.Part, wait time.Duration, done func([]*batch.Bundle, []bool)) {
	var bundles []*batch.Bundle
	got, left := make([]bool, len(parts)), len(parts)
	var deadline *loop.Alarm
	end := l.Now().Add(max(wait, maxPatience))
	deadline = loop.NewAlarm(l, func() {
		if more := min(peers.heardFrom(from).Add(wait).Sub(l.Now()), end.Sub(l.Now())); more > 0 {
			deadline.Within(more)
			return
		}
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
	deadline.Within(min(max(peers.heardFrom(from).Add(wait).Sub(l.Now()), wait/4), wait))
}

// heardFrom returns when bytes were last coming from one of a member's servers that owe answers.
// One that was slow to give its last is allowed twice that time.
func (p *Peers) heardFrom(from wire.Seat) (last time.Time) {
	for _, s := range p.servers {
		if conn := s.link.Conn(); s.Member == p.follows.Roster().RunnerAt(from) && conn != nil && len(s.asks) > 0 {
			last = slices.MaxFunc([]time.Time{last, s.heard.Add(2 * s.took), conn.Strain().Until}, time.Time.Compare)
		}
	}
	return last
}
