# The audit's topic of results was not private

**How it showed.** When `readers` and `holders` were changed to make their topics with the audit's common helper, both broke at once: a removed reader read, and revoked keys opened later events.

**Cause.** The helper always gave `--readers '*'`, and a second `--readers` adds to the first. `results` had used it from the start, so it had never emitted to a private topic, though the manual said so.

**Fix.** The helper gives its default only if the caller names no readers. All three runs then held. Nothing in `results` checks that its topic is private.

**Found by** a model that did not write the code.
