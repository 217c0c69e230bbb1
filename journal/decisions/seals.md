# Running hashes and seals of the fifth rules

[The manual](../../internal/format/extract/doc.go) has the formats.

## Heights in running hashes

A client judges by height whether [a recovery](eras.md) kept what it read, and it had only its sources' word for that. Now the height is hashed with the event. That takes the input from 93 bytes to 101, which is still two blocks of SHA-256.

| How a verifier learns which form an event has | Why or why not |
|---|---|
| From the height of the upgrade | Every client, home, export and extract would need that height, and its proof |
| From the source, as a height or 0 | Chosen. The forms have different kinds, so only the true one leads to a head that an honest broker signs |

On disk it is one bit of each bundle's size, so rows are as before, and a chapter may span the upgrade. On the wire it is 8 bytes an event, in a field that is empty under earlier rules.

## Seals

An archive must prove one event from years ago without reading all since, and [a lost batch](lost-data.md) needs something to stand for it. A running hash gives neither. So the batches, the records and the earlier seals are each a tree with the shape of RFC 6962. An open seal holds the peaks in the fields that later hold the roots, and a cut extract holds those of what it dropped, so snapshots and cuts needed little that is new.

- **A step keeps the form that it began with.** Forcing a checkpoint at the upgrade was the other way, and would have changed what the last block under the old rules does.
- **A batch has a digest for each of its topics.** One for the whole batch would cover other topics' offsets, which an extract would then have to keep.
- **The digest has each event's index as well as its offset.** A pruned batch does not show which of its leaves are of the topic, so with offsets alone a prover could move an event to its neighbour's.
- **The leaf has the block's height and time again.** We first used the digest as the leaf. A peer could then have misdated a lost batch, and misled the binary search by time past sound events.
- **Seals from before the upgrade are not in the tree.** The state never kept their hashes. The first numbered seal names the last of them, and so on back.

The index gains 40 bytes for each batch and topic, and retention counts them.

## What they cost

`BenchmarkExecute` with 512 lanes and `-cpu 1`, in ns an event. The three builds ran in turn, 15 times each, on a 32-core EPYC that other work kept at a load of 100 to 400. Each cell has the best, median and worst.

| Build | 200 batches of 10 | 20 batches of 100 |
|---|---|---|
| Before | 430, 535, 865 | 305, 376, 434 |
| With heights | 403, 506, 608 | 303, 339, 467 |
| With heights and trees | 441, 515, 644 | 303, 349, 493 |

Neither change shows above that noise, which could hide a tenth. `BenchmarkNext` gave a median of 150 ns without a height and 145 with one. By arithmetic, trees add about four blocks of SHA-256 for each batch and five bytes for each event, in a step that runs beside the lanes' hashing. They were not timed on a quiet machine.
