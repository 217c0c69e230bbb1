# A recovery emptied a topic's list of archives, and nothing said so

**How it showed.** Members listed an archive, and then recovered from a backup that was older than that vote. The topic listed none afterwards. The archiver went on renewing its head in silence, `--until-end` and `verify` succeeded, and retention no longer waited.

**Cause.** The vote was in the lost blocks, like any other. By reading, a list can even end up emptier than it ever was: if the lost votes replaced a member's archive and then removed that member, the recovery keeps the departure and so takes it off the old list.

**What was done.** A plan that may lose blocks now says that lists of archives may go with them. An archiver warns, with the command, when its head lists it in history that was given up and the topic no longer does.

**It is still open.** A warning stops no loss. The marked script `archive-awaited-after-recovery` appends an event after such a recovery, and retention removes it though no archive has it. The archiver then fails on that topic with "that history is no longer kept". It takes a recovery that loses decided blocks, which is past the faults that the guarantees cover. One with two of four disks emptied kept the lists. A lost vote for a longer retention must act alike.

A cure, not tried, is for an opening to say that blocks may be lost, and for retention then to remove nothing until a quorum has voted once in the new era. That changes plans, openings and execution, and would have the disks of every such cluster fill until that vote.

**Why an archiver cannot mend it.** No remaining broker has those blocks, and to list an archive takes a quorum's vote, so neither one archiver nor one signer may put it back. To refuse would stop the archiver's other topics, for a list that members may not want back. An archiver that never stored a head under that listing cannot warn.

**Test.** The script `archive-unlisted-by-recovery` fails without either message.
