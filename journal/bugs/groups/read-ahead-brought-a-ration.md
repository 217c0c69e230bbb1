# A group with slow handlers had everyone's appends rationed

**How it showed.** Four brokers carried 1,000 events/s to a group that was on time, with over half of their links to spare. A second voted group then started on 30 s of history, with handlers that could take 210 events/s. Appends fell to between 130 and 380 a second for 14 s. With the first ration they fell to 91, for 36 s.

**Cause.** New workers give credit for their whole buffers, however slow their handlers are. Feeds pace a group beside one that is on time, so they stated debts while they filled those buffers. Any debt made its broker short, and the ration then followed what the handlers committed.

**Fix.** A group is kept waiting only while workers of over f members are owed what they need next, and only by brokers that owe some such event. The stall rules already tell those debts from the others, so execution is unchanged. Appends were then 977 to 986 a second at worst, in four runs, of which one had the second condition.

**Tests.** `TestDebtsOfWhatSlowWorkersReadAheadBringNoRationAbout` and `TestALaneIsAwaitedOnlyWhileItsNextEventIsOwed`.

**Cost.** Three seeds of the lasting overload handled 289, 320 and 316 events/s, against 293 to 306 before. Their worst later spans were 0.89, 0.83 and 0.89 of their first, and so all missed the goal of 0.9, which most seeds had met. It has not run at full size.

**Found by** a model that wrote none of the code.
