// Package payloads is the seam between a member's voter, which orders and executes manifests,
// and its stores, which hold the bytes. No file says which store has a bundle: the voter names
// what it wants, and whichever store has it answers.
package payloads

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// ID names one connection of a store to its voter. A store that comes back has a new one.
type ID uint32

// Own is the store in the voter's own folder, which never goes.
const Own ID = 0

// ErrGone means that the store has gone, or its copy of the bundle has.
var ErrGone = errors.New("the store is gone")

// Chapter names the history of the blocks above After, up to Height.
type Chapter struct {
	After, Height uint64
	Hash          proof.Hash
}

// Weight is what some stores have filed of a range of chapters, as one number.
type Weight struct {
	Sum uint64
	// Pending says that a store has more files to read, and is to be asked again. Unknown says that one cannot tell.
	Pending, Unknown bool
}

// Name is all that a store needs to find an ordered bundle, loose or filed.
type Name struct {
	batch.Ref
	Size, Index uint32  // Index is in the chapter's table
	Chapter     Chapter // zero while it is unwritten
}

// Whole returns the part that is all of the bundle, which a store checks as it reads.
func (n Name) Whole() Part { return Part{Name: n, Length: n.Size} }

// Wholes returns the Whole of each.
func Wholes(names []Name) []Part {
	parts := make([]Part, len(names))
	for i, n := range names {
		parts[i] = n.Whole()
	}
	return parts
}

// remainsBit of an index asks for remains. To a store of the fifth release, it is an index that no chapter has.
const remainsBit = 1 << 31

// Remains is Wholes for copies that a store knows to be damaged.
func Remains(names []Name) []Part {
	parts := Wholes(names)
	for i := range parts {
		parts[i].Index |= remainsBit
	}
	return parts
}

// SizeOnly is a size that no bundle has. It asks for that of a loose bundle's remains, since no chapter says it.
const SizeOnly = 4

// LooseRemains gives done a copy of a loose bundle that a store knows to be damaged, or nil. Call it on l, where done runs.
func LooseRemains(l loop.Loop, stores Reader, ref batch.Ref, done func([]byte)) {
	stores.Read(l, Remains([]Name{{Ref: ref, Size: SizeOnly}}), func(size [][]byte) {
		if len(size[0]) != SizeOnly {
			done(nil)
			return
		}
		stores.Read(l, Remains([]Name{{Ref: ref, Size: binary.LittleEndian.Uint32(size[0])}}), func(found [][]byte) { done(found[0]) })
	})
}

// RemainsOf returns the name that Remains was given, if the part came from there.
func (p *Part) RemainsOf() (Name, bool) {
	n := p.Name
	n.Index &^= remainsBit
	return n, n.Index != p.Index
}

// Part is a range of a bundle's bytes.
type Part struct {
	Name
	At, Length uint32
	// Shared says that so much of the bundle is wanted about now, by this reader and others, that it is best read whole.
	Shared bool
}

// Row is a chapter's entry for one event.
type Row struct {
	Part
	Origin lane.Origin
	Chain  proof.Hash
	Local  lane.Event  // the bytes, unchecked, if the voter's folder has them
	Digest *proof.Hash // of Local, if this process has hashed it already
}

// Stretch is the rows of consecutive events of one lane.
type Stretch struct {
	Lane   lane.ID
	Before lane.Head
	Rows   []Row
}

// Range returns its offsets.
func (s *Stretch) Range() lane.Range {
	return lane.Range{From: s.Before.End, To: s.Before.End + uint64(len(s.Rows))}
}

// Join moves the rows of some stretches into one list, which they then share.
func Join(stretches []Stretch) []Row {
	count := 0
	for i := range stretches {
		count += len(stretches[i].Rows)
	}
	all := make([]Row, 0, count)
	for i := range stretches {
		first := len(all)
		all = append(all, stretches[i].Rows...)
		stretches[i].Rows = all[first:len(all):len(all)]
	}
	return all
}

// Reader fetches bytes from a member's stores.
type Reader interface {
	// Read gives each part's bytes, unchecked, or nil where no store has them. It does not
	// block, and done runs once, on l.
	Read(l loop.Loop, parts []Part, done func([][]byte))
}

// Hashed is an event with the digest that one of the member's stores took of it in memory.
type Hashed struct {
	Event  lane.Event
	Digest proof.Hash
}

// Live gives a home new events, unchecked, from stores' memory. Its methods are safe from any goroutine, and do not block.
type Live interface {
	// Expect has the events of these lanes, and of no others, brought here while they are being ordered.
	Expect([]lane.ID)
	// Peek returns a function that finds a bundle's events, if they are here already.
	Peek(batch.Ref) func(at, length uint32) *Hashed
	// Forget lets go of all that was brought here of some bundles.
	Forget(...batch.Ref)
	// Pushed returns the bytes that have been brought here so far. An event from Peek holds on to all that came with it.
	Pushed() int64
	// Await asks all stores, and gives up soon on one that is silent. came runs on l with all that
	// has come so far, whenever there is more, and a last time when the read is over.
	Await(l loop.Loop, parts []Part, came func(found [][]byte, over bool))
}

// Stores is the voter's end of all its stores. Its methods are safe from any loop and do not
// block, and done runs once, on l.
type Stores interface {
	Reader
	// Manifest finds a store that has a bundle. The bundle is nil if none has, and is whole if Own has it.
	Manifest(l loop.Loop, n Name, done func(ID, *batch.Bundle))
	// ManifestAt is Manifest for a caller that knows which store had the bundle. The others are asked only if that fails.
	ManifestAt(l loop.Loop, at ID, n Name, done func(ID, *batch.Bundle))
	// Keep has a store sync a bundle of member m: the one whose manifest it passed, or a whole one.
	// It fails with ErrGone or disk.ErrFull.
	Keep(l loop.Loop, at ID, m wire.MemberID, b *batch.Bundle, done func(error))
	// Pull has a store ask another member for a bundle. done gets its manifest, which Keep takes like one
	// that the store passed, or all of it at Own, or nil. It never runs if that member stays silent.
	Pull(l loop.Loop, at ID, from wire.Seat, ref batch.Ref, done func(*batch.Bundle))
	// PullAhead has a store other than Own place a standing order. came, which must be the same in every
	// call, gets the manifest of each bundle that comes, which any key may have signed, and says whether it was of use.
	PullAhead(l loop.Loop, at ID, from wire.Seat, order *wire.Pull, came func(ID, *batch.Bundle) bool)
	// Mend is Keep for repair. It picks the store, and may use the room kept for that.
	Mend(l loop.Loop, bs []*batch.Bundle, done func(error))
	// Refill is Mend for filed bundles that a store first pulls from a member, who has a time to supply them.
	Refill(l loop.Loop, from wire.Seat, names []Name, wait time.Duration, done func(got []bool, err error))
	// Skip tells a store not to write a bundle whose manifest it passed for a relay of member m.
	Skip(at ID, m wire.MemberID, ref batch.Ref)
	// Loose lists the loose bundles of every store, or the first of very many.
	Loose(l loop.Loop, done func([]batch.Ref))
	// Discard frees loose bundles at every store.
	Discard(...batch.Ref)
	// File offers a chapter whose checkpoint is durable, and says which of its bundles the listed
	// stores have filed. With a nil table, it only asks.
	File(l loop.Loop, c Chapter, t chapter.Table, done func(held []bool))
	// Weigh adds up what the listed stores have filed of the chapters above one height, up to another.
	Weigh(l loop.Loop, after, height uint64, done func(Weight))
	// Conditions describes each store that is listed or connected, other than Own.
	Conditions() []*wire.StoreCondition
	// Watch tells of each store that comes, with its loose bundles, or goes, and of damage to a chapter's bundles.
	Watch(l loop.Loop, up func(ID, []batch.Ref), down func(ID), damaged func(Chapter))
}

// AllDown reports whether a member lists stores, and its voter has none of them in service.
func AllDown(cluster *identity.Cluster, member wire.MemberID, stores Stores) bool {
	return len(cluster.Stores(member)) > 0 && !slices.ContainsFunc(stores.Conditions(), func(c *wire.StoreCondition) bool {
		return c.State == wire.StoreCondition_SERVING || c.State == wire.StoreCondition_SLOW || c.State == wire.StoreCondition_FULL
	})
}

// Fill gives each row that lacks its bytes whatever the stores have. Call it on l, where done runs,
// perhaps at once.
func Fill(l loop.Loop, stores Reader, rows []Row, done func()) {
	var parts []Part
	for i := range rows {
		if rows[i].Local == nil {
			if parts == nil {
				parts = make([]Part, 0, len(rows)-i)
			}
			parts = append(parts, rows[i].Part)
		}
	}
	if parts == nil {
		done()
		return
	}
	stores.Read(l, parts, func(found [][]byte) {
		for i := range rows {
			if rows[i].Local == nil {
				rows[i].Local, found = found[0], found[1:]
			}
		}
		done()
	})
}

// Fetch is Fill and then Check, with one call to the stores. done gets a run for each stretch.
func Fetch(l loop.Loop, stores Reader, stretches []Stretch, done func([]lane.Run)) {
	runs := make([]lane.Run, len(stretches))
	check := func() {
		for i, s := range stretches {
			runs[i] = Check(s.Lane, s.Before, s.Rows)
		}
	}
	Fill(l, stores, Join(stretches), func() { l.Go(check, func() { done(runs) }) })
}

func (r *Row) digest() proof.Hash {
	if r.Digest != nil {
		return *r.Digest
	}
	return r.Local.Digest()
}

// Check returns the events of the rows that follow a head, as far as the last whose running hash
// is right, and so vouches for all before it. It hashes them all, so call it off the loop.
func Check(id lane.ID, before lane.Head, rows []Row) lane.Run {
	entries, head, good := make([]lane.Entry, len(rows)), before, 0
	for i := range rows {
		row := &rows[i]
		digest := row.digest()
		leaf := lane.Leaf(&digest)
		if head = head.Next(row.Origin, &leaf); head.Chain == row.Chain {
			good = i + 1
		}
		entries[i] = lane.Entry{Event: row.Local, Origin: row.Origin, Digest: digest, Chain: head.Chain}
	}
	return lane.Run{Lane: id, Before: before, Entries: entries[:good]}
}
