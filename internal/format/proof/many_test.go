package proof

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// checkMany hashes random messages of some sizes, and flushes after each size that is a multiple of 61.
func checkMany(t *testing.T, sizes []int) {
	t.Helper()
	random, m := rand.NewChaCha8([32]byte{}), NewMany()
	got, want := make([]Hash, len(sizes)), make([]Hash, len(sizes))
	for i, size := range sizes {
		message := make([]byte, size)
		_, _ = random.Read(message)
		if want[i] = sha256.Sum256(message); size > 1 && i%2 == 0 {
			m.Sum(&got[i], Kind(message[0]), message[1:size/2], message[size/2:])
		} else {
			m.Digest(&got[i], message)
		}
		if clear(message); size%61 == 0 {
			m.Flush()
		}
	}
	m.Close()
	for i := range got {
		if got[i] != want[i] {
			t.Fatalf("message %d of %d, with %d bytes, has the sum %v in place of %v", i, len(sizes), sizes[i], got[i], want[i])
		}
	}
}

func TestManyGivesTheSumsOfTheStandardLibrary(t *testing.T) {
	canWide, canPair := wide, paired
	defer func() { wide, paired = canWide, canPair }()
	for way := range 4 {
		wide, paired = canWide && way&1 == 0, canPair && way&2 == 0
		random := rand.New(rand.NewPCG(1, 1))
		checkMany(t, random.Perm(MaxRoom+2*block))
		for range 500 {
			sizes, least, spread := make([]int, random.IntN(3*Width)), random.IntN(3*block), 1<<random.IntN(13)
			for i := range sizes {
				sizes[i] = least + random.IntN(spread)
			}
			checkMany(t, sizes)
		}
	}
}

func FuzzMany(f *testing.F) {
	f.Add([]byte("each pair of these bytes is the size of one message"))
	f.Fuzz(func(t *testing.T, b []byte) {
		var sizes []int
		for ; len(b) >= 2; b = b[2:] {
			sizes = append(sizes, int(binary.LittleEndian.Uint16(b))%(MaxRoom+block))
		}
		checkMany(t, sizes)
	})
}

func BenchmarkMany(b *testing.B) {
	for _, size := range []int{33, 101, 540, 1052} {
		message, sum := make([]byte, size), new(Hash)
		b.Run(fmt.Sprint("alone/", size), func(b *testing.B) {
			for b.Loop() {
				*sum = sha256.Sum256(message)
			}
		})
		for _, wide = range slices.Compact([]bool{false, wide}) {
			b.Run(fmt.Sprintf("wide=%v/%d", wide, size), func(b *testing.B) {
				m := NewMany()
				defer m.Close()
				for b.Loop() {
					m.Digest(sum, message)
				}
			})
		}
	}
}
