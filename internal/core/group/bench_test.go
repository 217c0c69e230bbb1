package group

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// wideGroup has 3,000 workers on 4,096 lanes of uneven load.
func wideGroup(b *testing.B) (*fixture, []*client) {
	f := newFixture(b, 4096, func(c *wire.Cluster) { c.Settings.MaxJoinsPerMinute = 65536 })
	var clients []*client
	for i := range 3000 {
		clients = append(clients, f.join(wire.MemberID(i%7)))
	}
	f.block()
	for _, l := range f.lanes() {
		l.Load = rand.Uint64N(1 << 20)
	}
	return f, clients
}

// BenchmarkChange times the whole block in which one worker expires and another joins.
func BenchmarkChange(b *testing.B) {
	f, clients := wideGroup(b)
	for b.Loop() {
		f.expire(clients[0])
		clients = append(clients[1:], f.join(clients[0].peer.Member))
		f.block()
	}
}

func BenchmarkQuietBlock(b *testing.B) {
	f, _ := wideGroup(b)
	for b.Loop() {
		f.groups.EndBlock(f.env)
	}
}

func BenchmarkReview(b *testing.B) {
	f, _ := wideGroup(b)
	for b.Loop() {
		f.groups.groups[0].review(f.env)
	}
}

func BenchmarkSnapshot(b *testing.B) {
	f, _ := wideGroup(b)
	for b.Loop() {
		f.groups.Snapshot()
	}
}

// BenchmarkHandoff times the block in which an owner lets a lane go, as nearly every block has while thousands join.
func BenchmarkHandoff(b *testing.B) {
	f, _ := wideGroup(b)
	g := f.groups.groups[0]
	for number := 0; b.Loop(); number = (number + 1) % len(g.Lanes) {
		g.release(f.env, g.session(g.Lanes[number].Owner), number)
		if len(f.groups.EndBlock(f.env).Records) != 1 {
			b.Fatal("the lane did not move alone")
		}
	}
}
