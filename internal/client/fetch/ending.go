package fetch

import "github.com/tallyway/tallylog/internal/client/fetch/verify"

// A lane that is being handed back needs only the vouchers for its last commit. Any other
// event would take their room on the link, and credit cannot be taken back. So each track is
// retired once it can vouch: its subscription ends, and its receipt stays.

// EndAt says that nothing is wanted of a lane but vouchers up to an offset, which must have been taken.
func (f *Fetcher) EndAt(number uint32, offset uint64) {
	if c := f.cursor(number); c != nil && !c.ending {
		c.ending, c.finished = true, max(c.finished, offset)
		c.retireTracks()
		c.repay()
	}
}

// retireTracks also clears what retired ones seem to owe, since their sources have been told to stop.
func (c *cursor) retireTracks() {
	if !c.ending {
		return
	}
	c.disputed = false
	for _, t := range c.tracks {
		if t.Known() < c.finished && c.committed < c.finished {
			continue
		}
		if !t.retired {
			t.source.change(c.number)
		}
		t.retired, t.progress, t.window = true, level, window{}
	}
}

// Pending returns the first head that the lane waits to verify, or nil.
func (t *track) Pending() *verify.Claim {
	if t.cursor.ending {
		return nil
	}
	return t.Copy.Pending()
}
