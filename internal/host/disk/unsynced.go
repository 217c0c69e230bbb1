package disk

// Unsynced leaves a folder's writes in the kernel's memory, where a power loss takes them.
// It is only for clusters that end with their test.
func Unsynced(folder FS) FS { return unsynced{folder} }

type unsynced struct{ FS }

func (u unsynced) Create(name string, _ Mode) (File, error) {
	return neverSynced(u.FS.Create(name, Cached))
}

func (u unsynced) Open(name string, _ Mode) (File, error) {
	return neverSynced(u.FS.Open(name, Cached))
}

func (unsynced) SyncDir() error { return nil }

func (unsynced) SyncDisk() error { return nil }

// Inodes shows no limit, or each broker would make over a hundred spare files.
func (unsynced) Inodes() (free, total int64, err error) { return 0, 0, nil }

func neverSynced(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{f}, nil
}

type unsyncedFile struct{ File }

func (unsyncedFile) Sync() error { return nil }

// Evict would have the kernel start to write the range.
func (unsyncedFile) Evict(_, _ int64) {}
