# A leader could starve a stream with false drafts

**How it showed.** A bundle that all three honest brokers of four held was not ordered in 5 s. Blocks went on, and nobody complained of the leader. This was in no release.

**Cause.** [Reports leave out what the blocks in flight order](../../decisions/early-execution.md#reports-leave-out-what-is-in-flight), and a follower took any valid proposal to be in flight. At each height, the leader sent one follower a draft that ordered the bundle, and had the others decide a block without it. So that follower never reported the bundle. With the liar silent too, it had no quorum of reports, and was due nowhere. Two signed proposals would have ended the term, but a draft is unsigned.

**Fix.** A follower remembers what was proposed at each height. Once another block is proposed or decided there, its reports are whole for the rest of the term. It still goes by proposals for what is due, since the others' reports stay short. A complaint would not have done, because f followers cannot end a term.

**Test.** `TestFalseDraftsDoNotKeepABundleOutOfReports` failed first.

**Found by** a model that did not write the code.
