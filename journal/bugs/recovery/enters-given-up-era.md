# A broker can enter an era that was given up, and then stops

This bug is open. No fix has been tried, and it has no test. Nothing was lost, and no answer was wrong.

## How it showed

Simulator seed 700349 at 0c8e3c5e recovers twice from the same backups, so the second era gives up the first. The second plan did not hear broker 0, which was still starting. That broker stopped, saying that its folder holds blocks that the cluster gave up. The seed's other complaint, `loss-is-told`, only follows from the run's ending there.

## The cause

Delivering the plan showed every broker the first era's certificate. The three that the plan named pledged themselves to it, and so stayed out of that era. Broker 0 could not take the plan, so it entered the first era and executed its opening, which has no events. The second era was certified 0.2 s later.

[The manual](../../../docs/recovery.md#if-the-cluster-stays-stopped) says that such a broker stops, so this much is a gap in the simulator, whose `stays-up` does not allow for it.

But the step that the message gives may fail too, and that is the product's fault. In a trial that emptied the folder at each stop, the broker entered the first era and stopped three more times, and came back at the fourth start. Peers show the chain one link for each ping (`showLink`), and `followCourse` opens an era as soon as it has the blocks, without asking whether peers know a later one. By that reading, any broker on an empty or old folder can meet this, if the chain has an era that was given up and its cluster file does not lead past it.

## What to do meanwhile

Start the broker on an empty folder, with a cluster file that was exported after the last recovery. In a trial of that on the same seed, it entered the right era at once, and every other check passed.

## What a fix needs

A broker should open no era while f+1 peers say that they know a later one. Sending all links at once would only narrow the race. The simulator should then play the operator of a broker that a plan left out, and require that it comes back at its first start. Both were left, since there was no time to check a change to the voter.

**Found by** the simulator, run by a model.
