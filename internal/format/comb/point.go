package comb

import fp "github.com/cloudflare/circl/math/fp25519"

// point is (x/z, y/z), with t = xy/z. No library lets its callers add one to a precomputed addend.
type point struct{ x, y, z, t fp.Elt }

// addend is a point as y+x, y-x and 2dxy.
type addend struct{ sum, difference, product fp.Elt }

var (
	one     = fp.Elt{1}
	neutral = point{y: one, z: one}
	// d is the curve's constant, -121665/121666.
	d = func() (d fp.Elt) {
		fp.Inv(&d, &fp.Elt{0x42, 0xdb, 0x01})
		fp.Sub(&d, &d, &one)
		return d
	}()
)

// decode takes every encoding that ZIP-215 does.
func decode(encoded [32]byte) (p point, ok bool) {
	p.y, p.z = encoded, one
	p.y[31] &= 0x7f
	var u, v fp.Elt
	fp.Sqr(&u, &p.y)
	fp.Mul(&v, &u, &d)
	fp.Sub(&u, &u, &one)
	fp.Add(&v, &v, &one)
	ok = fp.InvSqrt(&p.x, &u, &v)
	if fp.Modp(&p.x); p.x[0]&1 != encoded[31]>>7 {
		fp.Neg(&p.x, &p.x)
	}
	fp.Mul(&p.t, &p.x, &p.y)
	return p, ok
}

// flatten divides each point's x and y by its z, with one inversion for them all. It leaves z and t meaningless.
func flatten(points []point) {
	product := one
	for i := range points {
		points[i].t = product
		fp.Mul(&product, &product, &points[i].z) // never zero, since the formulas are complete
	}
	fp.Inv(&product, &product)
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		fp.Mul(&p.t, &p.t, &product)
		fp.Mul(&product, &product, &p.z)
		fp.Mul(&p.x, &p.x, &p.t)
		fp.Mul(&p.y, &p.y, &p.t)
	}
}

// encode is for a point that has been flattened.
func (p *point) encode() [32]byte {
	fp.Modp(&p.x)
	fp.Modp(&p.y)
	encoded := p.y
	encoded[31] |= p.x[0] << 7
	return encoded
}

func addends(points []point) []addend {
	flatten(points)
	all := make([]addend, len(points))
	for i := range points {
		p, a := &points[i], &all[i]
		fp.Add(&a.sum, &p.y, &p.x)
		fp.Sub(&a.difference, &p.y, &p.x)
		fp.Mul(&a.product, &p.x, &p.y)
		fp.Mul(&a.product, &a.product, &d)
		fp.Add(&a.product, &a.product, &a.product)
	}
	return all
}

// add and double are the formulas of RFC 8032, section 5.1.4. AddSub leaves the sum in its first argument, and the difference in its second.
func (p *point) add(q *addend, negative bool) {
	var e, f, g, h fp.Elt
	sum, difference, less, more := &q.sum, &q.difference, &f, &g
	if negative {
		sum, difference, less, more = difference, sum, more, less
	}
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&e, &p.x, difference)
	fp.Mul(&h, &p.y, sum)
	fp.Mul(less, &p.t, &q.product)
	fp.Add(more, &p.z, &p.z)
	fp.AddSub(&h, &e)
	fp.AddSub(more, less)
	p.set(&e, &f, &g, &h)
}

func (p *point) double() {
	var e, f, g, h fp.Elt
	fp.Add(&e, &p.x, &p.y)
	fp.Sqr(&h, &p.x)
	fp.Sqr(&g, &p.y)
	fp.Sqr(&f, &p.z)
	fp.Sqr(&e, &e)
	fp.AddSub(&h, &g)
	fp.Add(&f, &f, &f)
	fp.Sub(&e, &h, &e)
	fp.Add(&f, &f, &g)
	p.set(&e, &f, &g, &h)
}

func (p *point) set(e, f, g, h *fp.Elt) {
	fp.Mul(&p.x, e, f)
	fp.Mul(&p.y, g, h)
	fp.Mul(&p.t, e, h)
	fp.Mul(&p.z, f, g)
}
