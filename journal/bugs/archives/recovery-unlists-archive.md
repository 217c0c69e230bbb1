# A recovery emptied a topic's list of archives, and nothing said so

**How it showed.** Members listed an archive, and then recovered from a backup that was older than that vote. The topic listed none afterwards. The archiver went on renewing its head in silence, `--until-end` and `verify` succeeded, and retention no longer waited.

**Cause.** The vote was in the lost blocks, like any other. By reading, a list can even end up emptier than it ever was: if the lost votes replaced a member's archive and then removed that member, the recovery keeps the departure and so takes it off the old list.

**What was done.** A plan that may lose blocks now says that lists of archives may go with them. An archiver warns, with the command, when its head lists it in history that was given up and the topic no longer does.

**That was not enough.** A warning stops no loss. The script `archive-awaited-after-recovery` appends an event after such a recovery, and retention removed it though no archive had it. A lost vote for a longer age, a larger size or a new group acted alike. So did one for a longer `archive_age` that no archiver had seen.

**Fix.** Under version 7 of the rules, an opening pauses retention, unless its plan could lose no block even with f liars. Brokers and archivers then remove nothing, in any topic, until a vote writes that era's serial into the settings. The pause follows from the era and the configuration alone, so no snapshot changes, and an archiver can tell too. A later recovery that loses nothing carries the pause on. On short disks sends wait, as they do for a stopped group. `recover plan`, `recover apply`, `status` and `topic describe` name the cause and the command.

| Option | Why not |
|---|---|
| Pause until any vote is applied in the new era, as was first sketched | The first vote that is repeated may not be the only one that was lost |
| Have the opening set a flag in the configuration | Every such recovery would make a version, which clients must derive from the opening too |
| Pause only if the plan loses blocks with no liar | One liar could then hide the block with the vote. Lost revocations go by the same test as this |
| Have each signer note the lists, as it does revocations | A list takes a quorum's vote, and signers may have seen different versions |
| Pause for a fixed time | It guesses how quick the members are |

**Cost.** Nearly every recovery now takes one more vote, and disks fill until then. Clusters under earlier rules keep the fault.

**What is left.** A lost vote that took a reader or writer off a list, banned a member or paused a group removes no event. The pause has since become [a closure of the whole cluster](../../decisions/reopening.md), which covers those, and its command is now `cluster reopen`.

**Why an archiver cannot mend it.** No remaining broker has those blocks, and to list an archive takes a quorum's vote, so neither one archiver nor one signer may put it back. To refuse would stop the archiver's other topics, for a list that members may not want back. An archiver that never stored a head under that listing cannot warn.

**Tests.** The script `archive-unlisted-by-recovery` fails without either message. `archive-awaited-after-recovery` has lost its mark. `TestAfterARecoveryThatMayLoseVotesNothingGoesUntilMembersResumeRetentionInThatEra` covers ages and sizes, and `TestAnArchiveDeletesNothingAfterARecoveryUntilRetentionIsResumed` covers archivers. `TestAnArchiveKeepsALongerAgeThatARecoveryGaveUpUntilTheNextVoteOnIt` now resumes retention after each recovery, or the pause alone would pass it.
