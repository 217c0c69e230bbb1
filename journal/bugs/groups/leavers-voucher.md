# A commit with a leaver's voucher was refused

**How it showed.** When a source's member was removed or expelled, a commit that carried its voucher was refused, and made again only at the next routine one. In the simulator, an emitting worker's results paused for 650 to 675 ms.

**Fix.** A consumer drops a source once its removal is pending, so no commit is refused, and the longest pause was 106 ms. An expulsion has no warning. A commit that is refused for its vouchers is now made again at once, though never twice running, and that pause was 142 ms.

**Rejected on paper.** Counting a leaver's vouchers for a moment longer. Beside f liars who stay, it could vouch for events that nobody received.

**Test.** `TestCommitsGoOnWhileASourceLeavesTheVoters`.

**It came back** in 2 seeds of 20, with pauses of 740 ms, and in the test's own once workers joined a little later. A worker that had yet to learn of the expulsion could be refused twice running. It now tries again for as long as it is learning of a change, and 40 seeds pass.
