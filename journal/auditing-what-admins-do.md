# Auditing what admins do

The audit never changed the configuration, and never lost more than one disk. So upgrades, recovery, retention for each topic, revocation and groups that
are made again had been checked only by their authors' tests, and never by its record of real processes amid kills and lies.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| How to judge them | Do them amid an ordinary run, so that every earlier check applies, and add one small check each | A run of its own for each, as for full disks, which most checks cannot judge |
| Which topic is the quiet one | The audited one, beside a topic that is sent 16 times its size. Its reads, ledger and proofs then come from extracts: 69 to 127 files in five runs | A new topic with one event, which shows only that the event is still there |
| Whose disks are lost | A liar's and two honest brokers'. Every quorum then had a whole, honest broker, so any loss is a violation | Three honest ones. A bundle may then be left only with the liars, and a failure would prove nothing. Six seeds of that passed all the same |
| Who acts | The real commands, each in a process | The Go client, which cannot sign a plan or issue a certificate |

## What it found

36 seeds ran at 500 or 2,000 events/s, on a machine with three to five times as many runnable threads as cores. They held 35 recoveries and 20 upgrades,
some with the recovery before the upgrade. No promise was broken.

Two of the first four failed `proofs-hold`, and the check was wrong: a proof shows the commit of every group, and the check knew of one. Both records pass now.

A group that was made again in a cluster left under the first rules failed `remade-group-is-another` at once, with both groups' commits in one ledger. The
other four checks have failed only on doctored records.

A revoked client stops sending as soon as it is told, so its check mostly shows that the key cannot come back. It does not try a client that ignores the refusal.

## The lab's excuses for a move

The lab's checker had come to excuse a move after any seven short stays of a member, however far apart, and any move away from a member with many workers.
It now follows the allowance of six a minute, and needs the giver's member to have had two lanes more than the taker's. One run of `rogue-workers` still passes.

## A write that seemed to need no quorum

On a crowded machine, the command's script `events` once had a line acknowledged just after it had sent SIGSTOP to two of four brokers. A process's other threads
run on until the one that takes the signal gets a core. To tell that from a fault, I stopped three of seven brokers and wrote at once, in turn with and without
waiting for every thread to show as stopped. Lowering their main threads' priority showed nothing: none of 241 writes was acknowledged. With those threads held
to one busy core, 26 of 63 were acknowledged without the wait, and 0 of 62 with it. The script now waits for the stop.
