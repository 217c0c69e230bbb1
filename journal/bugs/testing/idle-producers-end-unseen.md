# The simulator missed why an idle producer ended

Seed 99 broke `loss-is-told`, since the producer that ran at a lossy recovery seemed to have ended with no error. CI found it after the beat had changed that seed's timing.

The log showed that the producer had ended with `ErrHistoryLost`, as promised. It had no batch under way, so it said so when it was next given rows. The simulator noted only the errors of batches.

It now notes both. The check is unchanged, and still fails for any other error or for none. `TestClientsThatOutliveALossyRecoveryStopAndNoIdIsUsedAgain` plays that seed.
