package client

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// wordsPatience is how long a proven refusal waits for enough brokers to word it alike.
const wordsPatience = 250 * time.Millisecond

// refuse ends a call whose refusal is proven. A root covers only its code, and builds may
// word it differently, so the words are those that f+1 brokers gave, or else none.
func (c *Client) refuse(k *call) {
	for _, a := range k.answers {
		same := func(other *wire.Proven) bool { return other.GetReason() == a.GetReason() }
		if k.refusal.Reason == "" && a.GetReason() != "" && quorum.Count(k.answers, same) >= c.Trust.Cluster().Witnesses() {
			k.refusal.Reason = a.Reason
		}
	}
	if k.refusal.Reason != "" || !slices.Contains(k.answers, nil) {
		c.end(k, nil, RefusalError(k.refusal))
	}
}

// refused takes a call's proven refusal.
func (c *Client) refused(k *call, refusal *wire.Refusal) {
	k.refusal = refusal
	k.timer.Stop()
	k.timer = c.Loop.After(min(wordsPatience, k.deadline.Sub(c.Loop.Now())), func() { c.end(k, nil, RefusalError(refusal)) })
	c.refuse(k)
}
