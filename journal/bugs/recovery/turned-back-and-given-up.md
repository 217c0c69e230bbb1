# A recovery could hang a producer whose batch had been turned back

## How it showed

A producer had heard that one batch was turned back, and was waiting for the next. A recovery gave up both. Neither send had an outcome a minute later.

## Cause

After a recovery, a producer tells the cluster how far its session had come. It counted only appended batches, so the session went on. The cluster then waited for the sequence of the first batch, which the producer would never send again.

## Fix

The count includes batches that were turned back, since they use up a sequence too. The session then ends, and both sends are refused with `ErrHistoryLost`.

## Tests

`TestAProducerEndsIfARecoveryGivesUpTheTurningBackOfItsBatch`.

## Cost

Such a producer must be opened again, though none of its acknowledged events was lost. The fix is in the client alone.

**Found by** a model that tried to break an earlier fix.
