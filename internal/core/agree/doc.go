// Package agree decides one block a height among n >= 3f+1 brokers, of which f may
// lie. It has no I/O, clock or goroutine.
//
// A stable leader proposes, brokers WRITE the proposal, a quorum of WRITEs locks
// it and draws an ACCEPT, and a quorum of ACCEPTs decides it. A quorum of
// complaints ends a leader's term. The next leader learns from a quorum of
// CHANGEs which block, if any, it must propose again.
//
// A broker may cast first rounds' votes ahead, on the blocks in flight. It decides in
// order, and changes the leader at one height at a time.
//
// After each call on a Core, the caller takes its Output and must:
//
//   - Append Records to the vote log in order, and sync them and all earlier ones
//     before it sends anything in Sends. A decision alone needs no prompt sync. A WRITE
//     under a Cover need not wait for one, nor need the draft that Split takes from a proposal.
//   - Deliver a message addressed to its own broker through Step, after that same
//     sync, so that a vote counts nowhere before it may be sent.
//   - Apply a Decision, since it changes what is valid, and call Applied next.
//
// The caller also holds back messages for later heights until the core reaches
// or counts them, sends Standing when messages may have been lost, gets decisions from other
// brokers when it is behind, and judges when to Complain. After a restart it calls
// Restore and SitOut before StartVoting, unless it knows that it never voted at this height.
package agree
