// Package extract hashes what each topic gets between two checkpoints. A broker can then
// keep a topic's part of a chapter, its extract, when the rest expires, and another can
// check a copy. Each seal names the topic's previous one, and every chapter has them all.
//
// From the fifth rules a seal's batches and records are trees, and it has the root of a tree over its
// topic's earlier seals. So the newest seal proves any event of the topic's history with a few paths.
//
// Execution and the builder of an extract both call AddBatch and AddRecord, each in
// order. No payload is hashed, since a batch's hash already covers its events.
//
// # What is hashed
//
// A step is what one topic got between two checkpoints. One that began before the fifth rules has a running
// hash over its batches, and one over its records. A later one has a number, from 1, unless it is empty. Its
// trees have the shape of RFC 6962, and an empty tree's root is zeros. The tree over the lanes' heads is padded
// with zero hashes to a power of two. Each hash begins with a byte that names its kind, from package proof.
//
//	running hash    the last one [32], u64 offset, u32 member, u64 producer, i64 block time, u64 height, leaf [32]
//	batch's digest  batch's hash [32], signature [64], u32 member, u64 height, i64 block time,
//	                then for each of its events of the topic, as varints: index in the batch, offset
//	batch's leaf    batch's digest [32], u64 height, i64 block time
//	head's leaf     u32 topic, u32 lane, u64 next offset, running hash [32]
//	seal            u32 topic, u32 lanes, then u64s: height of the previous seal, height, time of the previous seal,
//	                time, bytes charged, events, number, batches, records; then hashes: root over all earlier
//	                numbered seals, previous seal, and the roots over the batches, the records and the heads
//
// A lane's running hash starts as zeros. Before the fifth rules it has another kind, and lacks the height. A lane
// may have both forms, and a source cannot choose: only the true ones lead to a head that an honest broker signs.
package extract
