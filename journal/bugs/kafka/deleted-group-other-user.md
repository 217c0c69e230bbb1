# A user made a deleted group again, with no restart

A model that did not write the code found this with kcat. The members deleted a group while a gateway with `--users` ran. A user with the role `admin` then signed in for the first time under that `group.id`, and got a new group from the oldest events.

Each user's catalog kept its own list of the names that it had seen. They now share one, which `TestUserWhoNeverSawADeletedGroupDoesNotMakeItAgain` checks. A group that came and went while the gateway asked the cluster nothing is still unknown to it.
