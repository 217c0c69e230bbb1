package gc

// Memory returns what the Go runtime holds, and what the machine, container or service has. That is zero if it is not known.
func Memory() (used, total int64) {
	used = int64(metric("/memory/classes/total:bytes")) - int64(metric("/memory/classes/heap/released:bytes"))
	return used - int64(len(reserve)), int64(usableMemory())
}
