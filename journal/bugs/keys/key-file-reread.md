# Each event under a missing key read the key file again

## How it showed

A thousand events under a former key loaded and parsed the file a thousand times.

## Cause

The reader did not remember that it had looked.

## Fix

It remembers each former key that the file lacked, until the client begins on the next batch or tries a waiting one again.

## Tests

`TestEventsForAFormerKeyDoNotEachReadTheKeyFile`.

## Cost

None. It needs no vote.

## Other ways, and what remains

The first fix kept the file's contents instead. The simulator, whose readers do not work in batches, then missed a key that had just been added.

## A second try at breaking it

It read the fix afresh, checked that the test is as strict as when it failed, and found nothing.

**Found by** the models that reviewed the third release.
