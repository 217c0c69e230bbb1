# CI runs its steps side by side, and clusters in made-up time

## The problem

`.ci/run` took 25 minutes on 32 cores, and had refused finished work by chance. Its steps ran one after another, so most processors were idle while tests slept. Tests of real servers had timeouts that a busy machine could pass.

The budget was 32 cores for 9 minutes, or 17,000 processor seconds. Others used the machine throughout, so the figures here are processor seconds unless they say otherwise, and most are of one run.

With cold build and module caches, the whole run takes 12,800 s, which is 400 s of 32 cores. Three runs took 883, 749 and 829 s of wall time. Others had 39% of the machine in the second, and 49% in the third. On a nearly idle machine, with a cold build cache and the modules at hand, it took 511 s, of which the simulator's package took 483. It has not been timed with the Debian packages missing. `go test ./...` alone took 190 s, with a warm cache.

| Step | Processor seconds |
|---|---|
| Simulated packages, the simulator's own, and 300 seeds | 2,060, 1,290 and 830 |
| The race detector on commands, on simulated packages, and on the rest | 1,240, 390 and 1,590 |
| Commands and the rest without it | 640 and 550 |
| Compiling, with and without the detector, and four releases | 1,160 |
| Upgrades | 910 |
| Linters and `go vet` | 860 |
| The release build | 750 |
| The example, stock clients, the browser, the demo and generated code | 690 |

## Each change

| Change | What it gained by itself |
|---|---|
| Steps run side by side | The run is bound by processors and by its longest test, and no longer by the sum of its waits |
| No race detector for simulated packages whose tests start no goroutine | They take about 3,300 s without it. It made `tool/salvage` take 404 s of wall time, against 54. The old total under it was not measured |
| The public package's tests run in made-up time | They cannot time out on a busy machine, and a wait of 42 s costs a few. The package passes in 58 s of wall time on nine shared cores, and in 161 s on two |
| The race detector leaves out the arithmetic of signatures and handshakes | Five cluster tests took 22 to 24 s, against 32 to 33, in three alternate runs |
| The simulator keeps no backups of liars | The longest test went from 756 s to 385, with the next two. Each liar's disks were copied every second and never restored, and the collector walked every copy |
| A simulated file's pages are a slice, not a map | 43 s to 40 on a power loss with slow links |
| A write that changes no byte makes no page, and the queue of events is typed | 41.5 s to 39.8 on narrow links. Every seed plays as it did |
| About 120 slow simulated tests call `t.Parallel` | No processor time. `internal/broker` no longer has a chain of five minutes |
| Clusters in made-up time make no spare files | Making them took 9% of the public package's profile |
| The simulator's last check reads lanes in turns. One after another, each had read and hashed every chapter's index again | It went from 9% of the worst day to 1% |
| The worst day runs with `GOGC=200`, and the pages of one simulated write are one object | Collecting went from 14% of it to 8%. With the row above, it took 291 s against 502, though on a less crowded machine |
| Each of the simulator's tests has a process, and the worst day a step | Not timed in a whole run. [Seeds gained half again](simulator.md#making-seeds-cheap-again) by separate heaps, and the worst day no longer waits for the serial tests |
| Known bugs run from one binary for each package | The step took 50 s for 15 tests |

## Who gets a processor

Tests that keep real time run at the normal priority, one step for each eight cores. So does the simulator's package, since its worst day is five minutes on one thread. Compilers run under `nice`, through `-toolexec`. The other simulated tests, the seeds and the linters run under `SCHED_IDLE`, which any other thread displaces at once. Reserved cores would have stood idle whenever those tests slept.

## A network in memory

A prototype swapped the network for the whole process. Here each test has its own, which reaches servers through `server.Machine`, clients through `WithDialer`, and `tallytest` through one new field. Each write takes 50 µs to arrive, so that a caller which asks again at once still lets time pass.

The disk is still real files, but is not synced. Tests copy, damage and inspect those folders, and a call to the kernel does not move the clock anyway.

These keep real time: scripts, stock clients, floods, large events, tests that look for a busy loop, the released folders, and the monitor's HTTP. Their limits are half a minute or more.

## What failed, and wrong guesses

- **The race detector crashed in made-up time,** in the first full run. Go 1.26 gives all timers of a bubble one context in the detector, and two threads can use it at once ([issue 78156](https://github.com/golang/go/issues/78156)). With one processor they cannot. So under the detector, each such test runs in a process of its own with `GOMAXPROCS=1`. Races are still found there, since the detector goes by ordering and not by overlap. Small tests that call `synctest.Test` themselves are not covered, and have not been seen to crash.
- **A download under `SCHED_IDLE` timed out** in the third full run, when the machine had no idle time for minutes. Every download now comes before the idle work.
- **Made-up time is not free.** An idle cluster still signs and checks votes, so a test that polls for a minute pays for a minute of blocks.
- **The simulator had no hot spot.** Its profile is flat but for the collector. `GOGC=400` saved 6% and more than doubled the memory, and was not kept. `GOMAXPROCS=1` saved 16%, but would need a process for each test.
- **One test fails by chance of timing, not of load.** It shows [a weakness of the product](../bugs/disks/vote-frees-too-little.md), so it was left as it is.

## When it had grown to 20 minutes again

A later run took 1,202 s. The race detector's step for the public package and the rest took about 670 s of wall time for 4,550 processor seconds, so it used seven cores. The simulated packages took 3,500 processor seconds, and ended after it.

| Change | Why, and what it gained by itself |
|---|---|
| The public package and `internal/kafka` have a race step of their own, with 16 tests at once and not 8 | Each made-up test there has one thread, so the width is the limit. About five in six of their parallel tests are such, and those give way to the ones that keep real time. Not timed |
| The simulated packages run 16 tests at once and not 8 | They get processors mostly at the end, when few packages are left to fill the machine. Not timed |
| Only the upgrades wait for the builds of earlier releases | No other step uses them. Not timed |
| The race detector leaves out `internal/format/comb` | The check of signatures had moved there since the list was made. Under the detector one takes 18 µs against 57, and eight take 119 against 401, in one run each on crowded cores |

I looked for a wasteful set-up, and found none. Three long cluster tests have a flat profile, with 19% in calls to the kernel and 9% in checking signatures. Most of that is the empty blocks of a cluster whose test waits. Under the detector, its own code is 57% of such a test, and a process starts in 0.06 s. The models of `core/group` take about 350 s, of which three fifths is the execution of commits.

## Pinned seeds

Four tests played seeds that had once found a bug. Three now script the fault, and each fails with its bug put back. The fourth already had a scripted twin, and its seed no longer did what it was kept for. Seeds 49, 99 and 149 stay, since their numbers only select a script. So do 1, 4 and 9, which vary the timing of a scripted power loss.

## The last chains

A run of 838 s used about 22,400 processor seconds, which is 700 s of all 32 cores. So only less work can shorten it much. Two chains ended last, on an emptying machine.

| Change | Why, and what it gained by itself |
|---|---|
| The simulated packages' race step runs under `nice`, and no longer only in idle time | It needs 414 processor seconds, mostly on one thread, and ended last in three runs, after 789 to 912 s. Not timed |
| The simulator's known bugs run first | They take up to 144 s each, and began near the end of their step. Not timed |
| The timeout for a hang is 35 minutes on 32 cores, and not 20 | A package that runs in idle time had taken 15 |
