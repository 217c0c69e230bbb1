# Three hangs that were each seen once

The models that built the lab, the manual's tests and recovery each saw one, and none kept a log. All three were tried again on real processes, on five cores that other tests were using too.

| What was seen | What was run | Result |
|---|---|---|
| `rolling-restart` [ended with no report](../../decisions/measurement.md) on a saturated machine | That scenario five times, at 5,000 events/s with 70 producers and 60 workers | Each gave its report, and none lost or reordered an event |
| The set-up page's commands [hung](../../decisions/simulator.md) | `TestDocs/setup.md`, 20 times | Each passed |
| A refill [stood still for 8 s](../../decisions/recovery.md#a-pause-of-8-s) after two peers were killed | One broker of seven was wiped nine times, and two peers were killed partway through its 140 MiB | Its disk never stopped growing for over 0.4 s |

So none of them showed in today's build. The runs cannot tell what caused the first. The other two each had a likely cause that was mended at the time, and `TestFillingGoesOnAtOnceWhenAPeerComesBack` holds the last.

Three of the five restarts did cost healthy workers lanes, 226, 1 and 20 of them. They were not traced, and are counted with [the open bug of full processors](../groups/events-that-never-arrive.md#when-its-sources-are-short-of-processors).
