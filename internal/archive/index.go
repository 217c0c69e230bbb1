package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// An index is sorted entries in a tree of pages, each of which has its children's hashes. Its
// pages fill one object after another, so one of any size is written and read in little memory.
const (
	pageEntries, pageChildren = 8192, 2048
	maxPage                   = 256 << 10
	indexObjectBytes          = 16 << 20
)

// entry has 36 bits of a term's hash, 16 of a step, counted from its index's first, and 12 of a lane.
type entry uint64

const (
	laneBits, stepBits = 12, 16
	placeMask          = 1<<(laneBits+stepBits) - 1
)

func (e entry) step() uint64 { return uint64(e) & placeMask >> laneBits }
func (e entry) lane() uint32 { return uint32(e) % (1 << laneBits) }

func indexObject(x *wire.ArchiveIndex, number uint32) string {
	return fmt.Sprintf("index/%d-%x-%d", x.End-x.First, x.Id, number)
}

// indexObjects names all of an index. The root is in the last, and an empty one has none.
func indexObjects(x *wire.ArchiveIndex) (names []string) {
	for number := uint32(0); x.Root != nil && number <= x.Root.Object; number++ {
		names = append(names, indexObject(x, number))
	}
	return names
}

// indexesFit reports whether a head's indexes are in order, and of steps that it has had.
func indexesFit(h *wire.ArchiveHead) bool {
	var end uint64
	for _, x := range h.Indexes {
		if x.First < end || x.First >= x.End || x.End-x.First > 1<<stepBits || x.Depth > 3 || x.Root.GetObject() > 1<<20 {
			return false
		}
		end = x.End
	}
	return end <= h.End
}

// writeIndex stores rising entries, and gives an index its root.
func (f folder) writeIndex(ctx context.Context, x *wire.ArchiveIndex, entries iter.Seq2[[]entry, error]) (failed error) {
	var object []byte
	var number uint32
	var open [][]*wire.ArchivePage // by depth, those with no parent yet
	add := func(depth int, least uint64, page []byte) {
		if len(object) >= indexObjectBytes {
			failed = cmp.Or(failed, f.put(ctx, indexObject(x, number), object))
			object, number = nil, number+1
		}
		if depth == len(open) {
			open = append(open, nil)
		}
		hash := sha256.Sum256(page)
		open[depth] = append(open[depth], &wire.ArchivePage{Least: least, Object: number, Offset: uint32(len(object)), Length: uint32(len(page)), Hash: hash[:]})
		object = append(object, page...)
	}
	var leaf []byte
	flush := func(last bool) {
		if len(leaf) > 0 {
			add(0, le.Uint64(leaf), leaf)
		}
		for depth := 0; depth < len(open); depth++ {
			if pages := open[depth]; len(pages) == pageChildren || last && len(pages) > 0 && (len(pages) > 1 || depth < len(open)-1) {
				open[depth] = nil
				add(depth+1, pages[0].Least, wire.Encode(&wire.ArchivePages{Pages: pages}))
			}
		}
		leaf = leaf[:0]
	}
	for e, err := range flat(entries) {
		if err = cmp.Or(err, failed); err != nil {
			return err
		} else if leaf = le.AppendUint64(leaf, uint64(e)); len(leaf) == 8*pageEntries {
			flush(false)
		}
	}
	if flush(true); len(open) == 0 || failed != nil {
		return failed
	}
	x.Root, x.Depth = open[len(open)-1][0], uint32(len(open)-1)
	return f.put(ctx, indexObject(x, number), object)
}

func (f folder) page(ctx context.Context, x *wire.ArchiveIndex, p *wire.ArchivePage) ([]byte, error) {
	b, err := f.get(ctx, indexObject(x, p.Object), int64(p.Offset), min(int64(p.Length), maxPage))
	if hash := sha256.Sum256(b); err == nil && !slices.Equal(hash[:], p.Hash) {
		return nil, f.changed(indexObject(x, p.Object))
	}
	return b, err
}

// leaves yields the pages that may have entries from least to most.
func (f folder) leaves(ctx context.Context, x *wire.ArchiveIndex, least, most entry) iter.Seq2[*wire.ArchivePage, error] {
	return func(yield func(*wire.ArchivePage, error) bool) {
		var descend func(*wire.ArchivePage, uint32) bool
		descend = func(p *wire.ArchivePage, depth uint32) bool {
			if depth == 0 {
				return yield(p, nil)
			}
			var below wire.ArchivePages
			b, err := f.page(ctx, x, p)
			if err == nil && (wire.Decode(b, &below) != nil || len(below.Pages) == 0 || below.Pages[0].Least != p.Least) {
				err = f.changed(indexObject(x, p.Object))
			}
			if err != nil {
				yield(nil, err)
				return false
			}
			for i, child := range below.Pages {
				passed := i+1 < len(below.Pages) && entry(below.Pages[i+1].Least) <= least
				if !passed && entry(child.Least) <= most && !descend(child, depth-1) {
					return false
				}
			}
			return true
		}
		if x.Root != nil {
			descend(x.Root, x.Depth)
		}
	}
}

// scan yields an index's entries from least to most, a page at a time.
func (f folder) scan(ctx context.Context, x *wire.ArchiveIndex, least, most entry) iter.Seq2[[]entry, error] {
	read := func(ctx context.Context, p *wire.ArchivePage) ([]entry, error) {
		b, err := f.page(ctx, x, p)
		entries := make([]entry, len(b)/8)
		for i := range entries {
			entries[i] = entry(le.Uint64(b[8*i:]))
		}
		if err == nil && (len(entries) == 0 || entries[0] != entry(p.Least) || !slices.IsSorted(entries)) {
			err = f.changed(indexObject(x, p.Object))
		}
		return entries, err
	}
	return func(yield func([]entry, error) bool) {
		var last *entry // a copy, since the caller may change a page
		for entries, err := range inOrder(ctx, f.leaves(ctx, x, least, most), func(*wire.ArchivePage) int64 { return window / 4 }, read) {
			if err == nil && last != nil && *last >= entries[0] {
				err = f.changed(indexObject(x, x.Root.Object))
			} else if err == nil {
				last = new(entries[len(entries)-1])
			}
			from, _ := slices.BinarySearch(entries, least)
			if !yield(upTo(entries[from:], most), err) || err != nil {
				return
			}
		}
	}
}

func upTo(entries []entry, most entry) []entry {
	return entries[:sort.Search(len(entries), func(i int) bool { return entries[i] > most })]
}

// mergedIndex names the one that takes the place of some neighbours.
func mergedIndex(inputs []*wire.ArchiveIndex) *wire.ArchiveIndex {
	x, id := &wire.ArchiveIndex{First: inputs[0].First, End: inputs[len(inputs)-1].End, Scheme: inputs[0].Scheme}, sha256.New()
	for _, in := range inputs {
		id.Write(binary.AppendUvarint(slices.Clip(in.Id), in.First-x.First))
	}
	x.Id = id.Sum(nil)[:16]
	return x
}

// merge writes a mergedIndex. With an error, it returns any input that is missing or changed.
func (f folder) merge(ctx context.Context, x *wire.ArchiveIndex, inputs []*wire.ArchiveIndex) (faulty *wire.ArchiveIndex, err error) {
	pages, pulls := make([][]entry, len(inputs)), make([]func() ([]entry, error, bool), len(inputs))
	for i, in := range inputs {
		var stop func()
		pulls[i], stop = iter.Pull2(f.scan(ctx, in, 0, math.MaxUint64))
		defer stop()
	}
	err = f.writeIndex(ctx, x, func(yield func([]entry, error) bool) {
		for ready := []entry{}; ; ready = ready[:0] {
			sure := entry(math.MaxUint64) // no page to come has an entry up to this
			for i, in := range inputs {
				if len(pages[i]) == 0 {
					page, err, _ := pulls[i]()
					if isFault(err) {
						faulty = in
					}
					if err != nil {
						yield(nil, err)
						return
					}
					for j := range page {
						page[j] += entry(in.First-x.First) << laneBits
					}
					pages[i] = page
				}
				if n := len(pages[i]); n > 0 {
					sure = min(sure, pages[i][n-1])
				}
			}
			for i, page := range pages {
				taken := upTo(page, sure)
				ready, pages[i] = append(ready, taken...), page[len(taken):]
			}
			if slices.Sort(ready); len(ready) == 0 || !yield(ready, nil) {
				return
			}
		}
	})
	return faulty, err
}

// consult calls use with an index. If an archiver has merged and deleted that meanwhile, it calls use again with the one that took its place.
func (t *Topic) consult(ctx context.Context, x *wire.ArchiveIndex, use func(*wire.ArchiveIndex) error) error {
	err := use(x)
	if !isFault(err) {
		return err
	}
	later, unread := Open(ctx, t.bucket, t.chain, t.name)
	if unread != nil || idOf(later.head.Origin) != idOf(t.head.Origin) || later.Member != t.Member {
		return err
	}
	for _, wider := range later.head.Indexes {
		if wider.First <= x.First && x.End <= wider.End && wider.End-wider.First > x.End-x.First && sameScheme(wider, x) {
			return t.consult(ctx, wider, use)
		}
	}
	return err
}
