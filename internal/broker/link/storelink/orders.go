package storelink

import (
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Verb is what a voter tells a store to do with a bundle.
type Verb byte

// The verbs.
const (
	VerbKeep Verb = iota
	VerbSkip
	VerbDiscard
	VerbPut // as VerbKeep, for the bundle that is the frame's body
)

// Order is a voter's word on one bundle of a member.
type Order struct {
	Verb   Verb
	Member wire.MemberID
	Ref    batch.Ref
}

const orderSize = 5 + chapter.RefSize

// Append adds the order to an encoded list.
func (o Order) Append(b []byte) []byte {
	return chapter.AppendRef(le.AppendUint32(append(b, byte(o.Verb)), uint32(o.Member)), o.Ref)
}

// ParseOrders reads a list that Append made.
func ParseOrders(b []byte, members wire.MemberID) ([]Order, error) {
	orders := make([]Order, 0, len(b)/orderSize)
	for one := range slices.Chunk(b, orderSize) {
		if len(one) < orderSize || Verb(one[0]) > VerbPut || le.Uint32(one[1:]) >= uint32(members) {
			return nil, ErrMalformed
		}
		orders = append(orders, Order{Verb(one[0]), wire.MemberID(le.Uint32(one[1:])), chapter.RefAt(one[5:])})
	}
	return orders, nil
}

// Gatherer sends what one turn of a loop has to say as one frame, since a frame costs far more than its bytes.
type Gatherer struct {
	Loop loop.Loop
	Send func()
	due  bool
}

// Soon has Send called once, after this turn.
func (g *Gatherer) Soon() {
	if !g.due {
		g.due = true
		g.Loop.Post(func() {
			g.due = false
			g.Send()
		})
	}
}

// Questions are those that one end of a control connection has put to the other. The zero answer ends them all.
type Questions[T any] struct {
	last uint64
	open map[uint64]func(T)
}

// Put returns the number that the answer must carry.
func (q *Questions[T]) Put(done func(T)) (number uint64) {
	if q.open == nil {
		q.open = map[uint64]func(T){}
	}
	q.last++
	q.open[q.last] = done
	return q.last
}

// Answer ignores a number that is not open.
func (q *Questions[T]) Answer(number uint64, answer T) {
	if done := q.open[number]; done != nil {
		delete(q.open, number)
		done(answer)
	}
}

// Fail gives every open question the zero answer.
func (q *Questions[T]) Fail() {
	var none T
	for _, number := range slices.Sorted(maps.Keys(q.open)) {
		q.Answer(number, none)
	}
}

// Filing is how stores find a bundle, or the bundle itself if the voter's folder has it.
type Filing struct {
	Name   *payloads.Name
	Bundle []byte
}
