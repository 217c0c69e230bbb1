//go:build !amd64 || purego

package proof

var wide = false

func compress(*[8][Width]uint32, uint16, *byte, *[Width]uint32, int) {
	panic("proof: this processor hashes one message at a time")
}
