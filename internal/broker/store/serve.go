package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/broker/keep"
	"github.com/tallyway/tallylog/internal/broker/link/pass"
	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/spool"
)

// reply answers one call.
type reply func(m *wire.StoreAnswer, body ...[]byte)

func (r reply) parts(found [][]byte) {
	lengths, body := make([]uint32, len(found)), found[:0]
	for i, b := range found {
		if lengths[i] = uint32(len(b)); b != nil {
			body = append(body, b)
		}
	}
	r(&wire.StoreAnswer{Lengths: lengths}, body...)
}

func (s *Store) serveCalls() {
	cfg := s.cfg
	cfg.Network.Serve(cfg.Loop, storelink.LiveChannel, pass.Siblings(cfg.Trust, cfg.Self, s.acceptLive))
	cfg.Network.Serve(cfg.Loop, storelink.BulkChannel, pass.Siblings(cfg.Trust, cfg.Self, func(c transport.Conn) transport.Handler { return answering(c, s.answerBulk) }))
}

func answering(c transport.Conn, answer func(*wire.StoreCall, []byte, reply) (func(), error)) transport.Handler {
	return transport.Handler{Receive: transport.Decoding(func(m *wire.StoreCall, body []byte) (func(), error) {
		return answer(m, body, func(a *wire.StoreAnswer, body ...[]byte) {
			a.Number = m.Number
			transport.Send(c, a, body...)
		})
	})}
}

func (s *Store) acceptLive(c transport.Conn) transport.Handler {
	home := s.pusher.add(c)
	h := answering(c, func(m *wire.StoreCall, _ []byte, r reply) (func(), error) {
		parts, err := storelink.ParseParts(m.GetRead())
		return func() {
			if lanes := m.GetExpect(); lanes != nil {
				s.pusher.route(home, lane.Listed(lanes))
			}
			found := s.readMemory(parts)
			s.pusher.sendOnce(home, parts, found)
			r.parts(found)
		}, err
	})
	h.Closed = func(error) { s.pusher.remove(home) }
	return h
}

func (s *Store) answerBulk(m *wire.StoreCall, body []byte, r reply) (func(), error) {
	switch kind := m.Kind.(type) {
	case *wire.StoreCall_Read:
		parts, err := storelink.ParseParts(kind.Read)
		return func() {
			reading := storelink.NewReading(parts, s.readMemory(parts), r.parts)
			reading.AskDisk(s.cfg.Loop, s.cfg.Disk, s.cfg.Fatal)
			reading.Take(nil, 0, nil)
		}, err
	case *wire.StoreCall_Spool:
		call, err := spoollink.CallIn(kind.Spool)
		return func() {
			s.cfg.Spooled(call.Stamp, call.Asks, func(pieces []spool.Piece) {
				answer, body := spoollink.Answer(pieces)
				r(answer, body...)
			})
		}, err
	case *wire.StoreCall_Manifest:
		parts, err := storelink.ParseParts(kind.Manifest)
		if len(parts) != 1 {
			return nil, storelink.ErrMalformed
		}
		return s.onDisk(r, func(*wire.StoreAnswer) ([]byte, error) {
			b, err := keep.ReadBundle(s.cfg.Disk, parts[0].Name)
			if err != nil {
				return nil, err
			}
			return b.Manifest(), nil
		}), err
	case *wire.StoreCall_Mend:
		bundles, err := parseBundles(kind.Mend, body)
		return s.onDisk(r, func(*wire.StoreAnswer) ([]byte, error) { return nil, s.cfg.Disk.Mend(bundles) }), err
	case *wire.StoreCall_Refill:
		return s.refill(kind.Refill, r)
	case *wire.StoreCall_Loose:
		return s.onDisk(r, func(*wire.StoreAnswer) ([]byte, error) {
			refs := s.cfg.Disk.Loose()
			return storelink.EncodeRefs(refs[:min(len(refs), storelink.MaxReadBytes/chapter.RefSize)]), nil
		}), nil
	case *wire.StoreCall_Offer:
		return s.file(r, kind.Offer, append(chapter.Table{}, body...)), nil
	case *wire.StoreCall_Filed:
		return s.file(r, kind.Filed, nil), nil
	case *wire.StoreCall_Weigh:
		return s.onDisk(r, func(a *wire.StoreAnswer) ([]byte, error) {
			w, err := s.cfg.Disk.Weigh(kind.Weigh.GetAfter(), kind.Weigh.GetHeight())
			if err == nil {
				a.Weight, a.Weighing = &w.Sum, w.Pending
			}
			return nil, err
		}), nil
	}
	return func() { r(&wire.StoreAnswer{Process: s.process}) }, nil
}

func (s *Store) file(r reply, c *wire.ChapterName, table chapter.Table) func() {
	return s.onDisk(r, func(a *wire.StoreAnswer) (_ []byte, err error) {
		a.Held, err = s.cfg.Disk.File(storelink.ChapterOf(c), table)
		return nil, err
	})
}

// onDisk returns the step that has work fill in an answer off the loop, and sends it.
func (s *Store) onDisk(r reply, work func(*wire.StoreAnswer) (body []byte, err error)) func() {
	return func() {
		var body []byte
		var err error
		a := &wire.StoreAnswer{}
		s.cfg.Loop.Go(func() { body, err = work(a) }, func() {
			if keep.IsBroken(err) {
				s.cfg.Fatal(fmt.Errorf("using the store's folder: %w", err))
				return
			}
			a.Full = errors.Is(err, datadir.ErrFull)
			r(a, body)
		})
	}
}

// parseBundles takes the voter's word for their refs.
func parseBundles(list *wire.PartList, body []byte) ([]*batch.Bundle, error) {
	parts, err := storelink.ParseParts(list)
	if err != nil {
		return nil, err
	}
	all, err := storelink.Cut(body, list.GetLength())
	bundles := make([]*batch.Bundle, len(all))
	for i, bytes := range all {
		bundles[i] = &batch.Bundle{Ref: parts[i].Ref, Bytes: bytes}
	}
	return bundles, err
}

func (s *Store) refill(m *wire.Refill, r reply) (func(), error) {
	parts, err := storelink.ParseParts(m.GetBundles())
	return func() {
		pull.All(s.cfg.Loop, s.history, wire.Seat(m.Broker), parts, time.Duration(m.Wait), func(bundles []*batch.Bundle, got []bool) {
			s.onDisk(r, func(a *wire.StoreAnswer) ([]byte, error) {
				a.Held = got
				return nil, s.cfg.Disk.Mend(bundles)
			})()
		})
	}, err
}
