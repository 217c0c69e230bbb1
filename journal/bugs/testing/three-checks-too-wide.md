# Three of the simulator's checks failed runs that kept their promises

These seeds fail at `84517640`, and pass there with the mended checks.

| Seeds | What it said | Cause | The check now |
|---|---|---|---|
| 3102390, 3102973 | The archived topic is not replayed up to its start | The reader had to reach the present start, while the writer went on. Each pass from offset 0 succeeded, but took 3 s, in which the start moved again | The goal and the limit are the same. Once the run waits only for that reader, the start's next move stops the writer |
| 3103359 | A drained store had its member's only copy of a bundle | A two-faced relay had given it twins, and the check went by number and not by hash | A bundle may go if too few reported its hash for it to be ordered, even with every liar, and enough reported a twin |
| 3102144 | Over 256 signatures were checked in one step | Under a flood of commits, a broker started again, and opened the blocks of its last votes. Their requests' signatures were exempt, but not those of the vouchers in them | A voucher is exempt while it is checked as part of opening a request that is in the broker's own vote log |

The third was first put down to the replay of decided blocks, but those are opened off the loop. It is `restoreVotes` that takes this time on the loop, for the few blocks that were in flight.

**Tests:** `TestABundleLosesOnlyToATwinThatWasOrdered` and `TestOnlyTheVouchersOfALoggedRequestAreExemptOnTheLoop`. The first row has no scripted test.

**Found by** a model that did not write the code, with fresh seeds.
