package splice_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/storage/splice"
)

const page = 4096

func noise(seed, size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(b)
	return b
}

func TestCopiesWithOtherDamageGiveTheOriginalBesideFalseOnes(t *testing.T) {
	for seed := range 300 {
		r, want := rand.New(rand.NewPCG(uint64(seed), 0)), noise(seed, 32*page)
		copies := [][]byte{nil, noise(seed+1, len(want)), noise(seed+2, page)}[:r.IntN(4)]
		pages := r.Perm(16)
		for range 2 + r.IntN(4) {
			c := slices.Clone(want)
			for range 1 + r.IntN(2) {
				if spoiled := c[2*pages[0]*page:][:page]; r.IntN(2) == 0 {
					clear(spoiled)
				} else {
					spoiled[r.IntN(page)] ^= 1 << r.IntN(8)
				}
				pages = pages[1:]
			}
			copies = append(copies, c)
		}
		if got := splice.Find(copies, func(b []byte) bool { return bytes.Equal(b, want) }); !bytes.Equal(got, want) {
			t.Errorf("seed %d: %d copies give nothing", seed, len(copies))
		}
	}
}

func TestFalseCopiesCostBoundedWork(t *testing.T) {
	var copies [][]byte
	for seed := range 16 {
		copies = append(copies, noise(seed, page))
	}
	guesses := 0
	if found := splice.Find(copies, func([]byte) bool { guesses++; return false }); found != nil || guesses > 1024 {
		t.Errorf("%d guesses found %d bytes", guesses, len(found))
	}
}
