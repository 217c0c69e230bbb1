//go:build !linux

package loop

func newSoonBell(d *schedule) bell { return newGoBell(d) }
