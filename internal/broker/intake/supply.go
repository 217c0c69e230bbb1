package intake

import (
	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// What one peer's pulls may cost this broker.
const (
	maxAsked       = 2 * maxPulls
	maxSupplyReads = 4
	supplyRate     = 100 << 20 // bytes a second
	askCost        = 8 << 10   // bytes that each pull counts for, found or not
	maxSupplyQueue = 32 << 20
)

// supplier answers one peer's pulls.
type supplier struct {
	cfg     *Config
	writer  *writer
	conn    transport.Conn
	meter   fair.Meter
	asks    []*wire.Pull
	reading int
}

func servePulls(cfg *Config, w *writer) {
	suppliers := make([]*supplier, cfg.Trust.Cluster().Size())
	for i := range suppliers {
		suppliers[i] = &supplier{cfg: cfg, writer: w, meter: fair.NewMeter(cfg.Loop, supplyRate, maxSupplyQueue/2)}
	}
	cfg.Network.Serve(cfg.Loop, PullChannel, func(c transport.Conn) transport.Handler {
		return suppliers[c.Peer().Member].open(c)
	})
}

func (s *supplier) open(c transport.Conn) transport.Handler {
	if s.conn != nil {
		s.conn.Close()
	}
	s.conn, s.asks = c, nil
	return s.meter.Handle(c, askCost, transport.Handler{
		Receive: transport.Decoding(func(m *wire.Pull, _ []byte) (func(), error) {
			_, err := pulledRef(m)
			return func() { s.ask(c, m) }, err
		}),
	})
}

func (s *supplier) ask(c transport.Conn, m *wire.Pull) {
	if c != s.conn || len(s.asks) >= maxAsked {
		c.Close()
		return
	}
	s.asks = append(s.asks, m)
	s.serve()
}

func (s *supplier) serve() {
	for len(s.asks) > 0 && s.reading < maxSupplyReads {
		m, c := s.asks[0], s.conn
		s.asks = s.asks[1:]
		ref, _ := pulledRef(m)
		if c.Queued() > maxSupplyQueue {
			s.answer(c, m, nil)
		} else if b := s.writer.pending(ref); b != nil && b.Whole() {
			s.answer(c, m, b.Bytes)
		} else {
			s.read(c, m, ref)
		}
	}
}

func (s *supplier) read(c transport.Conn, m *wire.Pull, ref batch.Ref) {
	s.reading++
	name := payloads.Name{Ref: ref}
	s.cfg.Loop.Go(func() {
		// If no chapter can be read, a store may still have it loose.
		if filed, err := s.cfg.Name(ref); err == nil {
			name = filed
		}
	}, func() {
		s.cfg.Stores.Read(s.cfg.Loop, []payloads.Part{name.Whole()}, func(read [][]byte) {
			s.reading--
			s.answer(c, m, read[0])
			s.serve()
		})
	})
}

func (s *supplier) answer(c transport.Conn, m *wire.Pull, bytes []byte) {
	transport.Send(c, m, bytes)
	s.meter.Charge(len(bytes))
}
