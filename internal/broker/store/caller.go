package store

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

const (
	// These bound the unanswered calls of one connection, and so the queues and disk reads at the other end.
	maxCalled      = 64
	maxCalledBytes = 32 << 20
	// manifestCost stands in for the size of a manifest, which its caller does not know.
	manifestCost = 1 << 20
	// callPatience is the ticks after which one unanswered call shows that the store's disk hangs.
	callPatience = 200
)

// call is one call to a store. done gets a nil answer if the connection is down.
type call struct {
	message *wire.StoreCall
	body    [][]byte
	cost    int         // the bytes of the call and its answer
	moot    func() bool // if set, says that the answer is no longer wanted
	done    func(*wire.StoreAnswer, []byte)

	number uint64
	sentAt int // tick
}

// caller makes calls on one live or bulk connection at a time. It belongs to that connection's loop.
type caller struct {
	pushed func(*wire.PartList, []byte) error // if set; it runs off the loop

	conn          transport.Conn // nil while it is down
	waiting, sent []call
	cost          int // of sent
	numbers       uint64
	ticks         int
	heardAt       int // the tick of the last answer
}

func (c *caller) open(conn transport.Conn) transport.Handler {
	c.conn = conn
	return transport.Handler{
		Receive: transport.Decoding(func(m *wire.StoreAnswer, body []byte) (func(), error) {
			if m.Pushed != nil && c.pushed != nil {
				return nil, c.pushed(m.Pushed, body)
			}
			return func() { c.answered(m, body) }, nil
		}),
		Closed: func(error) { c.close() },
	}
}

// close fails every call.
func (c *caller) close() {
	if c.conn != nil {
		c.conn.Close()
	}
	failed := slices.Concat(c.sent, c.waiting)
	c.conn, c.sent, c.waiting, c.cost = nil, nil, nil, 0
	for _, one := range failed {
		one.done(nil, nil)
	}
}

func (c *caller) call(one call) {
	if c.conn == nil {
		one.done(nil, nil)
		return
	}
	c.waiting = append(c.waiting, one)
	c.send()
}

func (c *caller) send() {
	for len(c.waiting) > 0 && (len(c.sent) == 0 || len(c.sent) < maxCalled && c.cost+c.waiting[0].cost <= maxCalledBytes) {
		one := c.waiting[0]
		c.waiting[0], c.waiting = call{}, c.waiting[1:]
		if one.moot != nil && one.moot() {
			continue
		}
		c.numbers++
		one.number, one.sentAt = c.numbers, c.ticks
		c.sent, c.cost = append(c.sent, one), c.cost+one.cost
		transport.Send(c.conn, &wire.StoreCall{Number: one.number, Kind: one.message.GetKind()}, one.body...)
	}
}

func (c *caller) answered(m *wire.StoreAnswer, body []byte) {
	i := slices.IndexFunc(c.sent, func(one call) bool { return one.number == m.Number })
	if i < 0 {
		return
	}
	one := c.sent[i]
	c.sent, c.cost, c.heardAt = slices.Delete(c.sent, i, i+1), c.cost-one.cost, c.ticks
	c.send()
	one.done(m, body)
}

func (c *caller) tick() {
	c.ticks++
	c.waiting = slices.DeleteFunc(c.waiting, func(one call) bool { return one.moot != nil && one.moot() })
	if len(c.sent) > 0 && c.ticks-c.sent[0].sentAt > callPatience {
		c.conn.Close()
	}
}

// quiet returns the ticks since the last answer.
func (c *caller) quiet() int { return c.ticks - c.heardAt }
