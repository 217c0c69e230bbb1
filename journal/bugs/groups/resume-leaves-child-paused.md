# To resume a lane left its children paused

**How it showed.** `group pause --lanes 0`, a split and `group resume --lanes 0` left half of that lane's keys paused, whether by request or by vote.

**Cause.** A split's new lanes take over their parent's pause, and a resumption cleared only the lanes that it named.

**Fix.** Under the sixth rules, a new lane notes who asked only for its parent, and resumes with that parent. A voted pause already names the number of lanes of its time, so a proposal to resume a lane now takes out its children too. A pause of all lanes still ends lane by lane. So does a voted one that another vote has changed since the split, since that vote listed the children.

**Test.** `TestToResumeALaneUndoesItsPauseThoughItWasSplitMeanwhile` fails without the fix. An earlier test had required the child to stay paused, and now requires that of the parent of a resumed child.

**Cost.** To keep only a child paused, pause it again.

**Found by** an independent tester of clients (a model), on real processes.
