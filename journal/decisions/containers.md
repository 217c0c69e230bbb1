# The image and the chart

## The problem

A bank's platform takes images and charts, and the release had only archives and Debian packages. A pod must also be able to move without being marked as restored. More than f marks at once stop the cluster, so a drain of nodes could otherwise take a recovery.

## A pod that moves

The first guess was that the guard against restored disks would have to be loosened. It did not, and no line of it changed. It goes by the births of files and by the `voted-*` files of the state folder. It reads no host name, path, device number or owner, so none of what a move changes. A new group or mode, as from `fsGroup`, counts only for a log that an early release wrote last.

What marks a container is a state folder that does not last. So the question was where to keep it.

| The state folder is on | A move | A snapshot of the data volume |
|---|---|---|
| An `emptyDir` | Marked, wrongly | Marked |
| The data volume | Not marked | **Not marked**, and the voter may vote twice |
| A claim of its own (chosen) | Not marked | Marked |

The test was run on all three, and fails on each of the first two.

Snapshots of both volumes leave no trace, as one of a whole machine leaves none. A restored claim does get a new UID, but a pod can learn that only from the API server. That would give the voter a token, and make its start depend on the control plane, and a storage system that rolls back in place keeps the UID anyway. So the state's claim is labelled to be left out of backups, and a task marks the folder.

## Other choices

These were settled by reasoning, and none was measured.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What builds the image? | 60 lines on go-containerregistry, in a module of their own | umoci 0.6.0 cannot be had by `go install`, since its module has `replace` lines |
| What is in it? | Only the program: 11 MB for each architecture | A base image must be pulled. The builder's CA bundle would make builds differ, and could carry its private CAs. Only S3 needs a CA, and gets it with its secret |
| How is a founder's folder made? | A job in place of the voter | An init container can be left on, and would found again on each empty volume. With nothing, all founders start marked and the cluster never does |
| What runs a server? | A StatefulSet of one | A Deployment can run two under one identity. One set for all stores could drain only its last |
| What is `GOMEMLIMIT`? | Nine tenths of the limit in the values | It was the whole limit, which also has to hold the code and the kernel's buffers. A pod's own reference to its limit cannot be scaled, but would follow a limit that is changed outside the chart |
| Who makes claims? | The chart, which keeps them | A set's templates cannot grow, and make no claim for a job |
| The voter's budget | None unavailable | With one, each bank's drains would spend a fault without asking |
| Where do gateways note newer keys? | Nowhere, so they ask a quorum at each start | A mounted file is always new, so with an `emptyDir` an old cluster file would pass for [a confirmed one](voters.md#a-client-that-has-been-off) |

## The test

No container engine runs on the test machine. A script takes each pod from a real API server, and runs it with `unshare` and `chroot`. Each claim is an ext4 disk in a file, so a move really mounts it anew, and a snapshot really keeps births. Plain folders could show neither.

It took 97 s, or 152 on a crowded machine, and a minute of processor time. About 55 s are an idle wait for the checkpoint that archives need. Idle voters and stores held 511 to 538 MiB, the relay 167, and the gateway and archivers about 40. It builds only the machine's own image. The tests of the whole release took 646 s in a crowded run of CI, so waiting for that would have made this the last step.

It installs four members under the `restricted` standard for pods, sends payments through a gateway to both kinds of archive, evicts pods, and restores volumes. No kubelet, registry, storage driver, load balancer or Velero was run, so the seccomp profile too is only known to be valid. XFS and Helm 3 were not tried.

## A second opinion

A model that did not write the chart took the manual's steps. Moved pods and restored copies behaved as promised. It found these gaps, of which the test now covers the first four:

- A gateway could have no SASL users, since nothing mounted their files. `usersSecret` does, beside the chart's own cluster file.
- An archiver's `--backup` to S3 had no folder to write in.
- The manual's example put services behind load balancers that hide callers' addresses.
- The manual's restore to a new claim had never been run. It works.
- The manual never said to put the stores on the member's card.

The first fix for the backup gave every pod a writable home. That was wrong, for the reason in the last row above, so only the archiver gets a folder, and only as its cache. An archiver still has no probes, since it listens on no port.

## A store that is deployed and not listed

A reader suspected that a member's only listed store could be evicted, since the chart counts the stores in its values. It cannot. With two deployed and one listed, on a real API server, the other's `/ready` gave 503, the budget allowed no disruption, and the eviction was refused.
