package disk

import (
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Overwritten lists the files whose times were put back while another was left alone, as a restore in place does.
// A change of the whole folder's owner or mode leaves none alone. Nothing else may be changing the folder.
func (d *Dir) Overwritten() (found []string, err error) {
	names, err := d.List()
	if err != nil {
		return nil, err
	}
	stats, oldestChange := make([]unix.Stat_t, len(names)), int64(math.MaxInt64)
	for i, name := range names {
		if err := unix.Lstat(d.join(name), &stats[i]); err != nil {
			return nil, &os.PathError{Op: "stat", Path: d.join(name), Err: err}
		}
		if stats[i].Mode&unix.S_IFMT == unix.S_IFREG {
			oldestChange = min(oldestChange, stats[i].Ctim.Nano())
		}
	}
	for i, name := range names {
		if written := stats[i].Mtim.Nano(); oldestChange <= written && stats[i].Ctim.Nano() > written+int64(time.Second) {
			found = append(found, name)
		}
	}
	return found, nil
}
