# A Kafka consumer went on from a deleted own group to a voted one

An independent tester (a model) showed it on real processes. It is **open** in part.

**How it showed.** In a cluster under the sixth rules, a librdkafka consumer of `fraud` worked in its member's own group. That was deleted, and a group `fraud` was made by vote. Behind the new gateway the consumer handled all 20 payments again. The sixth release's gateway had refused it.

**The cause.** [The rule for used names](kafka-remade-group.md) replaced the tags in member ids. It learns of an own group's name from what the seventh rules record as a voted group is made.

**The fix.** A gateway also remembers which group each name first stood for, until it stops. `kafka-name-passes.txtar` failed before.

**What is open.** A gateway that never served the own group lets the consumer in, if that group was deleted, or the voted one made, before the seventh rules. The vote does not end that. `kafka-name-passed-before.txtar` is marked.

**An option, on paper.** A member that has deleted any own group under earlier rules could need an id for every later voted group, as it does for its own. That would stop many sound consumers for good, and would not cover a voted group that came before the deletion.
