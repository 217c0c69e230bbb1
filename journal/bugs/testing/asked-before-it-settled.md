# Scripts asked about states that they had not waited for

**How it showed.** `TestScripts/stores` failed once in CI. Three stores had just been listed and were serving, and `doctor` said that there was no quorum, where the script expected a complaint about relays.

**Cause.** The product was right. A store serves once its broker lists it, and its links to other members come up a moment later. Until then no quorum can exchange events, and only a quorum is asked for the relays. The script had waited for "serving" alone.

**The search for others.** I read every script and the pages' commands. I also ran them beside a program that paused each server at random, for up to 0.8 s and about 15% of the time. A plain run on six crowded cores had passed, and this one failed two scripts.

| Where | The mistake | Found by |
|---|---|---|
| `log-reader-stuck`, and its twin `log-reader-gone` | They asked `safe-to-stop` once, and a paused broker's link was late. They now give `--wait` | Pauses |
| `lost-step` | Extracts are made once sixteen times their size has expired. That took some 48 runs of `produce`, all inside one wait of a minute. One run now sends the filler first | Pauses |
| `stores`, `health` and `drain-not-applied` | A refusal's reason differs while a link is late | Reading |
| `health`, `archive-mends` and two of the gateway's scripts | They read the log of a running server at once, and it is written from a queue | Reading |
| The pages on monitoring, operations and stores | Their output lists no problem, so a late link would change it. The last asks just after stores are listed, as the script did | Reading |

**Fix.** The new script command `settles` waits for a reason, and fails at once on any other exit code. So a wrong "safe" is never tried again, as it would be under `eventually`. `TestDocs` asks a question about health again only while the answer lists a problem, and still compares the exit code and every line. No limit of time was changed.

**What remains.** Those found by reading were never seen to fail. Tests in real time can still fail if a server gets no processor for several seconds.

**Found by** CI, and traced by a model.
