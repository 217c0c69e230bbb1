# A frozen store's stream was moved as a late one

**Found by** a model, when a change to the timing of reports failed `TestAFrozenStoreLosesAllItsStreamsAtOnce`.

**How it showed.** One of a frozen store's four streams was moved because "its bundles come late", a tenth of a second before the others. That rested it from such moves, and from evening out for 10 s.

**Cause.** A stream counts as late until it has been silent for 250 ms, and five ticks span only 200. So a silent one could fill its count, by the phase of the ticks.

**Fix.** A stream that has brought nothing in those ticks is left to the rule for silent stores.

**Test.** That one, which failed before with this timing.

**Cost.** Such a stream moves with the rest, up to a tenth of a second later.
