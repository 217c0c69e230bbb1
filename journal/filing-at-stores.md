# Filing at stores, and knowing that history is whole

## The problem

With stores, the index is on the voter's disk and the payloads are on up to 16 others. Each disk can be lost, restored from an old copy or taken away by itself.
The voter must still know which chapters lack bundles, and a store must never delete what may be the last honest copy.

## What says that a chapter is whole

| Option | Why not, or why |
|---|---|
| The voter writes which store has each bundle | The file is wrong as soon as a store's disk is swapped, and nothing shows that. It needs an identity and a generation for each disk |
| Each store lists its chapters when it connects | A listing says that a file exists. It cannot say that the stores together cover a chapter |
| The voter asks, and keeps the answer in memory | Chosen. An empty, old, absent or unlisted store all give the same thing, a short answer, and repair already fills gaps |

The price is one question for each kept chapter after the voter starts or a store goes. The first question has no table, so it is small. The voter's own folder keeps its
`incomplete` markers, so a broker without stores asks nothing, and starts as before: 0.34 to 0.36 s with 90,000 files, against 0.35 to 0.37 s.

An answer can be overtaken by the loss of the store that gave it. So each question carries a count of doubts, and an answer from before a doubt closes no gap.
A new chapter does not count in `missing_blocks` until its first answer, or the figure would flicker at every checkpoint. It does count wherever something would be deleted.

## One way to mend

Repair used to write a fetched bundle straight into its chapter, with a frame of its own kind and a `Mender` that held the places. Over a network that would be a session
with state at both ends. Now a mended bundle is loose like any other, and the chapter is offered again. New chapters, returning stores, jumps and repair all use the
one call, and a crash between the two steps leaves only a loose bundle.

## Freeing what was passed

The plan was to remember the loose bundles that each store shows when it connects, and to judge them at the next checkpoint. That misses three cases: bundles written after the
store connected and then jumped over, a pulled bundle that lands after its chapter was filed, and a mended one whose chapter expires first. Each would be carried from segment to segment for ever.

So the order is turned round. The voter remembers only a checkpoint's streams. Once history is whole through that checkpoint, it asks every store what is loose, and discards what the streams have passed.
That needs no list of bundles in memory, and in a healthy cluster the answer is only the bundles since the checkpoint.

## Smaller choices

- The chapter's hash is inside a store's places file, and not in its name. One height then has one file, and a history that a recovery gave up is replaced when the true one is offered.
- The voter's own places files are unchanged, byte for byte. Their sizes come from the chapter beside them.
- A store removes a places file before it frees the segments that the file names. It does not know the floor after a restart, so the other order would look like damage.
- A full broker leaves out a chapter of which it stored nothing. Every voter with stores stores nothing, so all could have left out the same one. They never do.
- An extract goes on from the bundle that was missing. Starting again would have sent the whole chapter over the voter's link every second while a store was away.
  It still fetches whole bundles, 4 MiB at a time. A manifest and the topic's own events would do, and would be the next step if extracts ever fill that link.

## What it costs a broker without stores

A read now makes named rows first and fetches their bytes second. My first version also copied each row's name into a list of parts, and `BenchmarkReplay` allocated 25% more.
Without that copy, and with only as many rows as fit, it allocates 8% more. Its speed, in four pairs of runs at a load average of 70, was 306,000 to 528,000 events/s against 387,000 to 552,000.
That is too noisy to show less than a tenth. New events are served from memory, and do not take this path.
