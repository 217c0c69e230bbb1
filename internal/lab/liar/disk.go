package liar

import (
	"strings"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// bundleFiles starts the names of the files that hold payloads.
const bundleFiles = "bundles"

// reportUnstored throws bundles away in place of writing them, so the broker reports what it does not hold.
func reportUnstored(l *liar, told func()) {
	l.Disk = forgetfulDisk{l.Disk, func() bool {
		if !l.Active() {
			return false
		}
		told()
		return true
	}}
}

type forgetfulDisk struct {
	disk.FS
	forget func() bool
}

func (d forgetfulDisk) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := d.FS.Open(name, mode)
	if err != nil || !strings.HasPrefix(name, bundleFiles) {
		return f, err
	}
	return forgetfulFile{f, d.forget}, nil
}

type forgetfulFile struct {
	disk.File
	forget func() bool
}

func (f forgetfulFile) WriteAt(b []byte, offset int64) (int, error) {
	if f.forget() {
		return len(b), nil
	}
	return f.File.WriteAt(b, offset)
}
