# Three of the audit's checks of time fail on crowded cores

None lost or changed an event, and no check was loosened. A build that logged each decision ran two audits at once on four cores.

| Check | Cause |
|---|---|
| A slowed leader gives way | It is [a bug of the product](../brokers/crowded-leader-stays.md) |
| Producers leave a slow relay for its sibling | This failed once in three runs of seed 41024, with a build that logged nothing. A producer moves only to a relay whose slowness is at most 40, so that none moves when all are slow. In the logged runs, the sibling mostly said 41, which means that it is behind, or up to 147, which means that its own timers were stalling. So the check's premise, that the sibling is well, does not hold there |
| `lanes-keep-flowing`, with `--with members --from 41023` | One producer had waited 4 s, where 2.5 s is the bound. That did not come again in three runs, so its cause is by reading, and by the figures below |

The first producer belongs to a lying member, and returns to that member's lying relay every 10 to 15 s. A producer bears with its own member's relay for three times its worst recent wait, counting a second at most, and gives it up to a second more once the brokers have answered. That makes 4 s where waits reach a second, and under half a second on an idle machine. The logged runs showed a patience of up to 2.7 s. No other member's relay is trusted so far.

**Found by** a model that was running the audit, and traced by another.
