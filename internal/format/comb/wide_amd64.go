//go:build !purego

package comb

import (
	"encoding/binary"
	"math/bits"
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
	"golang.org/x/sys/cpu"
)

// wide says that the processor multiplies eight pairs of the field's elements about as quickly as one.
var wide = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL

// elements has five limbs of 51 bits for each lane. The inputs of mul may have 52, and those of addSub must be results of either.
type elements [5][width]uint64

//go:noescape
func mul(z, x, y *elements)

//go:noescape
func addSub(sum, difference, x, y *elements)

//go:noescape
func gather(to *[3]elements, from *[width]*addend, negative uint8)

// prefetch has the processor fetch one or more addends while it goes on, the last first.
//
//go:noescape
func prefetch(sums []*addend)

func (e *elements) lane(i int) (one fp.Elt) {
	var carry uint64
	for word := range 4 {
		high, low := bits.Mul64(e[word+1][i], 1<<(51-13*word))
		if word == 0 {
			carry = e[0][i]
		}
		low, over := bits.Add64(low, carry, 0)
		binary.LittleEndian.PutUint64(one[8*word:], low)
		carry = high + over
	}
	return one
}

// points has a point in each lane, and room to work. It is kept on the heap, which aligns it.
type points struct {
	x, y, z, t, e, f, g, h elements
	addend                 [3]elements
}

var spare = sync.Pool{New: func() any { return new(points) }}

// sumWide is sum for up to eight. Fewer share the lanes out, so that each takes only some of its combs.
func sumWide(all []terms, sums []point) {
	p := spare.Get().(*points)
	defer spare.Put(p)
	ones := elements{{1, 1, 1, 1, 1, 1, 1, 1}}
	p.x, p.y, p.z, p.t = elements{}, ones, ones, elements{}
	lanes := min(width>>bits.Len(uint(len(all)-1)), allCombs)
	from := [width]*addend{nothing, nothing, nothing, nothing, nothing, nothing, nothing, nothing}
	for round := maxRounds - 1; round >= 0; round-- {
		for first := 0; first < combsIn(round); first += lanes {
			var negative uint8
			for i := range all {
				at := round*allCombs + first
				for lane := range lanes {
					from[i*lanes+lane] = all[i].sums[at+lane]
				}
				negative |= uint8(all[i].negative>>at) & (1<<lanes - 1) << (i * lanes)
			}
			gather(&p.addend, &from, negative)
			p.add()
		}
		if round > 0 {
			p.double()
		}
	}
	for i := range len(all) * lanes {
		if part := (point{p.x.lane(i), p.y.lane(i), p.z.lane(i), p.t.lane(i)}); i%lanes == 0 {
			sums[i/lanes] = part
		} else {
			sums[i/lanes].join(&part)
		}
	}
}

func (p *points) add() {
	addSub(&p.y, &p.x, &p.y, &p.x)
	mul(&p.f, &p.t, &p.addend[2])
	mul(&p.h, &p.y, &p.addend[0])
	mul(&p.e, &p.x, &p.addend[1])
	addSub(&p.g, &p.f, &p.z, &p.f)
	addSub(&p.h, &p.e, &p.h, &p.e)
	p.set()
}

func (p *points) double() {
	addSub(&p.f, &p.e, &p.z, &p.z)
	mul(&p.x, &p.x, &p.x)
	mul(&p.y, &p.y, &p.y)
	mul(&p.z, &p.z, &p.f)
	mul(&p.e, &p.t, &p.f)
	addSub(&p.h, &p.g, &p.y, &p.x)
	addSub(&p.z, &p.f, &p.z, &p.g)
	p.set()
}

func (p *points) set() {
	mul(&p.y, &p.g, &p.h)
	mul(&p.x, &p.e, &p.f)
	mul(&p.t, &p.e, &p.h)
	mul(&p.z, &p.f, &p.g)
}
