# `status --check` failed on healthy clusters

A model that did not write the code found that the check failed after a relay was stopped in good order. It would also fail for good if any member had stores and no standalone relay, as after the steps in stores.md, or on an admin's machine behind the firewall of sizing.md, which lets only producers dial relays. The manual's procedures wait on that check.

`status` still names these problems, and `doctor` still fails for them, but `--check` leaves them out. Counting only the caller's own relays would have left the firewall's case. The script `stores` tests it.

## That went too far

The promise is that the check fails at any problem that is listed, and a model that compared the promises found this exception. It passed beside a dead relay, and when the relays could not be listed.

It now fails for a relay that does not answer or whose certificate ends soon, and if the list cannot be had. `--skip-relays` is for a machine behind the firewall. The script `health` tests both. The cost is that the check fails after a relay has been stopped, until the cluster forgets it about 30 s later.

A member with stores and no standalone relay was still listed without failing the check. It also hid a dead relay once the cluster had forgotten it. The exception is now gone, and `TestTheCheckFailsAtEveryProblemThatIsListed` failed before. The cost is that such a member fails every member's check, unless they pass `--skip-relays`.
