package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Peers show a broker any of its last votes in place of the newest, both as it starts and once it votes.
// Votes are lost meanwhile, so that heights overlap and take several terms.
func TestNoVoteThatAPeerCanShowMarksAnIntactLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := newCluster(t, 4, seed)
		c.runFar()
		cast, shown, lossy := map[wire.Seat][]*wire.Signed{}, 0, false
		c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
			if c.brokers[from].votes.MustRejoin() { // a rejoin would soon clear it
				t.Fatalf("seed %d: broker %d distrusts its log", seed, from)
			}
			vote := frame.GetAgreement().GetVote()
			if vote != nil && to == (from+1)%4 {
				cast[wire.Seat(vote.GetBroker())] = append(cast[wire.Seat(vote.GetBroker())], vote)
			}
			if hello, own := frame.GetHello(), cast[to]; hello != nil && len(own) > 0 {
				recent := func() *wire.Signed { return own[len(own)-1-c.Rand().IntN(min(len(own), 6))] }
				hello.YourNewestVote, hello.YourNewestVoteAhead = recent(), recent()
				shown++
			}
			if claim, err := agree.Peek(frame.GetAgreement()); err == nil && lossy && claim.Kind == agree.Accept && c.Rand().IntN(4) > 0 {
				frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
			}
		}
		for range 6 {
			lossy = true
			c.RunFor(time.Duration(c.Rand().IntN(1500)) * time.Millisecond)
			for _, b := range c.brokers {
				b.PowerLoss()
			}
			c.start(c.brokers...)
			c.RunFor(time.Duration(c.Rand().IntN(1500)) * time.Millisecond)
			for _, b := range c.brokers { // each that returns greets the others again
				b.process.Kill()
				c.start(b)
				c.RunFor(300 * time.Millisecond)
			}
			lossy = false
			c.awaitProgress(time.Minute, c.brokers...)
		}
		if shown == 0 {
			t.Fatal("no vote was shown")
		}
	}
}
