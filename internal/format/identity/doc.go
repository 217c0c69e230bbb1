// Package identity says who is who: the cluster's configuration and quorum sizes,
// members' certificates, and every signature.
//
// Authenticate and OpenRequest check signatures alone, so that they can run off
// the loop. Callers must then ask Admits, with the configuration and time in force,
// and check the peer's roles and the access lists.
//
// # The roster
//
// A member's id is its place in the configuration's list, where it stays after it has left. A seat is a place
// in the roster, which has up to 32. A seat has a member's id, is empty, or is closed. A closed one does not
// count toward n, even with a candidate or leaver at it. At most f are empty, and n is at least 3f+1.
//
// The roster's hash covers its bytes, which have only one valid encoding. A configuration that names no roster
// gets number 1, with every member in order and the highest f that they allow. Rules before the fifth imply
// the same one, so an upgrade keeps the hash.
//
// # The signed chain
//
// A cluster file holds one link in each change entry, outside the fingerprint: an encoded MembersChange as
// proof, or for an era an encoded Link as link. An era takes a higher serial, and a quorum's ACCEPTs in one round
// for the hash of its Opening. Those are signed with the plan's hash in place of an era's id, or for an upgrade,
// in the first era. An opening repeats the cuts of all its ancestors, so a proof carries only its own era's.
//
// A link that changes only participants is left out once a later change follows it. A participant's entry has
// no broker key, and its ca is the CA's 32-byte key.
//
// A file's recovery and unlisted_recovery entries are unsigned, and tell only that an earlier release recovered
// the first era. Such a cluster opens an era in the block after its upgrade. That opening has no plan, keeps
// every block, and counts none as proven.
//
// # What changes with no vote
//
// A member's topic_keys lists at most 320 entries. One with no name and generation 0 stands in for the reading
// key that was voted. A topic's secret is HKDF-SHA256 of the member's, with no salt, and the info
// "tallylog/topic-key/1", the generation and the name. A Revoke request replaces the whole list with a
// Publication. The list is dropped when a vote replaces the CA with no overlap, or brings another reading key.
//
// A Revoke request also changes a member's own groups, with an OwnGroupChange. Two configurations of one version
// are ordered by the sum of those groups' revision and their revocations. All the groups of its own that a member
// has deleted share one DeletedGroup, named "MEMBER/". From the seventh rules, each sets four of its 8,192 bits
// of names, which are the first four big-endian u32s of its name's SHA-256 sum, modulo that number.
package identity
