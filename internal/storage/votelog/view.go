package votelog

import "github.com/tallyway/tallylog/internal/host/disk"

// OpenView reads the log among a folder's names for Scan and MustRejoin alone, and changes nothing.
func OpenView(folder disk.FS, names []string) (*Log, error) {
	l, err := newLog(folder, names)
	if err != nil {
		return nil, err
	}
	lost, err := l.load()
	l.marked.Store(lost || l.MustRejoin())
	return l, err
}
