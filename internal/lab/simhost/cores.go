package simhost

import "time"

// timeSlice is how long a connection's reader goes on to further frames before it gives up its core, as in Go.
const timeSlice = 10 * time.Millisecond

// Costs is the time of one core that each kind of work takes. All else is free.
type Costs struct {
	Wake        time.Duration // a turn of a loop or of a connection's reader, or a call of Go
	Frame       time.Duration // sent or read
	SentKiB     time.Duration
	ReadKiB     time.Duration
	Sign, Check time.Duration // one signature, of which the world learns through Signed and Checked
	Handshake   time.Duration // at the server
}

// ServerCosts returns the costs on a server's core, made so many times slower. A scaled-down
// load fills slower cores, and takes less real time to simulate.
//
// A TLS write, AES-GCM, SHA-256 of what is read, and an Ed25519 check were measured on a Xeon.
// Waking is taken to cost as much as a write, and signing half a check.
func ServerCosts(slower time.Duration) Costs {
	return Costs{
		Wake: slower * 4 * time.Microsecond, Frame: slower * 4 * time.Microsecond,
		SentKiB: slower * 180 * time.Nanosecond, ReadKiB: slower * (180 + 900) * time.Nanosecond,
		Sign: slower * 16 * time.Microsecond, Check: slower * 32 * time.Microsecond,
	}
}

// Cores is the processors of one or more machines. Work waits for a free one in order of
// arrival, and keeps it for as long as it costs. A loop, like a connection's reader, uses one at a time.
type Cores struct {
	Count int
	Costs Costs
	// Used is the cost of all work that has begun.
	Used time.Duration

	busy    int
	waiting []job
}

type job struct {
	process    *Process
	work, done func()
}

// compute runs work once a core is free, and done once its cost has passed.
func (p *Process) compute(work, done func()) {
	c := p.Machine.Cores
	if c == nil {
		work()
		done()
		return
	}
	c.waiting = append(c.waiting, job{p, work, done})
	c.dispatch()
}

func (c *Cores) dispatch() {
	for c.busy < c.Count && len(c.waiting) > 0 {
		j := c.waiting[0]
		c.waiting[0], c.waiting = job{}, c.waiting[1:]
		switch p := j.process; {
		case p.dead:
		case p.frozen:
			p.Machine.world.schedule(p, 0, func() { p.compute(j.work, j.done) })
		default:
			c.run(j)
		}
	}
}

// run does the work at once. What it sends or posts is put off by what it has spent by then.
func (c *Cores) run(j job) {
	w := j.process.Machine.world
	c.busy++
	w.costs, w.spent = c.Costs, c.Costs.Wake
	j.work()
	spent := w.spent
	w.costs, w.spent = Costs{}, 0
	c.Used += spent
	w.schedule(nil, spent, func() {
		c.busy--
		c.dispatch()
	})
	w.schedule(j.process, spent, j.done)
}

func (w *World) spendOnFrame(size int, perKiB time.Duration) {
	w.spent += w.costs.Frame + time.Duration(size)*perKiB>>10
}

// Signed charges the making of a signature to the step that is running.
func (w *World) Signed() { w.spent += w.costs.Sign }
