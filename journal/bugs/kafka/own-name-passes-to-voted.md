# A Kafka consumer went on from a deleted own group to a voted one

An independent tester (a model) showed it on real processes.

**How it showed.** In a cluster under the sixth rules, a librdkafka consumer of `fraud` worked in its member's own group. That was deleted, and a group `fraud` was made by vote. Behind the new gateway the consumer handled all 20 payments again. The sixth release's gateway had refused it.

**The cause.** [The rule for used names](kafka-remade-group.md) replaced the tags in member ids. It learns of an own group's name from what the seventh rules record as a voted group is made.

**The first fix.** A gateway also remembers which group each name first stood for, until it stops. `kafka-name-passes.txtar` failed before. A gateway that had never served the own group still let the consumer in, even after the vote, if that group was deleted, or the voted one made, under earlier rules.

**The second fix.** The cluster does know that a member has deleted some own group whose name is lost. A voted group now lists such a member as one who may have had its name. The block that brings in the seventh rules also makes the lists of the voted groups that exist by then. That covers a voted group which came before the deletion, as a first design on paper did not. `kafka-name-passed-before.txtar` is no longer marked, and seven of the fifteen histories in `TestAVotedGroupListsEachMemberWhoseOwnGroupMayHaveHadItsName` failed before.

**Cost.** If a member deleted any own group under earlier rules, its Kafka consumers need an id for every group but the cluster file's, for good. Most of them are sound. But a history in which the deleted group had this name leaves the same groups' state as one in which it had another, so admitting either admits both. Other members are unaffected.

**What remains.** Until the vote, no answer of the sixth rules shows a deletion, so the gateway keeps its memory, and one that has restarted lets the consumer in. The changelog lists that among those rules' faults. Refusing wherever own groups have ever changed lost on paper, since it would stop clusters that have deleted none.
