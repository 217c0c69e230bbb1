# The audit raises a false alarm if `slow` follows a recovery

**Found by** a model that checked the promises, once, with `tallylab audit --with results,closing,slow --duration 6s --rate 1000 --from 99107`.

**How it showed.** `slow-workers-shed` said that a lane went from epoch 0 to a very large one.

**Cause.** The check is wrong. A group that is made after a recovery begins at that era's first epoch, and an errand's judge knows of no earlier recovery, so it wants 1.

**It is open.** No run of CI has that order. The errand's judge should be told of earlier recoveries.
