# Producers compress each value with a voted dictionary

## The problem

A payment is about 1,800 bytes of ISO 20022 text, and each byte crosses about eleven links and seven disks. Events are delivered and proved one at a time, so each must unpack by itself.

## The dictionary

Each row packed 10,000 generated payments that were not among the samples, once, on a busy machine. Their mean size was 1,781 bytes.

| Contents of the dictionary | Level | Bytes | µs to pack | µs to unpack |
|---|---|---|---|---|
| The library's trainer | Fastest | 447 | 10 | 5 |
| The same | Better | 415 | 33 | 4 |
| **Whole samples, with tables from the rest** | **Fastest** | **287** | **9** | **4** |
| The same | Default | 302 | 17 | 5 |
| The same | Better | 269 | 31 | 4 |

The trainer was the first guess, and would have missed the goal of a quarter.

## Which dictionary counts

Readers must agree on whether an event can be read, so a dictionary counts only if it was in force at the event's height.

| Option | Outcome |
|---|---|
| Readers compare heights, and ask about any dictionary that they lack | A writer that makes up names has every reader ask once a block |
| **A batch names its highest dictionary, and execution refuses one that is not in force** | Chosen. A reader asks once for each dictionary, and never in vain |

A recovery can give a lost number to another dictionary. So a value also has four bytes of its dictionary's hash, and a client keeps each era's apart.

Credit still counts the bytes that are sent. Counting plain ones would have bounded memory in one place, but a feed's allowance grows by stored sizes, which are all that a voter with stores knows. So handlers' calls and streams are bounded by plain bytes on their own.

## What it gains

[Another entry](earlier-figures.md#compression) has the figures. The bytes between members fall to 23%, but the processor time hardly does. Servers save about 40 µs an event and clients spend about 30 more, which is twice what the table above predicts. The likely cause is that each client has its own encoder, whose tables leave the cache between events. That was not profiled.

## One encoder at a time

An encoder has half a megabyte of tables, and each client had kept an encoder and a decoder for every processor. Now the last that was used is used again. Zstandard then took 20 µs an event in a profile of the lab, against 13 with warm caches. The change was not timed by itself.

| Pairs in turn: µs an event, and blocks a second | Plain | Compressed |
|---|---|---|
| 40,000/s, with 1 to 11 cores stolen. Only the compressed runs had [warm heaps](load-steps.md#fresh-memory) | 413, 51; 456, 71; 481, 76 | 401, 54; 425, 85; 432, 83 |
| 30,000/s on a crowded machine, with cold heaps in both | 316, 39; 329, 28; 322, 29 | 304, 64; 379, 86; 313, 37 |

So compression is cheaper in five pairs of six, but only by 3 to 10%, since the pace spends what it saves on more blocks. Both rows had hashing in assembly, which made plain bytes cheaper than they are now.

Packing a whole batch at once would not warm the tables, since its look-ups hardly meet. Sharing encoders among clients would help only the lab. A matcher of our own with a small table might save 8 µs, but would also need our own coding of Zstandard's blocks.
