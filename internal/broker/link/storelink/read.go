package storelink

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/broker/keep"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// One call reads at most so much.
const (
	MaxReadBytes = 2 * batch.MaxBundleBytes
	MaxReadParts = 16 << 10
	// PartCost is at least what a part adds to the heads of a call and its answer.
	PartCost = 128
)

// Reading is one read of several stores. It ends once every part has come, or every store has answered.
type Reading struct {
	Found [][]byte
	// lacking is the parts that were not found at the start, and index their places in found.
	lacking []payloads.Part
	index   []int
	left    int // parts
	asked   int // answers to come
	done    func([][]byte)
	// A live read also looks among what was pushed, and tells of each answer that brings only some parts.
	Peek     func(batch.Ref) func(at, length uint32) *payloads.Hashed
	Progress func()
	// Gave, if set, is told who gave each part: a store, or nil for the process's own disk.
	Gave func(*payloads.Part, *Caller)
	// Surplus, if set, is told the bytes of each part that comes again, even once the read is over.
	Surplus func(bytes int)
}

// NewReading looks for those parts that found lacks, and fills it in.
func NewReading(parts []payloads.Part, found [][]byte, done func([][]byte)) *Reading {
	r := &Reading{Found: found, asked: 1, done: done}
	r.lacking, r.index = make([]payloads.Part, 0, len(parts)), make([]int, 0, len(parts))
	for i := range parts {
		r.Want(parts, i)
	}
	return r
}

// Want adds one of the parts, unless it has been found.
func (r *Reading) Want(parts []payloads.Part, i int) {
	// A damaged row may ask for more than any bundle has.
	if r.Found[i] == nil && parts[i].Length <= uint32(batch.MaxBundleBytes) {
		r.lacking, r.index = append(r.lacking, parts[i]), append(r.index, i)
		r.left++
	}
}

// Over reports whether the read has ended.
func (r *Reading) Over() bool { return r.done == nil }

// End gives what has been found so far, unless the read has ended already.
func (r *Reading) End() {
	if done := r.done; done != nil {
		r.done = nil
		done(r.Found)
	}
}

// Take takes an answer about the lacking parts from the first on.
func (r *Reading) Take(from *Caller, first int, answer [][]byte) {
	for i := 0; r.Surplus != nil && i < len(answer); i++ {
		if r.Over() || r.Found[r.index[first+i]] != nil {
			r.Surplus(len(answer[i]))
		}
	}
	if r.Over() {
		return
	}
	left := r.left
	for i, b := range answer {
		if r.put(first+i, b); b != nil && r.Gave != nil {
			r.Gave(&r.lacking[first+i], from)
		}
	}
	for i := 0; r.Peek != nil && i < len(r.lacking); i++ {
		if p := &r.lacking[i]; r.Found[r.index[i]] == nil {
			if pushed := r.Peek(p.Ref)(p.At, p.Length); pushed != nil {
				r.put(i, pushed.Event)
			}
		}
	}
	if r.asked--; r.asked == 0 || r.left == 0 {
		r.End()
	} else if r.Progress != nil && r.left < left {
		r.Progress()
	}
}

func (r *Reading) put(lacking int, b []byte) {
	if place := &r.Found[r.index[lacking]]; b != nil && *place == nil {
		*place = b
		r.left--
	}
}

// AskDisk reads the process's own disk.
func (r *Reading) AskDisk(l loop.Loop, disk keep.Disk, fatal func(error)) {
	if r.left == 0 {
		return
	}
	r.asked++
	var found [][]byte
	var err error
	l.Go(func() { found, err = disk.ReadParts(r.lacking) }, func() {
		if keep.IsBroken(err) {
			fatal(fmt.Errorf("reading bundles: %w", err))
			return
		}
		r.Take(nil, 0, found)
	})
}

// Ask reads from other stores. It must be the last to ask.
func (r *Reading) Ask(stores []*Caller, filings bool) {
	for first := 0; first < len(r.lacking) && len(stores) > 0; {
		count, bytes := oneCall(r.lacking[first:])
		from := first
		one := Call{
			Message: &wire.StoreCall{Kind: &wire.StoreCall_Read{Read: ListParts(r.lacking[first:first+count], filings)}},
			Cost:    bytes + count*PartCost,
			Moot:    r.Over,
		}
		for _, c := range stores {
			one.Done = func(m *wire.StoreAnswer, body []byte) {
				answer, _ := Cut(body, m.GetLengths()) // nothing is found in a malformed one
				r.Take(c, from, answer[:min(len(answer), count)])
			}
			r.asked++
			c.Call(one)
		}
		first += count
	}
	r.Take(nil, 0, nil)
}

// oneCall returns how many of the first parts one call may read, and the most bytes that they can have.
func oneCall(parts []payloads.Part) (count, bytes int) {
	for ; count < min(len(parts), MaxReadParts); count++ {
		size := int(parts[count].Length)
		if size == 0 {
			size = batch.MaxBundleBytes
		}
		if bytes+size > MaxReadBytes {
			break
		}
		bytes += size
	}
	return count, bytes
}
