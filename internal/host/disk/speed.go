package disk

import (
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"time"
)

const (
	speedWrites = 32
	largeWrite  = 4 << 20
)

// Speed is how fast a disk makes writes durable, one at a time.
type Speed struct {
	// Sync is the median time for a small write, like a vote's.
	Sync time.Duration
	// BytesPerSecond is for large writes, like bundles'.
	BytesPerSecond uint64
}

// Measure writes a scratch file under a folder as a broker would, and removes it.
func Measure(folder string) (speed Speed, err error) {
	scratch, err := os.MkdirTemp(folder, "tallylog-speed-")
	if err != nil {
		return speed, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	dir, err := OpenDir(scratch)
	if err != nil {
		return speed, err
	}
	defer func() { err = errors.Join(err, dir.Close()) }()
	err = Publish(dir, "probe", func(f File) error {
		large, largeErr := timeWrites(f, largeWrite)
		small, smallErr := timeWrites(f, Align)
		speed = Speed{Sync: small, BytesPerSecond: uint64(largeWrite / max(large, 1).Seconds())}
		return errors.Join(largeErr, smallErr)
	})
	return speed, err
}

// timeWrites returns the median time to write and sync so many bytes.
func timeWrites(f File, size int64) (time.Duration, error) {
	if err := f.Allocate(largeWrite * speedWrites); err != nil {
		return 0, err
	}
	// Zeros would flatter a disk that compresses.
	buffer := Buffer(size)
	_, _ = rand.Read(buffer)
	times := make([]time.Duration, speedWrites)
	for i := range times {
		began := time.Now()
		if _, err := f.WriteAt(buffer, int64(i)*size); err != nil {
			return 0, err
		}
		if err := f.Sync(); err != nil {
			return 0, err
		}
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}
