package feed

import "sync/atomic"

// news counts the blocks, and the supplies of what they lacked, that wait for the loop. All that wait together share one
// frame for each consumer, so a busy feed does less for each event. None waits for one that is posted after it began.
type news struct {
	posted atomic.Int64 // since the present lot was counted
	left   int64        // of that lot
}

// postNews runs take on the loop, and then gives consumers their turns.
func (f *Feed) postNews(take func()) {
	n := &f.news
	n.posted.Add(1)
	f.cfg.Loop.Post(func() {
		if n.left == 0 {
			n.left = n.posted.Swap(0)
		}
		take() // first, so that one frame holds all of a consumer's lanes
		for _, c := range f.consumers {
			if len(c.due) > 0 {
				c.awaitTurn()
			}
		}
		if n.left--; n.left == 0 {
			f.serveTurns()
		}
	})
}

// awaitTurn is for a consumer that the latest news has left something due to.
func (c *consumer) awaitTurn() {
	switch wait, now := c.turns().until(c.number, c.feed.block.Height); {
	case wait < minWait, c.owedTurn, c.turnCame:
		c.turnCame = true
	case now || !c.turn.IsSet():
		c.turn.Within(wait)
	}
}

func (f *Feed) serveTurns() {
	f.unsigned.sharing = true
	for _, c := range f.consumers {
		if c.turnCame {
			c.flush()
		}
	}
	f.unsigned.sharing = false
	f.signAndSend()
}
