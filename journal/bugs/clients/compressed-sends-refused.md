# Legal sends were refused when a compressed topic turned private

**How it showed.** Sends that waited through the change were refused as over a limit, and the producer ended. A single send of 12 MiB was also taken, if it compressed well.

**Cause.** Sends were limited and joined by their compressed sizes. Encrypting a batch again unpacks it.

**Fix.** Sends, shared batches and a handler's results are all limited by their plain sizes.

**Tests.** `TestPackedSendsAreLimitedAndJoinedByTheirPlainSizes`.

**Cost.** A send that is over the documented limit is now refused, though it compresses to less.

**Found by** an independent tester of clients (a model), on real processes.
