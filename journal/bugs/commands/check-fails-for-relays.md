# `status --check` failed on healthy clusters

A model that did not write the code found that the check failed after a relay was stopped in good order. It would also fail for good if any member had stores and no standalone relay, as after the steps in stores.md, or on an admin's machine behind the firewall of sizing.md, which lets only producers dial relays. The manual's procedures wait on that check.

`status` still names these problems, and `doctor` still fails for them, but `--check` leaves them out. Counting only the caller's own relays would have left the firewall's case. The script `stores` tests it.
