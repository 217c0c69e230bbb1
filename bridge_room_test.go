package tallylog

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
)

// stillLoop runs nothing, so that a test decides when the room looks.
type stillLoop struct{ loop.Loop }

func (stillLoop) Post(func()) {}

func (stillLoop) After(time.Duration, func()) loop.Timer { return nil }

// refetching returns a stream with events that were fetched again and not yet shown, and one in line for its place.
func refetching() (r *room, user, waiter *Stream) {
	r = newRoom(stillLoop{}, func() {}, func() bool { return false })
	r.again.limit = 1
	user, waiter = &Stream{room: r}, &Stream{room: r}
	refetch(user, waiter)
	return r, user, waiter
}

func refetch(user, waiter *Stream) {
	r := user.room
	r.leave(waiter)
	r.miss(&user.pace)
	user.large = r.enter(user, &r.again)
	r.enter(waiter, &r.again)
}

func TestEventsFetchedAgainWaitForACallerThatVisitsStreamsInTurn(t *testing.T) {
	r, user, waiter := refetching()
	r.look()
	r.miss(&waiter.pace)
	for range 100 * maxIdle {
		r.miss(new(pace)) // the rest of the round
		r.look()
	}
	if user.place == nil {
		t.Error("the events were dropped before the caller came round to them")
	}
}

func TestAStreamThatIsPassedOverMakesRoomButWaitsLongerEachTime(t *testing.T) {
	r, user, waiter := refetching()
	kept := func() (looks int) {
		for ; user.place != nil; looks++ {
			if looks > 100*maxIdle {
				t.Fatal("a stream that nobody asks for holds up another")
			}
			r.miss(&waiter.pace)
			r.look()
		}
		refetch(user, waiter)
		return looks
	}
	for i := range 5 {
		if looks := kept(); looks < maxIdle<<i {
			t.Errorf("after %d fetches in vain, the events were kept for %d looks", i, looks)
		}
	}
	user.pace.show()
	if looks := kept(); looks != maxIdle {
		t.Errorf("events that were shown were kept for %d looks", looks)
	}
}
