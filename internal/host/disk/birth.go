package disk

// A birth is a number that no copy of a file shares. Its two top bits say what kind it is. With
// neither, it is the time at which the file was made.
const (
	BirthByInode = 1 << 63
	BirthUnknown = 1 << 62
)

func birthByInode(inode uint64) uint64 { return inode&^BirthUnknown | BirthByInode }
