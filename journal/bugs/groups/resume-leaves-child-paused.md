# To resume a lane left its children paused

**How it showed.** `group pause --lanes 0`, a split and `group resume --lanes 0` left half of that lane's keys paused, whether by request or by vote.

**Cause.** A split's new lanes take over their parent's pause, and a resumption cleared only the lanes that it named.

**Fix.** Under the sixth rules, a new lane notes who asked only for its parent, and resumes with that parent. A voted pause likewise marks the lanes that are in it only as children, in a way that earlier releases read as paused. A pause of all lanes still ends lane by lane.

**What did not work.** At first a vote went by the number of lanes that the pause was made for. Any later vote replaced that, so a second resumption left its children paused, as an independent tester of the fix (a model) showed.

**Test.** `TestToResumeALaneUndoesItsPauseThoughItWasSplitMeanwhile` fails without the fix. An earlier test had required the child to stay paused, and now requires that of the parent of a resumed child.

**Cost.** To keep only a child paused, pause it again.

**Found by** an independent tester of clients (a model), on real processes.
