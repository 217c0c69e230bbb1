//go:build !amd64 || purego

package comb

import "runtime"

var wide = false

func sumWide(all []terms, sums []point) { sumNarrow(all, sums) }

// prefetch reads a little of each addend, so that the processor waits for all its cache misses at once.
func prefetch(sums []*addend) {
	var read byte
	for _, a := range sums {
		read += a.sum[0] + a.product[31]
	}
	runtime.KeepAlive(read)
}
