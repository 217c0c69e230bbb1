package datadir

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// CountKeys returns how many times some work looks at a chapter in a set. No other test may run beside it.
func CountKeys(work func()) (count int) {
	gets = &count
	defer func() { gets = nil }()
	work()
	return count
}

// drawKeys makes a few changes to a long run of keys, and to its twin.
func drawKeys(t *rapid.T) (keys, []key) {
	var plain []key
	for i := range rapid.SampledFrom([]uint64{0, 3, 40, 1100}).Draw(t, "count") {
		plain = append(plain, key{after: 2 * i, height: 2*i + 2})
	}
	ks, heights := keysOf(slices.Clone(plain)...), rapid.Uint64Range(2, uint64(2*len(plain)+10))
	for range rapid.IntRange(0, 12).Draw(t, "changes") {
		height := heights.Draw(t, "height")
		drop := func(gone func(key) bool) { plain = slices.DeleteFunc(plain, gone) }
		switch rapid.IntRange(0, 9).Draw(t, "change") {
		case 0:
			ks = ks.beyond(height / 4)
			drop(func(k key) bool { return k.height <= height/4 })
		case 1:
			ks = ks.upTo(2 * height)
			drop(func(k key) bool { return k.height > 2*height })
		case 2, 3, 4:
			ks = ks.without(height)
			drop(func(k key) bool { return k.height == height })
		default:
			for range rapid.SampledFrom([]int{1, 1, 70}).Draw(t, "in a row") {
				added := key{after: height - 1 - height%2, height: height}
				ks = ks.with(added)
				drop(func(k key) bool { return k.height == height })
				plain = slices.Insert(plain, len(slices.DeleteFunc(slices.Clone(plain), func(k key) bool { return k.height > height })), added)
				height++
			}
		}
	}
	return ks, plain
}

func TestASetOfKeysIsLikeASortedList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ks, plain := drawKeys(t)
		other, otherPlain := drawKeys(t)
		ks.with(key{after: 6, height: 7}).without(8) // which must leave it as it is
		if got := slices.Collect(ks.all()); !slices.Equal(got, plain) || ks.tally() != tallyOf(plain) {
			t.Fatalf("it has %v, and not %v", got, plain)
		}
		top := rapid.Uint64Range(0, ks.top()).Draw(t, "top")
		ks, plain = ks.upTo(top), slices.DeleteFunc(plain, func(k key) bool { return k.height > top })
		otherPlain = slices.DeleteFunc(otherPlain, func(k key) bool { return k.height > ks.top() })
		unbroken, shared := min(len(plain), 1), 0
		for unbroken < len(plain) && plain[len(plain)-unbroken].after == plain[len(plain)-unbroken-1].height {
			unbroken++
		}
		for shared < min(len(plain), len(otherPlain)) && plain[len(plain)-1-shared] == otherPlain[len(otherPlain)-1-shared] {
			shared++
		}
		if a, b := ks.unbrokenEnd().len(), ks.sharedEnd(other).len(); a != unbroken || b != shared {
			t.Fatalf("%d are unbroken and %d shared, and not %d and %d", a, b, unbroken, shared)
		}
	})
}

func FuzzOnlyAKeysOwnNameIsParsed(f *testing.F) {
	for _, name := range []string{"chapter-0-1", "chapter-00000000000000000-0000000000000001", "extract-01-0000000000000000-0000000000000001", "extract-", "chapter"} {
		f.Add(name, uint64(0), uint64(1), uint32(0), uint64(0))
	}
	f.Add("extract-1-0000000000000000-0000000000000001-00000000000000000000", uint64(7), uint64(math.MaxUint64), uint32(10), uint64(0))
	f.Add("extract-4294967297-0000000000000000-0000000000000001", uint64(1e16), uint64(1e17), uint32(math.MaxUint32), uint64(math.MaxUint64))
	f.Fuzz(func(t *testing.T, name string, after, height uint64, topic uint32, cut uint64) {
		parse := func(name string) (key, bool) {
			if k, ok := parseExtractKey(name); ok {
				return k, true
			}
			return parseKey(name, kindChapter)
		}
		if k, ok := parse(name); ok && k.name(kindChapter) != name {
			t.Errorf("%q gives %v", name, k)
		}
		want := key{after, height, wire.TopicID(topic), cut * uint64(min(topic, 1))}
		if got, ok := parse(want.name(kindChapter)); ok != (after < height) || ok && got != want {
			t.Errorf("%v gives %v, %v", want, got, ok)
		}
	})
}
