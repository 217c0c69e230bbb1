//go:build !amd64 || purego

package proof

var wide, paired bool

func compress(*[8][Width]uint32, uint16, *byte, *[Width]uint32, int) { panic("proof: not wide") }

func compressPair(*[2]Hash, *byte, *byte, int) { panic("proof: not paired") }
