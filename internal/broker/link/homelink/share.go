package homelink

import "math/rand/v2"

// Takes reports whether a home whose share is cut by some percent takes a worker or a lane. Each home has its own
// salt. A deeper cut only adds to those that it leaves, so a change moves no more than it must.
func Takes(cutPercent uint32, salt, id uint64) bool {
	return cutPercent == 0 || rand.NewPCG(salt, id).Uint64()%100 >= uint64(cutPercent)
}
