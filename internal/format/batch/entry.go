package batch

// Sequences is where a writer's numbers start again from 0, as in Kafka.
const Sequences = 1 << 31

// Stamp tells one state of a writer's entry in a lane from another.
type Stamp uint64

// NoEntry is the stamp of an entry that is not there.
const NoEntry Stamp = 1

// StampOf returns the stamp of an entry whose last run is of that epoch, and ends just below next.
func StampOf(epoch uint16, next uint32) Stamp { return 1<<48 | Stamp(epoch)<<32 | Stamp(next) }
