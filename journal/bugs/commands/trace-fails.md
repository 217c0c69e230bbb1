# `trace` failed beside a broken group, and for the oldest kept events

**How it showed.** One member's group that could not be described made every trace of the topic fail, and `group delete` failed on it too. A trace of a lane's first kept event said that the group's history was no longer kept.

**Cause.** Any group's error ended the trace, and `group delete` described the group to look for workers. Retention can cut a block in two, and a search from that block's time then counts as passed by it.

**Fix.** A group that is not found, or may not be seen, gets the step `unknown` with the reason, unless it was asked for by name. `group delete` goes on without a description. If the event's time is refused, the trace reads all kept moves and leaves out the earlier ones.

**Tests.** The script `trace-gaps` fails without the fix. Both of the tester's cases pass.

**Cost.** A trace takes one more search for each group.

**Found by** an independent tester of groups (a model), on real processes.

**The test's own race.** It failed once under the race detector. Retention had cut at a partial commit, and cut again between picking the oldest event and tracing it, so the refusal was right. The test now stops retention before it picks.
