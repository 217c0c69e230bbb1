# Features meet in a medley

**The problem.** [A replay mixed an own group's topics](../bugs/groups/replay-mixes-topics.md), and [a worker faked debts](../bugs/groups/worker-fakes-debts.md), and neither the simulator nor the audit could have noticed. Their groups of several topics were voted ones, which get no replays. Their own groups had one topic. None of the simulator's topics in a storm had the 16 lanes that a replay takes, and its hostile workers never spoke to a source.

**The options.**

| Option | Verdict |
|---|---|
| Widen the storm's own topics and groups | Not tried. Every seed would cost more and play differently, and its short storms seldom leave 1,024 events behind a worker |
| A scripted test for each pair of features | Each bug has one, but they find nothing new |
| One more act, after the rest of a seed | Chosen. All that comes before it plays as it did |

In a medley, one own group replays two topics in either order, perhaps beside a plain reader of its member, and a worker may be killed. Another own group's topic is deleted and forgotten meanwhile. A voted group has an end, and a topic whose events past that end have expired. One of its workers, from package `hoarder`, commits nothing and asks honest sources for whatever they might owe it. The liars still lie. One seed in 7 has a medley if it keeps all history, which came to 135 of the first 2,500. The audit has the like as `--with medley`, which takes 15 to 45 s.

**What it catches.** A planted bug may now have several edits, since a fix of the whole kind leaves more than one guard.

| Fix taken out | The simulator, within 300 seeds | The audit, on four cores |
|---|---|---|
| The replay's look-up, and both checks of an event's lane | Seed 53: an honest broker is taken for a liar | Both of two seeds: wrong events in one, and a hung group in the other |
| Nothing trimmed is owed | Seed 46: the group never ends | The one seed that was run: the same |
| A wait for a member's own room is not owed | Seed 116: the same | **Missed** in the one seed that was run |
| A finished strand may expire | Seed 46: false trouble | It does not look |

The audit first wrote its topics in any order, and then missed the mixed replay in one seed of two. It now writes the group's later topic first.

**What it found.**

- [A finished strand showed false trouble](../bugs/groups/finished-strand-has-trouble.md).
- With tiny spools, the hoarder kept a lane for over 10 s in 3 medleys of 106. Each time that it asked anew for the same event, sources waited 2 s for the sweep, and called that a debt. Sources have since stopped waiting for the sweep with events that they have sent three times.
- A member that inherits a lane is credited with its last owner's final commit, if that falls in the same review. Where no events arrive, any such credit counts as gaining until it has decayed, and the hoarder kept such a lane for over 20 stall ages of 1 s in two seeds. That is within the bound for a backlog, and one commit of its own would buy it as much. So the check times only lanes that have never advanced, and the rest must finish within the calm's minute.
