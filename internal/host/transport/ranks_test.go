package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestATurnRestsOnlyAfterNewcomersAndWhileNoOldCallerWaits(t *testing.T) {
	for _, c := range []struct {
		first, second rank
		rests         bool
	}{{arriving, arriving, true}, {arriving, returning, false}, {returning, arriving, false}, {working, working, false}} {
		synctest.Test(t, func(t *testing.T) {
			q := &turns{free: []*turn{{}}}
			var first, second turnTaker
			first.begin(q, c.first, "", nil)
			time.AfterFunc(spell, first.end)
			began := time.Now()
			if second.begin(q, c.second, "", nil); time.Since(began) > spell != c.rests {
				t.Errorf("rank %d waited %v for a spell of rank %d", c.second, time.Since(began), c.first)
			}
		})
	}
}

func TestACrowdOfProducersEvictsNoServerOrWorkerOfItsSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newHandshakeQueue()
		var pressing []*fakeConn
		for i, e := range []errand{agreement, upkeep, heartbeats, work, proving} {
			pressing = append(pressing, &fakeConn{host: byte(200 + i)})
			l.enter(&socket{Conn: pressing[i]}, e)
		}
		time.Sleep(time.Second)
		for i := range 2 * maxHandshakes {
			l.enter(&socket{Conn: &fakeConn{host: byte(i % 20)}}, ordinary)
			time.Sleep(100 * time.Microsecond)
		}
		for i, c := range pressing {
			if c.closed {
				t.Errorf("caller %d lost its place", i)
			}
		}
	})
}
