# A broker entered an era that was given up, and then stopped

Nothing was lost, and no answer was wrong.

## How it showed

Simulator seed 700349 at 0c8e3c5e recovers twice from the same backups, so the second era gives up the first. The second plan did not hear broker 0, which was still starting. That broker stopped, saying that its folder holds blocks that the cluster gave up. The seed's other complaint, `loss-is-told`, only follows from the run's ending there.

## The cause

Delivering the plan showed every broker the first era's certificate. The three that the plan named pledged themselves to it, and so stayed out of that era. Broker 0 could not take the plan, so it entered the first era and executed its opening, which has no events. The second era was certified 0.2 s later.

In a trial that emptied the folder at each stop, the broker entered the first era and stopped three more times. Peers show the chain one link for each ping, and `followCourse` opened an era as soon as it had the blocks, without asking whether peers knew a later one. `Admit` took a checkpoint of another era in the same way.

The scripted test found a third form. A broker that the second plan named stored the first era's certificate just before it was given the plan. It entered that era and refused the plan, which then stalled.

## The fix

Pings now carry the serial of the last plan that their sender took. The higher of that and the last era that it knows is its *horizon*. A broker opens an era, or admits a checkpoint of a later one, only while a quorum have its own horizon. It counts itself, and what live peers have said on their present links.

| Option | Result |
|---|---|
| Send all links at once | Not tried. It only narrows the race, and does nothing before the second era is certified |
| Wait while f+1 peers claim a later horizon, as first proposed | The broker still stopped if it had the first era's cluster file, or ran while the second plan was delivered. Peers that have yet to speak hold nothing back |
| Wait for a quorum with no later horizon | It stopped in those two cases, and on an old folder. A word from before the peer saw the certificate counts as consent, and so does a link with no ping yet |
| Wait for a quorum with the same horizon | Chosen. Every case passes |

Liars cannot hold up n-f honest brokers, since those show each other their chains. With fewer than a quorum in reach, a broker now waits before the opening, where it used to wait after it. Each opening takes one more exchange of pings. A broker pings as soon as it has stored a certificate, so that nobody waits for a beat. In the scripted test, the first plan took 128 ms of simulated time to open its era, both before and after.

## A wrong guess

The test's second recovery was at first from better backups, and the stop itself was to wait for a quorum too, in case a later era kept what an earlier one gave up. But the brokers on those backups stop as the plan shows them the first era. [That is fixed](better-folder-stops.md) now.

## A broker that knew of no recovery

Such a broker could be fed given-up blocks of its own era, by a peer that had kept them and showed no certificate. It stopped once it learnt better.

After each start, a broker now takes no vote, block or checkpoint from peers until a quorum, with itself, have said that they know of no later era. It served no reads before it had heard a quorum anyway. The cost is that fewer than a quorum no longer fill each other's gaps. `TestAnEmptyBrokerIsNotFedBlocksThatWereGivenUp` shows it.

That quorum shares f+1 brokers with the recovery's, so one of those tells, unless all of them lie or have lost their disks since. The cluster then looks just as if no recovery had been made.

At first only the voters by which the broker was seated counted. One that had missed a change of voters then waited for a quorum of the old ones, and writes could stay stopped. An independent tester of these fixes (a model) found that. `TestABrokerThatMissedAChangeOfVotersCatchesUpBesideAQuorumOfTheNew` shows it.

## Tests

`TestABrokerPassesOverAnEraThatWasGivenUp` failed before. `TestACheckpointOfAnotherEraWaitsUntilAQuorumKnowNoLaterOne` fails with the rule taken out.

The simulator's operator now empties the folder of a broker that stops after a lossy plan left it out, and keeps its old cluster file. A second stop fails `stays-up`. `TestABrokerThatAPlanLeftOutComesBackAtItsFirstStartOnAnEmptyFolder` scripts that step. Its timing does not meet the race, so it passes without the rule.

**Found by** the simulator, run by a model.
