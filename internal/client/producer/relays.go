package producer

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// A relay that failed is avoided for a time that doubles with each failure.
const minBlame, maxBlame = 4 * time.Second, 5 * time.Minute

// rank orders relays, best first. An embedded relay spends its broker's network, which
// every member depends on, so another member's standalone one is better when one's
// own standalone relays are out of action.
type rank int

const (
	ownStandalone rank = iota
	ownEmbedded
	otherStandalone
	otherEmbedded
	spareEmbedded // its own member runs standalone relays
	lastResort    // inside another member's voter that has stores, and keeps its link for votes
	blamed
)

type blame struct {
	until time.Time
	span  time.Duration
}

// relays is what a producer knows of the cluster's relays.
type relays struct {
	p       *Producer
	streams []*wire.StreamInfo
	// turn picks among equals. A few dozen random picks would be far from even.
	turn int
	// blames is by member and kind, not by stream: a hostile member can open new streams at will.
	blames map[blameKey]blame
}

type blameKey struct {
	member   uint32
	embedded bool
	stream   uint64 // 0 for all
}

func newRelays(p *Producer, streams []*wire.StreamInfo, turn uint32) *relays {
	if c := p.cfg.Client; c.Trust.Cluster().Participant(c.Credential.Member) {
		turn += uint32(c.Credential.Member) // or the first producers of all would pick one relay
	}
	return &relays{p: p, streams: streams, turn: int(turn), blames: map[blameKey]blame{}}
}

// learn takes the brokers' list. One that liars may have cut short only adds to what is known.
func (rs *relays) learn(news client.RelayNews) {
	known := rs.streams
	rs.streams = news.Streams
	for _, old := range known {
		if !news.Complete && !slices.ContainsFunc(rs.streams, func(s *wire.StreamInfo) bool { return s.Id == old.Id }) {
			rs.streams = append(rs.streams, old)
		}
	}
}

func (rs *relays) blame(s *wire.StreamInfo) {
	if s != nil {
		rs.avoid(blameKey{s.Member, s.Embedded, 0})
	}
}

// blameSlow spares the other relays of the producer's own member.
func (rs *relays) blameSlow(s *wire.StreamInfo) {
	if wire.MemberID(s.Member) == rs.p.cfg.Client.Credential.Member {
		rs.avoid(blameKey{s.Member, s.Embedded, s.Id})
	} else {
		rs.blame(s)
	}
}

// blameOf returns the one that lasts longer, of a relay's own and its kind's.
func (rs *relays) blameOf(s *wire.StreamInfo) blame {
	kind, own := rs.blames[blameKey{s.Member, s.Embedded, 0}], rs.blames[blameKey{s.Member, s.Embedded, s.Id}]
	if own.until.After(kind.until) {
		return own
	}
	return kind
}

func (rs *relays) avoid(key blameKey) {
	now := rs.p.loop.Now()
	maps.DeleteFunc(rs.blames, func(_ blameKey, b blame) bool { return now.Sub(b.until) > maxBlame })
	b := rs.blames[key]
	b.span = loop.Backoff(b.span, minBlame, maxBlame)
	b.until = now.Add(b.span)
	rs.blames[key] = b
}

func (rs *relays) rank(s *wire.StreamInfo) rank {
	own := wire.MemberID(s.Member) == rs.p.cfg.Client.Credential.Member
	switch {
	case rs.p.loop.Now().Before(rs.blameOf(s).until):
		return blamed
	case !s.Embedded && own:
		return ownStandalone
	case !s.Embedded:
		return otherStandalone
	case !own && len(rs.p.cfg.Client.Trust.Cluster().Stores(wire.MemberID(s.Member))) > 0:
		return lastResort
	case rs.hasStandalone(s.Member):
		return spareEmbedded
	case own:
		return ownEmbedded
	}
	return otherEmbedded
}

func (rs *relays) blamedAt(s *wire.StreamInfo) time.Time {
	b := rs.blameOf(s)
	return b.until.Add(-b.span)
}

func (rs *relays) hasStandalone(member uint32) bool {
	for _, s := range rs.streams {
		if s.Member == member && !s.Embedded {
			return true
		}
	}
	return false
}

// choose returns one of the best relays, or nil if none is known.
func (rs *relays) choose() *wire.StreamInfo {
	var best []*wire.StreamInfo
	bestRank := blamed
	for _, s := range rs.streams {
		if s.Embedded && s.Address != rs.p.cfg.Client.Trust.Cluster().Member(wire.MemberID(s.Member)).GetAddress() {
			continue // the broker has moved, and its old stream has yet to close
		}
		if r := rs.rank(s); r < bestRank {
			best, bestRank = append(best[:0], s), r
		} else if r == bestRank {
			best = append(best, s)
		}
	}
	if len(best) == 0 {
		return nil
	}
	if bestRank == blamed {
		// After an outage all are blamed, so each gets its turn, or a dead one would get every turn.
		return slices.MinFunc(best, func(a, b *wire.StreamInfo) int { return rs.blamedAt(a).Compare(rs.blamedAt(b)) })
	}
	return best[rs.turn%len(best)]
}
