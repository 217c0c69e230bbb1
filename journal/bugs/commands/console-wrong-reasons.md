# The console called a paused group healthy, and gave wrong reasons

**How it showed.** A wholly paused group was "Healthy". A lane that was paused, or waited for its parent, read "It waits for an owner" in green. An overtaken group seemed only to lack workers, and an unheard worker "reports no error".

**Cause.** The console copies a group's description field by field, and left out those that came after it.

**Fix.** It has them, and the page gives each before any other reason. Paused and overtaken groups are named in the verdict and among the problems, whichever group is shown.

**Tests.** `TestAPausedGroupIsNotHealthyInABrowser` and `TestWhatHoldsALaneUpIsNamedInABrowser` failed before.

**Cost.** None. No attempt failed.

**Found by** an independent tester of the operator's tools (a model), on real processes.
