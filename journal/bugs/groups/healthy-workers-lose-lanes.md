# Healthy workers lose lanes or sessions, and hostile ones keep too many

Rows G6 and G7 have [a file of their own](floods-and-pauses.md). These are rows G5 and T7 of the list of known faults, and the parts of B8 that concern delivery. Each that is open has a marked test, which was seen to fail. No fix was tried for them beyond those of [the collapse after a backlog](collapse-after-a-backlog.md).

| Row | What happens | Marked test | What is known |
|---|---|---|---|
| G5 | A worker loses lanes that nearly all its sources are late with | `TestAWorkerKeepsLanesThatNearlyAllSourcesAreLateWith` | The group sees only commits. f+1 sources could attest that they have yet to send, but this test's sources believe that they have sent |
| G5 | A late group on links that cannot carry it delays the others, and can cost lanes | `TestALateGroupThatTheLinksCannotCarryKeepsNoOtherASecondLate` | The first group's p99 is 6.2 s at 22 MiB/s, and was 6.1 s before those fixes. At 30 MiB/s one seed gave 650 ms and three lost lanes, against 523 ms and none |
| B8 | A site's loss delays the other sites' events | `TestASitesLossAndReturnOnNearlyFullLinksKeepNoOtherMemberASecondLate` | The simulator shows only 1.05 s, on links that carry 1.1 times the load, where real machines showed 2 s |
| T7 | With many clients on two slow cores, the p99 is 1,046 ms against a goal of 250 | `TestOverloadsMeetTheGoalsThatTheyAreKnownToMiss` | The cores are full with no backlog at all |

`crowd-without-quorum.toml` at 5,000 events/s, which G5 says has regressed, is neither traced nor shown by a test. On eight cores the lab puts all its clients in one process, which ran out of open files, so my one run shows nothing. G5's case of 20,000 producers was not run either.

T7's other two goals are now met, and checked. The longest stall of `GroupFarBehind` went from 2.13 to 1.60 s, and the recovery of `PowerLoss` from 10.23 to 9.68 s.

**Found by** the models that reviewed the fifth release.
