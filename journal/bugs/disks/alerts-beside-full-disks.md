# Alerts and `status` missed or invented an outage

**How it showed.** With three other members' disks full, every append failed and no alert fired at a sound member. `status` called a dead broker the leader.
With a cluster file from before three changes of CA, it reported that a healthy cluster had no quorum. The manual's loop for a rolling restart went on after "not safe".

**Cause.** The alert counted voters, and a full broker votes. A poll ended as soon as its dials had failed, before the client had asked for changes of keys.

**Fix.** The alert counts the voters whose last report had room. A leader that does not answer is not named. A poll that lacks a quorum first has each broker asked for changes, within the same 2 s. The loop stops.

**Tests.** `TestAPeerWithAFullDiskIsNoSpareFault` stands for the first case, which needed root to mount small disks. Also `TestADeadBrokerIsNotCalledTheLeader` and `status-old-file.txtar`.

**Cost.** A broker's status has one more field for each peer. `status` makes up to one more dial to each broker in an outage.

**A second try** read how `status` judges the answers, and found nothing. It did not fill real disks.
Later the first case was run again with three of seven small disks really full, and with the alert's new condition. No append succeeded, and at a sound member the condition held in all twelve samples of that minute, with 4 voters that had room against a quorum of 5.

**Found by** the models that reviewed the third release.
