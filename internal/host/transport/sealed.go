package transport

import (
	"errors"
	"os"
	"sync"
	"time"
)

// sealRoom is the part of a buffer that is left for what TLS adds.
const sealRoom = 2 << 10

var smallBuffers = sync.Pool{New: func() any { return new([recordSize + sealRoom]byte) }}

// sealed is the records that TLS has made and the socket has yet to write. After the handshake TLS
// itself never waits for the peer, since it would hold a lock that writeAtOnce needs.
type sealed struct {
	// These are the writer's, which has one of the buffers from gather until scatter.
	small       *[recordSize + sealRoom]byte
	large       *[socketBuffer]byte
	plain, room int // bytes before TLS that the buffer holds, and may hold

	mu      sync.Mutex // TLS also writes from its reader, for alerts and key updates, which go with the next frame
	records []byte
}

func (s *socket) Write(p []byte) (int, error) {
	if s.lender == nil {
		return s.writePatiently(p)
	}
	b := &s.sealed
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.records)+len(p) > max(cap(b.records), sealRoom/4) {
		return 0, ErrQueueFull
	}
	b.records = append(b.records, p...)
	return len(p), nil
}

// gather takes a buffer for so many bytes, and reports whether they all fit.
func (s *socket) gather(size int) bool {
	b := &s.sealed
	var buffer []byte
	if size > recordSize && s.lender.writeBuffers.TryAcquire(1) {
		b.large = largeBuffers.Get().(*[socketBuffer]byte)
		buffer = b.large[:0]
		s.hold(socketBuffer)
	} else {
		b.small = smallBuffers.Get().(*[recordSize + sealRoom]byte)
		buffer = b.small[:0]
	}
	b.moveTo(buffer)
	b.plain, b.room = 0, cap(buffer)-sealRoom
	return size <= b.room
}

// scatter gives the buffer back.
func (s *socket) scatter() {
	b := &s.sealed
	if b.moveTo(nil); b.large != nil {
		largeBuffers.Put(b.large)
		s.lender.writeBuffers.Release(1)
		s.hold(-socketBuffer)
	} else {
		smallBuffers.Put(b.small)
	}
	b.small, b.large = nil, nil
}

func (b *sealed) moveTo(buffer []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	buffer = append(buffer, b.records...)
	b.records = buffer
}

// makeRoom flushes the buffer unless a record of that size fits.
func (s *socket) makeRoom(size int) error {
	if s.sealed.plain += size; s.sealed.plain <= s.sealed.room {
		return nil
	}
	s.sealed.plain = size
	return s.flush()
}

// offer writes what the kernel takes at once, and reports whether that was all. It leaves errors for flush to find.
func (s *socket) offer() bool {
	conn, ok := s.Conn.(Hasty)
	if !ok || !conn.SetHasty(true) {
		return false
	}
	defer conn.SetHasty(false)
	return s.sealed.drain(s.writeOnce) == nil
}

func (s *socket) flush() error {
	if s.offer() {
		return nil
	}
	return s.sealed.drain(s.writePatiently)
}

func (b *sealed) drain(write func([]byte) (int, error)) error {
	b.mu.Lock()
	records := b.records
	b.mu.Unlock()
	n, err := write(records)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.records = b.records[:copy(b.records, b.records[n:])]
	return err
}

func (s *socket) writeOnce(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	s.written.Add(uint64(n))
	s.spoke.Store(true)
	return n, err
}

// writePatiently waits for a slow peer, but not for one that takes nothing for DeadAfter.
func (s *socket) writePatiently(p []byte) (written int, err error) {
	defer func() { _ = s.SetWriteDeadline(time.Time{}) }() // fails only on a closed socket
	for {
		if err := s.SetWriteDeadline(time.Now().Add(DeadAfter)); err != nil {
			return written, err
		}
		n, err := s.writeOnce(p[written:])
		if written += n; n == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return written, err
		}
	}
}
