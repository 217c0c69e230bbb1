//go:build !linux || !(amd64 || arm64) || race

package gc

// HugePages does nothing on other systems, or under the race detector, which would touch a gigabyte.
func HugePages() {}

func usableMemory() uint64 { return 0 }
