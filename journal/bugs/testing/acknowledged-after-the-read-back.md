# An overloaded lab reported events as lost

**Fixed. The fault was the lab's.**

**How it showed.** At `ad38a384`, four members and 3,000 workers ran on a machine with a load average of 270. The lab reported twenty breaches of `nothing-lost`, which is as many as it lists.

**Cause.** Producers should stop waiting for results a quarter of the drain before the end, and the readers of a backlog took it that they had. A starved process overruns that deadline. Its events were then appended and acknowledged after another process had asked where the lanes ended, so nobody looked for them.

**What the records show.** In 794 lanes, 1,377 events were not found, all at their lanes' ends. The second of the two load processes held the last acknowledgement in every one of those lanes, and noted acknowledgements until 38.75 s. The first was to read 792 of them, and was already getting its backlog at 37.92 s. The second began a second later, and missed events in only two of its own. The brokers' data is gone, so those very events could not be read again.

**Reproducing it.** Four brokers took 200 events a second, and one of two load processes got SIGSTOP for 7 s across the end.

| Build | Lanes that broke `nothing-lost` | Events matched |
|---|---|---|
| Unchanged | 0, since a woken process sees its deadlines before it can send | 324, of 621 acknowledged |
| With missed deadlines seen 3 s later still, as by a starved goroutine | 7 of 16 | 434 of 801 |
| The same, with the fix | 0 | 801 of 801 |

**Fix.** A process that notes an acknowledgement after that deadline reads those lanes' backlogs itself, once its own producers have stopped. The checker is unchanged, so every acknowledged event must still be found. `TestEventsThatAreAcknowledgedAfterOthersHaveReadTheBacklogAreReadBackToo` fails without it.

**Not chosen.** To count a late acknowledgement as unknown would excuse its event. Readers could wait until the cluster shows every producer as closed, but the lab's producers hang up without closing, and one with sends under way may never close.

**What remains.** Both runs with late deadlines also broke `fewest-moves` in all 16 lanes. The lab unplugs each process's workers at the end, and records no departure. So a late process's workers take their lanes and get the uncommitted events again, which the checker takes for a repeat in a handoff. That can fail a run wrongly, but cannot pass one.

**Found by** a model that was measuring idle workers, and settled by one that did not write the code.
