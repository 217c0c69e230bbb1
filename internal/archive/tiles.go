package archive

import (
	"context"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A tile has 256 neighbouring hashes of every eighth level of the tree over numbered seals, and zeros for those that
// lie wholly before the archive's base. The steps before that tree are found by a list of their seals.
const (
	tileHeight = 8
	tileWidth  = 1 << tileHeight
	tileLevels = 6
)

// tileCache has checked lists of hashes, by object.
type tileCache struct {
	*lru.Cache[string, []byte]
	loading singleflight.Group
	// loaded, if set, gets each object that has been checked.
	loaded func(name string, object []byte) error
}

func newTileCache() *tileCache {
	cache, _ := lru.New[string, []byte](256) // only a size below 1 fails
	return &tileCache{Cache: cache}
}

// hashes returns what check makes of an object, which is nil if it is not the right one.
func (t *Topic) hashes(ctx context.Context, name string, limit int64, check func([]byte) []byte) ([]byte, error) {
	if hashes, ok := t.tiles.Get(name); ok {
		return hashes, nil
	}
	loaded := t.tiles.loading.DoChan(name, func() (any, error) {
		b, err := t.get(context.WithoutCancel(ctx), name, 0, limit) // others may be waiting too
		if err != nil {
			return b, err
		}
		hashes := check(b)
		if hashes == nil {
			err = t.changed(name)
		} else if t.tiles.loaded != nil {
			err = t.tiles.loaded(name, b)
		}
		if err == nil {
			t.tiles.Add(name, hashes)
		}
		return hashes, err
	})
	select {
	case r := <-loaded:
		return r.Val.([]byte), r.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// base is the number of leaves before the archive's first.
func (t *Topic) base() uint64 { return t.head.Base.Number - 1 }

func (t *Topic) above(stored proof.Subtrees) proof.Subtrees {
	return proof.Peaks(t.head.Base.Earlier).Above(t.base(), tileHeight, stored)
}

// tree reads tiles as it needs them. Once it has set failed, its hashes are wrong.
func (t *Topic) tree(ctx context.Context, failed *error) (tree proof.Subtrees) {
	return t.above(func(level int, index uint64) proof.Hash {
		tile := t.head.Fringe[level/tileHeight]
		if column := index / tileWidth; column < t.head.Last.Number>>level/tileWidth {
			root := tree(level+tileHeight, column)
			if *failed == nil {
				tile, *failed = t.hashes(ctx, t.tileObject(level, column, root), tileWidth*proof.Size+1, func(b []byte) []byte {
					unknown := proof.Size * t.unknown(level, column)
					if len(b) != tileWidth*proof.Size || t.tileRoot(level, column, b) != root || !slices.Equal(b[:unknown], make([]byte, unknown)) {
						return nil
					}
					return b
				})
			}
			if *failed != nil {
				return proof.Hash{}
			}
		}
		return proof.Hash(tile[index%tileWidth*proof.Size:])
	})
}

// unknown returns how many of a tile's hashes are zeros.
func (t *Topic) unknown(level int, column uint64) uint64 {
	return max(t.base()>>level, column*tileWidth) - column*tileWidth
}

func (t *Topic) tileObject(level int, column uint64, root proof.Hash) string {
	return fmt.Sprintf("tiles/%d-%d-%x", level/tileHeight, column*tileWidth+t.unknown(level, column), root[:16])
}

func (t *Topic) tileRoot(level int, column uint64, tile []byte) proof.Hash {
	return t.above(func(_ int, index uint64) proof.Hash { return proof.Hash(tile[index%tileWidth*proof.Size:]) }).Joined(level+tileHeight, column)
}

// mendTiles makes again the tiles that are missing or changed, if another archive has their hashes. That one's
// own tiles will not do, since one in which an archive begins is its own.
func (t *Topic) mendTiles(ctx context.Context, other *Topic) error {
	if t.head.Base == nil || other.head.Base == nil {
		return nil
	}
	count := min(t.head.Last.Number, other.head.Last.Number)
	for level := (tileLevels - 1) * tileHeight; level >= 0; level -= tileHeight {
		column := t.base() >> level / tileWidth
		if other.base() > t.base() || column >= count>>level/tileWidth {
			continue
		}
		var fault, err error
		if t.tree(ctx, &fault)(level, t.base()>>level); !isFault(fault) {
			if fault != nil {
				return fault
			}
			continue
		}
		tile, theirs := make([]byte, t.unknown(level, column)*proof.Size), other.tree(ctx, &err)
		for index := t.base() >> level; index < (column+1)*tileWidth; index++ {
			tile = append(tile, new(theirs(level, index))[:]...)
		}
		if err == nil {
			err = t.put(ctx, t.tileObject(level, column, t.tileRoot(level, column, tile)), tile)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fringeFits reports whether the head's own hashes lead to its last seal, which is true.
func (t *Topic) fringeFits(ctx context.Context) bool {
	h, count := t.head, t.head.Last.GetNumber()
	if count == 0 {
		return h.End == h.Early && h.Base == nil
	}
	if base := h.Base.GetNumber(); base == 0 || base > count || h.Early > h.End || h.End-h.Early != count-t.base() ||
		!proof.Peaks(h.Base.Earlier).Fit(t.base()) || len(h.Fringe) != tileLevels {
		return false
	}
	for i, tile := range h.Fringe {
		if uint64(len(tile)) != count>>(i*tileHeight)%tileWidth*proof.Size {
			return false
		}
	}
	return t.tree(ctx, new(error)).Root(0, count) == extract.Root(h.Last) // which takes no full tile
}

// earlyObject names the list of the seals without numbers, and returns the hash of its last.
func (t *Topic) earlyObject() (string, proof.Hash) {
	last := idOf(t.head.Last)
	if t.head.Base != nil {
		last = idBefore(t.head.Base)
	}
	return fmt.Sprintf("tiles/early-%d-%x", t.head.Early, last.hash[:16]), last.hash
}

// id finds a step's seal.
func (t *Topic) id(ctx context.Context, n uint64) (id stepID, err error) {
	h := t.head
	if n >= h.Early {
		index := t.base() + n - h.Early
		id = stepID{index + 1, t.tree(ctx, &err)(0, index)}
		return id, err
	} else if h.Base != nil {
		if id, err = t.id(ctx, h.Early); err != nil {
			return id, err
		} else if !extract.Is(h.Base, id.hash) {
			return id, t.changed(headObject)
		}
	}
	name, _ := t.earlyObject()
	hashes, err := t.hashes(ctx, name, maxObject, t.earlyHashes)
	if err != nil {
		return id, err
	}
	return stepID{0, proof.Hash(hashes[n*proof.Size:])}, nil
}

// earlyHashes checks a list that has each seal after its length. Each is proved by the next.
func (t *Topic) earlyHashes(list []byte) (hashes []byte) {
	var last proof.Hash
	c := cursor{rest: list}
	for i := range t.head.Early {
		seal, encoded := &wire.ExtractSeal{}, c.take(c.number())
		if wire.Decode(encoded, seal) != nil || seal.Disk == 0 || i > 0 && idBefore(seal).hash != last {
			return nil
		}
		last = idOf(seal).hash
		hashes = append(hashes, last[:]...)
	}
	if _, want := t.earlyObject(); last != want || !c.ended() {
		return nil
	}
	return hashes
}

// grow adds the last seal to the tree, and stores the tiles that it fills.
func (t *Topic) grow(ctx context.Context) error {
	h := t.head
	if h.Base == nil {
		h.Base = h.Last
		for level := range tileLevels {
			h.Fringe = append(h.Fringe, make([]byte, t.base()>>(level*tileHeight)%tileWidth*proof.Size))
		}
	}
	for i, hash := 0, idOf(h.Last).hash; ; i++ {
		if h.Fringe[i] = append(h.Fringe[i], hash[:]...); len(h.Fringe[i]) < tileWidth*proof.Size {
			return nil
		}
		level, tile := i*tileHeight, h.Fringe[i]
		column := h.Last.Number>>level/tileWidth - 1
		hash, h.Fringe[i] = t.tileRoot(level, column, tile), nil
		if err := t.put(ctx, t.tileObject(level, column, hash), tile); err != nil {
			return err
		}
	}
}

func (t *Topic) earlyList(ctx context.Context) ([]byte, error) {
	name, _ := t.earlyObject()
	list, err := t.get(ctx, name, 0, maxObject)
	if err == nil && t.earlyHashes(list) == nil {
		return nil, t.changed(name)
	}
	return list, err
}

// listEarly stores the list of an earlier draft's seals without numbers, and of some more.
func (t *Topic) listEarly(ctx context.Context, earlier *Topic, more []byte) (err error) {
	if len(more) == 0 {
		return nil
	}
	var list []byte
	if old, _ := earlier.earlyObject(); earlier.head.Early > 0 {
		if list, err = earlier.earlyList(ctx); err != nil {
			return err
		}
		t.head.Spent = append(t.head.Spent, old)
	}
	name, _ := t.earlyObject()
	return t.put(ctx, name, append(list, more...))
}

// cutEarly is cutTree for an end among the steps without numbers. The longer list stays, for the head that was set aside.
func (t *Topic) cutEarly(ctx context.Context, end uint64, last *wire.ExtractSeal) error {
	list, err := t.earlyList(ctx)
	if err != nil {
		return err
	}
	h, c := t.head, cursor{rest: list}
	for range end {
		c.take(c.number())
	}
	h.Last, h.End, h.Early, h.Base, h.Fringe = last, end, end, nil, nil
	name, _ := t.earlyObject()
	return t.put(ctx, name, list[:len(list)-len(c.rest)])
}

// cutTree undoes grow, back to the step before an end.
func (t *Topic) cutTree(ctx context.Context, end uint64, last *wire.ExtractSeal) (err error) {
	fringe, tree := make([][]byte, tileLevels), t.tree(ctx, &err)
	for i := range fringe {
		level := i * tileHeight
		count := last.Number >> level
		unknown := t.unknown(level, count/tileWidth)
		fringe[i] = make([]byte, unknown*proof.Size)
		for index := count - count%tileWidth + unknown; index < count; index++ {
			fringe[i] = append(fringe[i], new(tree(level, index))[:]...)
		}
	}
	t.head.Last, t.head.End, t.head.Fringe = last, end, fringe
	return err
}
