# Auditing stores

Splitting a broker into a voter and stores gave a member several disks and processes that fail apart. The audit knew of none of them.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Who strikes stores | A saboteur of their own, beside the voters', so that the two kinds of fault overlap | One saboteur for both, which never has a store come back while its voter is starting |
| How many disks may be lost | One member's at a time, once every honest member is whole. Then any loss is a violation | Two, after which a bundle may be left only with the liars |
| When stores are added and drained | Throughout every ordinary run, by the commands of the manual. A drained store is deleted at once, and its address is used again | One operation under `--with`, which would meet few faults |
| A full disk | A fault like any other: the folder may not grow for a while, and half the time the process starts on it | Only `--full-disks`, whose record most checks cannot judge |
| Whether a fault costs under a second | The lab and a test on the simulated host | The audit, in which faults overlap and the wall clock is the machine's |

A voter whose own stores forge manifests must stop when it sees that it has diverged. That exit is the only one that the audit excuses. In seed 22 both liars drew that lie,
and then an honest disk was rolled back. The cluster stopped, as it must with three faults, so now only one liar may tell it.

## What it found

Over 35 seeds ran to their end on a crowded machine, with every operation and with full disks. Nothing was lost, doubled, reordered or wrongly committed. The seeds that failed were the audit's own faults:

- A liar garbled the frames between its own voter and stores, and so diverged and stopped. That lie now spares them.
- Both liars stopped themselves, as above.
- A recovery came while every worker was dead. No lane moved for it, so the check did not expect the jump of epochs. It now also goes by the time of the outage.

One stall is not explained. In two runs with a recovery, seeds 8 and 23, a last read from only three honest members took 28 and 49 s, where 1 s is usual. It gave the right events,
no source was dropped, and no repair was logged for most of that time. Both folders were removed, since the seeds passed. I guessed at damage that is found one bundle at a time, but reads
over freshly damaged stores took 3 s at most. Neither seed did it again on a later build, nor did about 60 reads just after a restart of all. The audit now prints how long each of those reads takes.

## A frozen store of a member that is needed

With all seven members at work, the lab's killed, frozen and wiped stores cost a producer 0.16 s at most. That says little, since five others make the quorum.
So I killed two brokers first, which is what two liars can do by not reporting. A frozen store then held one producer up for 1.19 s.

I first blamed the relay, which waits 1.5 s before it leaves a silent store, and began to shorten that. But the voter already pulls what a relay does not bring. The cause
was the bundles that it had admitted at that store and that were never synced. Each kept its place, so no other copy was taken until the store was dropped after a second.
A first test with producers did not show it, because they left for a relay on the other store within 0.5 s. The test now follows one stream.

| Option | Verdict |
|---|---|
| Drop a store after 0.5 s | A false drop costs a rejoin, the store's consumers and a round of repair, and busy machines do pause for that long |
| Fail all writes at a store once it is slow | One long sync would have the voter pull every bundle that the others ordered meanwhile, though nobody waits for it |
| Give up only unordered bundles, and only while streams are leaving that store | Chosen. It costs little unless the cluster is waiting |

| The longest wait of a bundle, in simulated ms | Killed | Frozen | Disk hangs | Full |
|---|---|---|---|---|
| Before | 320 | 1,100 | 1,580 | 660 |
| Giving up | 320 | 600 | 380 | 660 |
| Also not waiting for a relay behind that store | 320 | 500 | 380 | 660 |

On real processes, at 3,000 events/s on a machine with three runnable threads a core, the frozen store cost 1.19, 0.99 and 0.59 s, in one run each.

## Two liars who were never asked

The scenario with two liars first failed because their lies about pulls went untold: with standalone relays and whole links, nobody pulls. A liar's standalone
relays now tell its relay's lies, so one of them keeps bundles from two honest members.
