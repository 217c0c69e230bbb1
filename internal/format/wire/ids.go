package wire

// MemberID is a member's position in the cluster file, and names its broker too.
type MemberID uint32

// TopicID names a topic. Ids start at 1 and are never reused.
type TopicID uint32

// StreamID names one relay's run of bundles. Ids start at 1 and are never reused.
type StreamID uint64

// SessionID names one opening of a producer. Ids start at 1 and are never reused.
type SessionID uint64

// WorkerID names one stay of a worker in a group. Ids start at 1, are unique
// across groups and are never reused.
type WorkerID uint64
