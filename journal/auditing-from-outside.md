# Auditing from outside

The lab's checker was written beside the product, keeps sums and not events, and runs many clients in one process. A mistake that it shares with the
product would pass. So the audit was written apart from it, from the promises and the public API.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| What to record | Every call and answer, unbuffered, a file for each process | Sums, which scale to full load but cannot name the event. The audit stays at a few thousand events a second |
| How to kill a client | It is a process, and gets SIGKILL or SIGSTOP | Closing its sockets, which leaves its timers and goroutines running |
| How to cut a link | Each process's sockets swallow bytes while a file exists | A proxy before each server, which cannot tell which process is dialling |
| Whether each honest broker stores everything | Read the topic with deliveries allowed from only three of them | Opening their folders, which trusts the store's own reader |

## What it found

56 seeds ran on a loaded machine, with 20 to 45 s of faults at 2,000 to 5,000 events/s: about 3,200 faults, 117 outages, 112 lost disks and 1.27 million
sends. Nothing was lost, doubled, reordered or wrongly committed, and nothing hung.

Four seeds failed `fewest-moves`. Each time the check asked for more than the product promises, and the docs had not said so:

- Seed 2: a description ran in the same block as a join, before lanes were planned. The group is now at rest only if two descriptions in a row agree.
- Seeds 303, 307 and 311: a member that has just stalled a lane gains none, before any penalty shows. Counts were then not judged for 20 s after a stall; [now they are](late-or-lost.md#moves-judged-always).

All four records pass the mended check, and so did the 26 seeds that ran after both changes.

Five of the simulator's planted bugs were tried on it, with one seed of 20 s. A lost cursor, no fencing and no new epoch were caught at once. Trusting f
copies and storing a retry again were missed in the first run and caught in the second. I did not find out why. My guesses are that the 2 s given to the
reader with too few sources passed before it had started, and that no executed batch happened to be sent again. That wait now grows with the machine's
slowness. One short seed proves little.

## What reading the code found

The audit's liars tell only the lab's lies, so I also read the path of an append as a hostile member would. Each of these has a test that failed before its fix.

| Hole | Fix |
|---|---|
| A relay sends bundles after a gap and reopens its stream. They are synced and never ordered, so retention never counts them. 420 MiB sent left 1,281 MiB of segments | A rate for abandoned bytes, which left 289 MiB. Compacting segments would remove them altogether, but the store writes each byte once |
| One liar's report was enough to start a pull, so liars could fill all 128 with bundles of their own | An unordered bundle is pulled on f+1 reports |
| With three members' bundles late, a broker waited as long as the relay sent anything at all | The wait ends after 1 s |
| A restarted broker told relays that it had executed nothing of a stream until its next bundle | It starts from its checkpoint |
| A relay decoded a broker's 16 MiB head with no bound on its fields | The fields are counted first |
