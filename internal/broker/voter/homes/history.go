package homes

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Index is a voter's chapters. Its calls block.
type Index interface {
	// LocateWithin returns a lane's head at an offset, and the rows of about maxBytes of events from there on.
	// There are none if the first alone is over firstBytes.
	LocateWithin(id lane.ID, from uint64, maxBytes, firstBytes int) (lane.Head, []payloads.Row, error)
	// Diagnose checks an event's row, and its bundle if that is in the voter's folder, so that damage becomes a gap.
	Diagnose(id lane.ID, offset uint64) error
}

// History reads a member's events at its voter.
type History struct {
	Index  Index
	Stores payloads.Stores
}

// ReadLanes implements feed.History. At a lane's end the run is empty. Errors are ErrUnread and those of Index.
func (h History) ReadLanes(l loop.Loop, reads ...*homelink.Read) {
	h.locate(l, reads, func() { homelink.Fetch(l, h.Stores, reads, h.ReadLanes) })
}

// locate takes the reads one after another. One that is doubted must come alone.
func (h History) locate(l loop.Loop, reads []*homelink.Read, done func()) {
	l.Go(func() {
		for _, r := range reads {
			if r.Doubted {
				_ = h.Index.Diagnose(r.Lane, r.From) // LocateWithin goes by what it found
			}
			firstBytes := math.MaxInt
			if r.Small {
				firstBytes = homelink.SmallEvent
			}
			r.Before, r.Rows, r.Err = h.Index.LocateWithin(r.Lane, r.From, r.MaxBytes, firstBytes)
		}
	}, func() {
		r := reads[0]
		if !r.Doubted || len(r.Rows) == 0 || r.Rows[0].Local != nil {
			done()
			return
		}
		// A store checks a whole bundle to make its manifest, and reports the damage.
		h.Stores.Manifest(l, r.Rows[0].Name, func(payloads.ID, *batch.Bundle) { done() })
	})
}

// acceptRows tells a home where old events lie. The home makes one call at a time, and shares its calls among members.
func (v *Homes) acceptRows(conn transport.Conn) transport.Handler {
	return transport.Handler{Receive: transport.Decoding(func(call *wire.RowsCall, _ []byte) (func(), error) {
		reads := make([]*homelink.Read, len(call.Asks))
		for i, ask := range call.Asks {
			id := lane.ID{Topic: wire.TopicID(ask.Topic), Number: ask.Lane}
			reads[i] = &homelink.Read{Lane: id, From: ask.From, MaxBytes: int(ask.MaxBytes), Doubted: ask.Doubted, Small: ask.Small}
		}
		if len(reads) == 0 || homelink.Together(reads) < len(reads) {
			return nil, errors.New("a call for rows has too few lanes, or too many")
		}
		return func() { v.answerRows(conn, reads) }, nil
	})}
}

// answerRows shares the reads among about MaxAsks trips to the disk.
func (v *Homes) answerRows(conn transport.Conn, reads []*homelink.Read) {
	var trips [][]*homelink.Read
	var plain []*homelink.Read
	for _, r := range reads {
		if r.Doubted {
			trips = append(trips, []*homelink.Read{r})
		} else {
			plain = append(plain, r)
		}
	}
	trips = slices.AppendSeq(trips, slices.Chunk(plain, 1+(len(reads)-1)/homelink.MaxAsks))
	left := len(trips)
	for _, trip := range trips {
		v.cfg.History.locate(v.cfg.RowsLoop, trip, func() {
			if left--; left == 0 {
				transport.Send(conn, replyOf(reads))
			}
		})
	}
}

func replyOf(reads []*homelink.Read) *wire.RowsReply {
	rows, named, reply := &homelink.RowEncoder{}, map[payloads.Name]uint32{}, &wire.RowsReply{TakesSmall: true}
	var last payloads.Chapter
	for _, r := range reads {
		reply.Answers = append(reply.Answers, &wire.RowsAnswer{Before: r.Before.Chain[:], Rows: uint32(len(r.Rows))})
		for j := range r.Rows {
			row := &r.Rows[j]
			index, known := named[row.Name]
			if !known {
				index, last = rows.Name(homelink.EncodeName(row.Name, last)), row.Chapter
				named[row.Name] = index
			}
			rows.Add(index, &lane.Row{At: row.At, Size: row.Length, Member: row.Origin.Member, Producer: row.Origin.Producer}, row.Local)
			m := &rows.Rest
			m.Time, m.Height, m.Chains = append(m.Time, row.Origin.Time), append(m.Height, row.Origin.Height), append(m.Chains, row.Chain[:]...)
		}
	}
	reply.Rows = rows.Finish()
	return reply
}
