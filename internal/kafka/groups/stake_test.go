package groups

import (
	"errors"
	"testing"
	"time"
)

// The transaction begins after the upset, but its program may have polled before. It names only a lane that was never upset.
func TestOneTransactionFailsAfterEachUpset(t *testing.T) {
	other := Held{Lane: 1, Epoch: 1}
	for name, story := range map[string]struct {
		then []Held
		from uint64 // of its next fetch
		want error
	}{
		"nothing happens":            {[]Held{{Epoch: 1}, other}, 3, nil},
		"all that it had is settled": {[]Held{{Epoch: 1, Committed: 3}, other}, 3, nil},
		"it seeks back":              {[]Held{{Epoch: 1, Committed: 3}, other}, 2, ErrUpset},
		"a lane goes":                {[]Held{other}, 3, ErrUpset},
		"another commits some":       {[]Held{{Epoch: 3, Committed: 2}, other}, 3, ErrUpset},
		"another commits all":        {[]Held{{Epoch: 3, Committed: 3}, other}, 3, ErrUpset},
	} {
		now := time.Unix(1, 0)
		c := New(now, Timeouts{Session: time.Hour}, 1)
		c.Hold([]Held{{Epoch: 1}, other})
		generation := c.Rejoin(nil)
		c.Sync(now, generation)
		c.Sent(1, 0, 0, 3)
		c.Sent(1, 1, 0, 3)
		c.NoteUpsets(now)
		c.Hold(story.then)
		c.Sent(1, 0, story.from, 3)
		c.NoteUpsets(now)
		now = now.Add(time.Second)
		for _, want := range []error{story.want, nil} {
			if err := c.Stake(now, now, generation, []Offset{{Lane: 1, Offset: 3}}); !errors.Is(err, want) {
				t.Errorf("if %s, the answer is %v, want %v", name, err, want)
			}
		}
	}
}
