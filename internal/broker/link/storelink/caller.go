package storelink

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

const (
	// These bound the unanswered calls of one connection, and so the queues and disk reads at the other end.
	maxCalled      = 64
	maxCalledBytes = 32 << 20
	// ManifestCost stands in for the size of a manifest, which its caller does not know.
	ManifestCost = 1 << 20
	// CallPatience is the ticks after which one unanswered call shows that the store's disk hangs.
	CallPatience = 200
	// slowestDisk is the bytes a tick that a long read is allowed, since nothing is sent until it is whole.
	slowestDisk = 256 << 10
)

// Call is one call to a store. Done gets a nil answer if the connection is down.
type Call struct {
	Message *wire.StoreCall
	Body    [][]byte
	Cost    int         // the bytes of the call and its answer
	Moot    func() bool // if set, says that the answer is no longer wanted
	Done    func(*wire.StoreAnswer, []byte)

	number uint64
	sentAt int // tick
}

// Caller makes calls on one live or bulk connection at a time. It belongs to that connection's loop.
type Caller struct {
	Pushed func(*wire.PartList, []byte) error // if set; it runs off the loop

	Conn          transport.Conn // nil while it is down
	waiting, sent []Call
	cost          int // of sent
	numbers       uint64
	ticks         int
	heardAt       int         // the tick of the last answer, or of bytes that one may be waiting behind
	heard         atomic.Bool // a frame since the last tick
	deaf          int         // ticks without one, while one was due
	probing       bool
}

// Open takes a new connection.
func (c *Caller) Open(conn transport.Conn) transport.Handler {
	c.Conn = conn
	return transport.Handler{
		Receive: transport.Decoding(func(m *wire.StoreAnswer, body []byte) (func(), error) {
			if c.heard.Store(true); m.Pushed != nil && c.Pushed != nil {
				return nil, c.Pushed(m.Pushed, body)
			}
			return func() { c.answered(m, body) }, nil
		}),
		Closed: func(error) { c.Close() },
	}
}

// Close fails every call.
func (c *Caller) Close() {
	if c.Conn != nil {
		c.Conn.Close()
	}
	failed := slices.Concat(c.sent, c.waiting)
	c.Conn, c.sent, c.waiting, c.cost = nil, nil, nil, 0
	for _, one := range failed {
		one.Done(nil, nil)
	}
}

// Call sends a call as soon as the connection has room for it.
func (c *Caller) Call(one Call) {
	if c.Conn == nil {
		one.Done(nil, nil)
		return
	}
	c.waiting = append(c.waiting, one)
	c.send()
}

func (c *Caller) send() {
	for len(c.waiting) > 0 && (len(c.sent) == 0 || len(c.sent) < maxCalled && c.cost+c.waiting[0].Cost <= maxCalledBytes) {
		one := c.waiting[0]
		c.waiting[0], c.waiting = Call{}, c.waiting[1:]
		if one.Moot != nil && one.Moot() {
			continue
		}
		c.numbers++
		one.number, one.sentAt = c.numbers, c.ticks
		c.sent, c.cost = append(c.sent, one), c.cost+one.Cost
		transport.Send(c.Conn, &wire.StoreCall{Number: one.number, Kind: one.Message.GetKind()}, one.Body...)
	}
}

func (c *Caller) answered(m *wire.StoreAnswer, body []byte) {
	i := slices.IndexFunc(c.sent, func(one Call) bool { return one.number == m.Number })
	if i < 0 {
		return
	}
	one := c.sent[i]
	c.sent, c.cost, c.heardAt = slices.Delete(c.sent, i, i+1), c.cost-one.Cost, c.ticks
	c.send()
	one.Done(m, body)
}

// Tick must be called every TickEvery. It closes a connection on which a call hangs.
func (c *Caller) Tick(now time.Time) {
	c.ticks++
	if c.Strained(now) { // a long frame, or one on a crowded link, is on its way
		c.heardAt = c.ticks
		c.heard.Store(true)
	}
	if c.heard.Swap(false) {
		c.deaf = 0
	} else if c.numbers > 0 && (c.Conn == nil || !c.Idle()) {
		c.deaf++
	}
	c.waiting = slices.DeleteFunc(c.waiting, func(one Call) bool { return one.Moot != nil && one.Moot() })
	if len(c.sent) > 0 && c.ticks-c.sent[0].sentAt > CallPatience {
		c.Conn.Close()
	}
}

// Strained reports whether bytes have lately come of frames that are slow to arrive.
func (c *Caller) Strained(now time.Time) bool {
	return c.Conn != nil && now.Before(c.Conn.Strain().Until)
}

// Probe makes a call that needs no disk, unless the last one is unanswered.
func (c *Caller) Probe() {
	if !c.probing {
		c.probing = true
		c.Call(Call{Done: func(*wire.StoreAnswer, []byte) { c.probing = false }})
	}
}

// SilentFor reports whether the link has owed a frame for so many ticks, and no bytes of one have come.
func (c *Caller) SilentFor(ticks int) bool { return c.deaf >= ticks }

// CloseIfSilent fails the calls of a link that is SilentFor so many ticks, beyond the time that
// a disk may take over them. A new connection has that long again.
func (c *Caller) CloseIfSilent(ticks int) {
	if c.SilentFor(ticks + min(c.cost, MaxReadBytes)/slowestDisk) {
		c.CloseIfDeaf(ticks)
	}
}

// CloseIfDeaf is CloseIfSilent with no time allowed for a disk.
func (c *Caller) CloseIfDeaf(ticks int) {
	if c.deaf >= ticks && !c.Idle() && c.ticks-c.sent[0].sentAt >= ticks {
		c.Conn.Close()
	}
}

// Crowded reports whether calls are waiting to be sent, as a probe then may be.
func (c *Caller) Crowded() bool { return len(c.waiting) > 0 }

// Quiet returns the ticks since the last answer.
func (c *Caller) Quiet() int { return c.ticks - c.heardAt }

// Idle reports whether every call that was sent has been answered.
func (c *Caller) Idle() bool { return len(c.sent) == 0 }
