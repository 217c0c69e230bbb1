package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// Their bytes are arriving all the while, but only f sources bear out that the link is full.
func TestSourcesThatDripTheirFramesBuyNoPatience(t *testing.T) {
	for name, lanes := range map[string]uint32{"within the lane's share": 1, "on loan": 128} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, setup{lanes: lanes})
			c := r.consume(1, lanesUpTo(lanes)...)
			r.flow(time.Second, 0)
			for _, id := range []wire.Seat{1, 2} {
				r.brokers[id].process.Machine.Link = &simhost.Link{BytesPerSecond: 100 << 10}
			}
			for range 10 {
				r.append(1, 900<<10, 0)
				r.idle(time.Second)
			}
			c.mustCatchUp(time.Second)
			c.mustHaveWaitedAtMost(time.Second)
			c.mustAvoid(1, 2)
		})
	}
}

// The backlog's f+1 copies take 12 s to pass the link.
func TestABacklogPassesAFullLinkAboutOnce(t *testing.T) {
	const lanes, events, size = 16, 64, 4 << 10
	for name, lies := range map[string]map[wire.Seat]string{"from honest sources": nil, "beside two that withhold": {1: "withhold", 2: "withhold"}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, setup{lies: lies})
			for range events {
				r.append(1, size, lanesUpTo(lanes)...)
			}
			c := r.consume(1, lanesUpTo(lanes)...)
			link := &simhost.Link{BytesPerSecond: 1 << 20}
			r.clients[0].Machine.Link, c.paced = link, true
			handled := func() (all uint64) {
				for _, next := range c.next {
					all += next
				}
				return all
			}
			for began := r.world.Now(); handled() < lanes*events; r.idle(time.Second) {
				if r.world.Now().Sub(began) > 24*time.Second {
					t.Fatalf("%d events came, from the sources %v", handled(), c.sourceIDs())
				}
			}
			if copies := float64(link.Received) / (lanes * events * size); copies > 5 {
				t.Errorf("it was sent %.1f copies", copies)
			}
		})
	}
}

// The link carries half of the f+1 copies, in frames that each arrive at once.
func TestALinkThatIsFullOfSmallFramesCarriesNoSpare(t *testing.T) {
	const size, lasts = 1000, 6 * time.Second
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	r.flow(200*ms, 0)
	r.clients[0].Machine.Link, c.paced = &simhost.Link{BytesPerSecond: 3 * size * int(time.Second/blockTime)}, true
	before := c.next[0]
	for range lasts / blockTime {
		r.append(2, size, 0)
		r.world.RunFor(blockTime)
	}
	if got := c.next[0] - before; len(c.active) != 3 || got < 700 {
		t.Errorf("%d events came, and the sources are %v", got, c.sourceIDs())
	}
}

// The link has room for 3.6 copies, so it is only spares that fill it.
func TestWorkersThatShareAFullLinkShedTheirSparesAndCatchUp(t *testing.T) {
	const workers, lanes, size, perSecond = 4, 4, 2000, 50
	r := newRig(t, setup{})
	for id, b := range r.brokers {
		b.process.Machine.Latency = time.Duration(id%4) * 9 * ms
	}
	link := &simhost.Link{BytesPerSecond: workers * lanes * (size + 150) * perSecond * 36 / 10}
	for w := range workers {
		c := r.consume(wire.WorkerID(w+1), lanesUpTo(workers * lanes)[w*lanes:][:lanes]...)
		r.clients[w].Machine.Link, c.paced, c.choice.wary = link, true, true
	}
	r.idle(400 * ms)
	for range 20 * perSecond {
		r.append(1, size, lanesUpTo(workers*lanes)...)
		r.world.RunFor(time.Second / perSecond)
	}
	for _, c := range r.consumers {
		for lane, next := range c.next {
			if behind := len(r.truth[lane]) - int(next); behind > perSecond {
				t.Errorf("lane %d is %d events behind, with the sources %v", lane, behind, c.sourceIDs())
			}
		}
	}
}
