//go:build !linux

package steal

func read() spent { return spent{} }
