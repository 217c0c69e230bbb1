// Package batch is the flat layout of payloads: a batch is one producer's signed
// events, and a bundle is one relay's signed batches. Parsing copies nothing and
// hashes each event once. It checks no signature: call Verify for that.
//
// The layouts are in batch.go, trailer.go and bundle.go, and that of an event is in package lane.
//
// # What is signed
//
// An event's digest is the hash of its bytes, and its leaf is the hash of the digest. A producer signs the
// batch's header, trailer, cursor and leaves, so one event can be proved without showing the others. A relay
// signs the bundle's header, and each batch's hash and signature. In the header, acked says that the producer
// has every result below that sequence, and readership is 0 before the fourth rules.
//
// An event's count is 0 until its topic is first split, and then the topic's number of lanes. The topic's
// first_lanes says what 0 stands for. A value that package packed has compressed is:
//
//	u8 dictionary, u24 plain length, the start of the dictionary's hash [4], the blocks of a Zstandard frame
//
// Dictionaries are numbered from 1 as they take force. A batch is malformed if a value names a higher one
// than its trailer does, and execution refuses it if that one is not in force.
//
// # Runs and commits
//
// From the fifth rules a batch may have a trailer, with runs or a commit of up to 512 KiB, but not both.
//
// Runs carry a Kafka producer's sequences, which start again at 2^31. With replaces 0, a run must go on from
// the writer's last in that lane and epoch. Otherwise it may also follow the entry that replaces names: 1 for
// none, which a first run must give, or 2^48 + epoch*2^32 + the next sequence. A run whose events a split
// moved keeps its lane, and has the offset 2^64-1.
//
// A writer's entry in a lane is kept in checkpoints, and returned with a batch that is turned back. For each
// of the last five runs it has the note, and then as varints the events and the steps in epoch, sequence and
// offset from the end of the run before.
package batch
