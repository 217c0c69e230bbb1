// Package datadir keeps a broker's votes, bundles, history and checkpoints in one
// folder, and the bundles of each of its stores in another. Its calls are safe for
// concurrent use and, unless they say otherwise, block: make them off any loop. It starts
// no goroutine, so the caller must call Tend and Extract every TendPeriod.
//
// # Files
//
// docs/storage.md lists the main files. These are the others:
//
//	places-*, incomplete-*    where the folder has a chapter's bundles, and whether it lacks some; a store's
//	                          also have the start of each bundle's hash, so that its scrub can tell them apart
//	chain                     the signed chain, up to the era that the broker is in or heading for
//	evidence-*                proof that a broker lied
//	given-up-*                a bundle that a recovery left out
//	given-up-*.votes          the ControlSnapshot after the last block that it gave up
//	must-rejoin               the mark that the vote log is not to be trusted
//	unproved                  the mark that a copy had files which nothing proved, so that each start checks them
//	pledge                    the last recovery plan taken, the last block to execute, and any locked opening
//	recoveries, blocks-aside  what earlier releases kept of their recoveries; both are still read
//	anchor, born-*            what lets a broker see that the folder is a copy
//	roll, unenrolled, sole    the name of each broker's first vote log, and what this one needs to be enrolled
//	ballast*                  space and inodes for checkpoints and votes, for when the disk fills
//	restart                   a store's loose bundles; it is ignored if it is later than the places
//	backup                    a backup's manifest: its checkpoint, the decisions after that, and the signed chain
//
// Checkpoints, chapters, extracts, places, restart files and manifests start with a u32 length, a u32 CRC-32C
// and a message of store.proto. So do chain and pledge, with a Links and a Pledge, and given-up-*, with a bundle.
// A checkpoint of the fourth release may have a second such section, with the decisions up to the block in
// which f+1 brokers report it. The names of files of votes and bundles hold their frames' tag, so renaming one
// empties it.
//
// A store's folder has only a label, bundles, places, ballast and restart. A backup has no votes. A run of it
// only adds files until it writes the manifest, and files that the manifest does not cover are ignored.
//
// # Extracts that are not whole
//
// From the fourth rules, a topic's oldest extract may be cut: it lacks the events below the topic's floor, and
// starts from the running hashes and peaks that they led to. Its name then ends with the number of those events.
// An earlier seal does not prove where the lanes start. So a broker compares each such extract with the one
// before it, or the oldest with the first kept offsets, and fetches again one that lacks events.
//
// An extract has holes where events are voted lost. Each lost batch is then an entry of size 0, with only its
// digest and block. Its events' rows have only the entry's number, and the last in each lane a running hash.
// A seal without trees cannot prove the batches beside a hole, so a broker takes such an extract only if f+1
// peers have the same.
package datadir
