package wan

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/host/transport"
)

// A stamp is the time at which a parcel arrives, in 8 bytes, and then its length, in 4. Both are little-endian.
const stampSize = 12

var parcels = sync.Pool{New: func() any { return new([]byte) }}

// farConn carries each write as a parcel behind a stamp. One goroutine may read while another writes.
type farConn struct {
	*transport.QuietConn
	network      *Network
	member, peer int
	delay        time.Duration

	in     *bufio.Reader // so that a small parcel and its stamp cost one system call
	alarm  *alarm
	unread int // of the parcel that has arrived

	// A write that runs out of time leaves these for the next.
	stamp       [stampSize]byte
	unsentStamp []byte
	unsent      int
}

func newFarConn(tcp *transport.QuietConn, m *Machine, peer int) (*farConn, error) {
	alarm, err := newAlarm()
	if err != nil {
		return nil, err
	}
	c := &farConn{
		QuietConn: tcp, network: m.network, member: m.member, peer: peer, delay: m.network.Delay(m.member, peer),
		in: bufio.NewReader(tcp), alarm: alarm,
	}
	m.network.add(c)
	return c, nil
}

func (c *farConn) release() {
	c.network.remove(c)
	c.alarm.close()
}

func (c *farConn) Write(p []byte) (int, error) {
	if c.unsent == 0 {
		binary.LittleEndian.PutUint64(c.stamp[:], uint64(c.network.Now()+c.delay))
		binary.LittleEndian.PutUint32(c.stamp[8:], uint32(len(p)))
		c.unsentStamp, c.unsent = c.stamp[:], len(p)
	}
	parcel := parcels.Get().(*[]byte)
	defer parcels.Put(parcel)
	*parcel = append(append((*parcel)[:0], c.unsentStamp...), p[:min(len(p), c.unsent)]...)
	sent, err := c.QuietConn.Write(*parcel)
	ofStamp := min(sent, len(c.unsentStamp))
	n := sent - ofStamp
	c.unsentStamp, c.unsent = c.unsentStamp[ofStamp:], c.unsent-n
	return n, err
}

func (c *farConn) Read(p []byte) (n int, err error) {
	if c.unread == 0 {
		err = c.awaitParcel()
	}
	if err == nil {
		n, err = c.in.Read(p[:min(len(p), c.unread)])
		c.unread -= n
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		_ = c.alarm.sleep(c.delay) // the peer's end has no stamp, and travels too
	}
	return n, err
}

func (c *farConn) awaitParcel() error {
	stamp, err := c.in.Peek(stampSize)
	if err != nil {
		if len(stamp) > 0 && errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		}
		return err
	}
	arrival := time.Duration(binary.LittleEndian.Uint64(stamp))
	c.unread = int(binary.LittleEndian.Uint32(stamp[8:]))
	_, _ = c.in.Discard(stampSize)                              // it has been peeked at
	return c.alarm.sleep(min(arrival-c.network.Now(), c.delay)) // two machines' clocks may differ
}
