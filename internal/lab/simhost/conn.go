package simhost

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

const (
	// socketBuffer is how many unread bytes count as written.
	socketBuffer = 256 << 10
	// timePerByte gives each connection 1 GB/s, where no Link limits it.
	timePerByte = time.Nanosecond
)

// conn is one end of a connection. It holds the frames on their way to it.
type conn struct {
	network *network
	loop    loop.Loop
	other   *conn
	peer    identity.Peer
	roles   identity.Roles // of which the peer needs one
	in, out transport.Limits
	traffic *Traffic
	account *account

	judgedBy *identity.Cluster // the last to admit the peer
	handler  transport.Handler
	backlog  backlog
	inbox    []packet
	unread   int    // bytes in backlog and inbox
	taken    uint64 // bytes that have passed the links
	strain   transport.Strain
	delivery event
	watchdog *event // pending while the peer gets nothing through

	opened, held bool
	delivering   bool // delivery is pending
	closed       bool
	halfOpen     bool // its peer has vanished, and nothing is looking
	dropSteps    bool // Close was called
}

// packet is a frame, or with end set, news that the sender has closed.
type packet struct {
	frame transport.Frame
	end   error
	due   time.Duration // when it leaves its sender, and in an inbox, when it arrives
}

func (p packet) size() int { return len(p.frame.Head) + len(p.frame.Body) }

func (c *conn) machine() *Machine { return c.network.process.Machine }

func (c *conn) authenticate(member wire.MemberID) (err error) {
	if c.roles == 0 {
		return nil
	}
	c.peer, err = transport.Welcome(c.network.trust, member, c.other.network.credential.Current().Certificate, c.roles, c.loop.Wall())
	return err
}

func (c *conn) admit() error {
	cluster, now := c.network.trust.Cluster(), c.loop.Wall()
	if c.roles == 0 || cluster == c.judgedBy && now.UnixNano() < c.peer.NotAfter {
		return nil
	}
	if c.network.trust.Outgoing() == nil { // or the verdict may change though the newest configuration does not
		c.judgedBy = cluster
	}
	return transport.AdmitUnder(c.network.trust, c.peer, c.roles, now)
}

func (c *conn) start(open transport.Opener) {
	c.network.conns = append(c.network.conns, c)
	process, read, delivered := c.network.process, c.read, c.delivered
	c.delivery = event{process, func() { process.compute(read, delivered) }}
	c.loop.Post(func() {
		c.handler, c.opened = open(c), true
		c.wake()
	})
}

func (c *conn) Peer() identity.Peer { return c.peer }

func (c *conn) Queued() int { return max(c.other.unread-socketBuffer, 0) }

func (c *conn) Unsent() int { return max(c.other.backlog.bytes-c.other.backlog.passed, c.Queued()) }

func (c *conn) Taken() uint64 { return c.other.taken }

func (c *conn) Strain() transport.Strain { return c.strain }

func (c *conn) Hold(held bool) {
	c.held = held
	c.wake()
}

func (c *conn) Send(head []byte, body ...[]byte) {
	if c.closed || c.network.process.dead {
		return
	}
	if c.halfOpen {
		c.halfOpen = false
		c.probe(transport.DeadAfter)
	}
	size := transport.BodySize(body)
	if err := c.out.CheckFrame(len(head), size); err != nil {
		c.abort(err)
	} else if err := c.admit(); err != nil {
		c.abort(err)
	} else if c.Queued()+len(head)+size > c.out.Queue {
		c.abort(transport.ErrQueueFull)
	} else {
		w := c.network.world
		w.spendOnFrame(len(head)+size, w.costs.SentKiB)
		c.traffic.Sent += len(head) + size
		c.other.push(packet{frame: transport.Frame{Head: head, Body: bytes.Join(body, nil)}})
	}
}

func (c *conn) Close() {
	c.dropSteps = true
	if c.finish(transport.ErrClosed) {
		c.other.push(packet{end: io.EOF})
	}
}

func (c *conn) Abandon() {
	c.dropSteps = true
	c.abort(transport.ErrClosed)
}

// abort closes this end for a reason, and resets the other.
func (c *conn) abort(err error) {
	if c.finish(err) {
		c.other.loseTail()
		c.other.push(packet{end: syscall.ECONNRESET})
	}
}

func (c *conn) reset() { c.abort(syscall.ECONNRESET) }

// vanish closes this end and leaves the other to find out.
func (c *conn) vanish() {
	if other := c.other; c.finish(syscall.ECONNRESET) {
		other.loseTail()
		if other.halfOpen = other.machine().Unprobed; !other.halfOpen {
			other.probe(transport.DeadAfter)
		}
	}
}

// probe is the kernel asking after a vanished peer. Its machine, once back, says that it knows of no connection.
func (c *conn) probe(patience time.Duration) {
	const every = 500 * time.Millisecond
	c.network.world.After(every, func() {
		switch {
		case !c.other.machine().off && !c.isCut():
			c.finish(syscall.ECONNRESET)
		case patience <= every:
			c.finish(syscall.ETIMEDOUT)
		default:
			c.probe(patience - every)
		}
	})
}

// finish closes this end, and reports whether it was open.
func (c *conn) finish(err error) bool {
	if c.closed {
		return false
	}
	c.closed, c.inbox = true, nil
	c.backlog.drop()
	c.network.conns = slices.DeleteFunc(c.network.conns, func(d *conn) bool { return d == c })
	c.loop.Post(func() {
		if c.handler.Closed != nil {
			c.handler.Closed(err)
		}
	})
	return true
}

// loseTail drops the frames after a random one, as if they had never been written.
func (c *conn) loseTail() {
	c.inbox = c.inbox[:c.network.world.rand.IntN(len(c.inbox)+1)]
	c.backlog.drop()
}

func (c *conn) push(p packet) {
	c.unread += p.size()
	if c.closed {
		return
	}
	w := c.network.world
	p.due = w.now + w.spent
	if b := &c.backlog; len(b.packets) > 0 || c.other.machine().Link != c.machine().Link {
		b.packets, b.bytes = append(b.packets, p), b.bytes+p.size()
	} else {
		c.taken += uint64(p.size())
		c.propagate(p, time.Duration(p.size())*timePerByte)
	}
	c.wake()
}

// propagate has a packet arrive after the path's latency, and at least gap after the one before.
func (c *conn) propagate(p packet, gap time.Duration) {
	w := c.network.world
	p.due = max(p.due, w.now) + w.latency(c.other.machine(), c.machine())
	if n := len(c.inbox); n > 0 {
		p.due = max(p.due, c.inbox[n-1].due)
	}
	p.due += gap
	c.inbox = append(c.inbox, p)
}

func (c *conn) isCut() bool { return c.network.world.isCut(c.other.machine(), c.machine()) }

// account is the frames that wait for the loop, of all connections that share one ReadBudget.
type account struct {
	cost   int
	budget int // if it is a participant's
}

func (c *conn) accountFull() bool {
	return c.account.cost >= cmp.Or(c.account.budget, c.in.ReadBudget())
}

// release gives back a frame's cost, and wakes the connections that were waiting for room.
func (c *conn) release(cost int) {
	full := c.accountFull()
	if c.account.cost -= cost; !full || c.accountFull() {
		return
	}
	for _, other := range c.network.conns {
		if other.account == c.account {
			other.wake()
		}
	}
}

func (c *conn) reading() bool {
	return c.opened && !c.held && !c.accountFull() && !c.network.process.frozen
}

// wake arranges for whatever this end should do next.
func (c *conn) wake() {
	if c.closed {
		return
	}
	w, cut := c.network.world, c.isCut()
	switch stuck := cut || !c.reading() && c.unread > socketBuffer; {
	case stuck && c.watchdog == nil:
		c.watchdog = w.schedule(nil, transport.DeadAfter, c.timeOut)
	case !stuck && c.watchdog != nil:
		c.watchdog.run, c.watchdog = nil, nil
	}
	c.transmit()
	if !c.delivering && len(c.inbox) > 0 && !cut && c.reading() {
		c.delivering = true
		w.enqueue(&c.delivery, c.inbox[0].due-w.now)
	}
}

func (c *conn) timeOut() {
	c.other.abort(syscall.ETIMEDOUT)
	if c.isCut() {
		c.finish(syscall.ETIMEDOUT)
	}
}

func (c *conn) delivered() {
	c.delivering = false
	c.wake()
}

func (c *conn) read() {
	w := c.network.world
	for len(c.inbox) > 0 && c.inbox[0].due <= w.now && c.reading() && !c.isCut() && w.spent < timeSlice {
		p := c.inbox[0]
		if c.inbox[0] = (packet{}); len(c.inbox) > 1 {
			c.inbox = c.inbox[1:]
		} else {
			c.inbox = c.inbox[:0] // which keeps its memory for the next
		}
		if p.end != nil {
			c.finish(p.end)
		} else if err := c.receive(p.frame); err != nil {
			c.abort(err)
		}
	}
}

func (c *conn) receive(f transport.Frame) error {
	w := c.network.world
	w.spendOnFrame(len(f.Head)+len(f.Body), w.costs.ReadKiB)
	c.unread -= len(f.Head) + len(f.Body)
	w.note(uint64(crc32.ChecksumIEEE(f.Head))<<32 | uint64(crc32.ChecksumIEEE(f.Body)))
	if err := c.in.CheckFrame(len(f.Head), len(f.Body)); err != nil {
		return err
	}
	if err := c.admit(); err != nil || c.handler.Receive == nil {
		return err
	}
	c.traffic.Frames++
	c.traffic.Read += len(f.Head) + len(f.Body)
	var step func()
	var err error
	var lent []byte // is wiped after the step, so that a receiver which keeps any of it fails
	if c.in.Lent {
		lent = slices.Concat(f.Head, f.Body)
		f.Head, f.Body = lent[:len(f.Head):len(f.Head)], lent[len(f.Head):]
	}
	w.as(Step{Process: c.network.process, traffic: c.traffic}, func() { step, err = c.handler.Receive(f) })
	if err == nil && step == nil {
		return nil
	}
	if err != nil {
		c.abort(err) // first, so that the handler can charge for the frame before its cost is released
	}
	cost, live := c.in.ReadCost(len(f.Head)+len(f.Body)), !c.closed
	c.account.cost += cost
	c.loop.Post(func() {
		if live && !c.dropSteps {
			step()
		}
		clear(lent)
		c.release(cost)
	})
	return nil
}
