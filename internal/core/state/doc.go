// Package state executes decided blocks: it appends batches to lanes, answers requests,
// and yields one Merkle root a block. It is a pure core, so brokers that execute the
// same blocks get the same roots and the same snapshots.
//
// The caller passes each decided block to Execute once and in order, with the bundles
// that it orders, whose signatures the caller has checked. After an outcome that is a
// checkpoint, it calls Snapshot before the next Execute. A Machine belongs to one loop.
//
// # The result of a batch
//
// A batch that follows a gap in its session is SKIPPED, and must be sent again. A repeat gets the first
// result, or FORGOTTEN if that is no longer kept. REFUSED is said only of a batch that never was appended
// and never can be. The session's next batch is APPENDED, except in these cases:
//
//   - A forbidden batch is REFUSED, and the session ends.
//   - One for a topic's former readers or count of lanes, or with an event in the clear for a private topic, or
//     sent behind such a one, is REFUSED. It uses up its sequence, and the producer sends its events again.
//   - So is one with a numbered run that neither continues its writer's entry nor names what it replaces, or
//     that a split has moved to or through a lane with such an entry, or for whose entry its member has no
//     room. The result has the entries, by which the gateway judges each run.
//   - So is one with a commit that names another session, or of which any lane is rejected or does not start
//     at the committed offset. The result has each lane's verdict, and the worker sends the sound lanes again.
//   - A batch is SKIPPED until its session is renewed or ends, if its certificate expired in an outage or a step
//     of the clocks, or the session was open at a recovery or has been idle for long.
//   - It is also SKIPPED while the disks are short, if a stuck group holds its topic, or if what that keeps beside its size must stop growing.
package state
