// Package archive keeps topics' history in a bucket, and reads and proves it with no cluster.
//
// A step is one topic's extract of one chapter, compressed lane by lane. Tiles hold the tree over the steps'
// seals, and indexes say which steps and lanes have a key. The head ties them to one seal that f+1 present voters
// have attested, and no byte from a bucket is used before it leads there.
//
// Every object but the head is named by a hash of what it holds. So writing one twice is harmless, and
// a recovery, which uses steps' numbers again, overwrites nothing that it gave up.
//
// # Objects
//
// Each topic has these objects under its name, and _topics lists those names once their heads are stored.
// The messages are in archive.proto. An archiver signs as in the first era, whichever it is in.
//
//	head                    a signed ArchiveHead of format 1
//	head-spare              a copy of it, once it could not be made again
//	head-given-up-HASH      an earlier one, with steps that a recovery gave up
//	steps/*/NUMBER-HASH     one step, as in step_encode.go, named by its seal; the number is 0 before the fifth rules
//	tiles/LEVEL-FIRST-HASH  256 hashes of every eighth level of the tree, with zeros from before the archive began
//	tiles/early-*           the seals that have no number, each after its length as a varint
//	index/STEPS-ID-N        pages of the index of 1, 16, 256 or 65,536 steps, until that is merged
//	notes/*                 a signed ArchiveNote, by which one part tells the others of a step, until a head has it
//
// An index's lowest pages have up to 8,192 rising entries, and its others are ArchivePages. An entry is a u64:
//
//	1 bit for a keyed hash, 35 of the hash, 16 of the step within the index, 12 of the lane
//
// The hash is the high bits of the first u64 of the SHA-256 sum of any secret, the u32 length of the field's name,
// that name and the value. The secret is HKDF-SHA256 of the reading key that the index names, with the info
// "tallylog/archive-index/1", a space and the topic's name. The fields encrypted, unopened and lost have no value.
// That of commit is a u32 lane and a u64 block of 64 offsets, and its entry has the first and last that were
// committed in place of a lane.
//
// In S3, _backup has these objects. backup.go says how they keep a backup whole.
//
//	SUM or SUM-TURN  16 MiB of a file, named by its SHA-256 sum, and by the turn of the list that it followed unless that is 0
//	lists/TURN       a signed ArchiveBackup; the highest is the backup
//	files            a copy of a recent list, or the only one if its turn is 0
//	turns/TURN       one byte, never deleted, which says that the turn has begun
//	takers/TURN      a random text, while an archiver tries to take the turn
package archive
