package disk

// A birth is a number that no copy of a file shares. Its two top bits say what kind it is. With
// neither, it is the time at which the file was made.
const (
	BirthByInode = 1 << 63
	BirthUnknown = 1 << 62
)

// ShowsCopy reports whether two births are of different files. Which kind a file gives can change
// with the kernel or the sandbox, so two kinds show nothing.
func ShowsCopy(before, now uint64) bool {
	return before != now && (before^now)&(BirthByInode|BirthUnknown) == 0
}

func birthByInode(inode uint64) uint64 { return inode&^BirthUnknown | BirthByInode }
