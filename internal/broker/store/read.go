package store

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	// One call reads at most so much.
	maxReadBytes = 2 * batch.MaxBundleBytes
	maxReadParts = 16 << 10
	// partCost is at least what a part adds to the heads of a call and its answer.
	partCost = 128
)

type reader func(l loop.Loop, parts []payloads.Part, done func([][]byte))

func (r reader) Read(l loop.Loop, parts []payloads.Part, done func([][]byte)) { r(l, parts, done) }

// reading is one read of several stores. It ends once every part has come, or every store has answered.
type reading struct {
	found [][]byte
	// lacking is the parts that were not found at the start, and index their places in found.
	lacking []payloads.Part
	index   []int
	left    int // parts
	asked   int // answers to come
	done    func([][]byte)
	// A live read also looks among what was pushed, and tells of each answer that brings only some parts.
	peek     func(*payloads.Part) ([]byte, *proof.Hash)
	progress func()
	// gave, if set, is told who gave each part: a store, or nil for the process's own disk.
	gave func(*payloads.Part, *caller)
	// surplus, if set, is told the bytes of each part that comes again, even once the read is over.
	surplus func(bytes int)
}

func newReading(parts []payloads.Part, found [][]byte, done func([][]byte)) *reading {
	r := &reading{found: found, asked: 1, done: done}
	r.lacking, r.index = make([]payloads.Part, 0, len(parts)), make([]int, 0, len(parts))
	for i := range parts {
		r.want(parts, i)
	}
	return r
}

// want adds one of the parts, unless it has been found.
func (r *reading) want(parts []payloads.Part, i int) {
	// A damaged row may ask for more than any bundle has.
	if r.found[i] == nil && parts[i].Length <= uint32(batch.MaxBundleBytes) {
		r.lacking, r.index = append(r.lacking, parts[i]), append(r.index, i)
		r.left++
	}
}

func (r *reading) over() bool { return r.done == nil }

func (r *reading) end() {
	if done := r.done; done != nil {
		r.done = nil
		done(r.found)
	}
}

// take takes an answer about the lacking parts from the first on.
func (r *reading) take(from *caller, first int, answer [][]byte) {
	for i := 0; r.surplus != nil && i < len(answer); i++ {
		if r.over() || r.found[r.index[first+i]] != nil {
			r.surplus(len(answer[i]))
		}
	}
	if r.over() {
		return
	}
	left := r.left
	for i, b := range answer {
		if r.put(first+i, b); b != nil && r.gave != nil {
			r.gave(&r.lacking[first+i], from)
		}
	}
	for i := 0; r.peek != nil && i < len(r.lacking); i++ {
		if r.found[r.index[i]] == nil {
			pushed, _ := r.peek(&r.lacking[i])
			r.put(i, pushed)
		}
	}
	if r.asked--; r.asked == 0 || r.left == 0 {
		r.end()
	} else if r.progress != nil && r.left < left {
		r.progress()
	}
}

func (r *reading) put(lacking int, b []byte) {
	if place := &r.found[r.index[lacking]]; b != nil && *place == nil {
		*place = b
		r.left--
	}
}

// askDisk reads the process's own disk.
func (r *reading) askDisk(l loop.Loop, disk Disk, fatal func(error)) {
	if r.left == 0 {
		return
	}
	r.asked++
	var found [][]byte
	var err error
	l.Go(func() { found, err = disk.ReadParts(r.lacking) }, func() {
		if isBroken(err) {
			fatal(fmt.Errorf("reading bundles: %w", err))
			return
		}
		r.take(nil, 0, found)
	})
}

// ask reads from other stores. It must be the last to ask.
func (r *reading) ask(stores []*caller, filings bool) {
	for first := 0; first < len(r.lacking) && len(stores) > 0; {
		count, bytes := oneCall(r.lacking[first:])
		from := first
		one := call{
			message: &wire.StoreCall{Kind: &wire.StoreCall_Read{Read: listParts(r.lacking[first:first+count], filings)}},
			cost:    bytes + count*partCost,
			moot:    r.over,
		}
		for _, c := range stores {
			one.done = func(m *wire.StoreAnswer, body []byte) {
				answer, _ := cut(body, m.GetLengths()) // nothing is found in a malformed one
				r.take(c, from, answer[:min(len(answer), count)])
			}
			r.asked++
			c.call(one)
		}
		first += count
	}
	r.take(nil, 0, nil)
}

// oneCall returns how many of the first parts one call may read, and the most bytes that they can have.
func oneCall(parts []payloads.Part) (count, bytes int) {
	for ; count < min(len(parts), maxReadParts); count++ {
		size := int(parts[count].Length)
		if size == 0 {
			size = batch.MaxBundleBytes
		}
		if bytes+size > maxReadBytes {
			break
		}
		bytes += size
	}
	return count, bytes
}
