# Damage that is everywhere cost more than it must

[The decision](../../decisions/lost-data.md) has the design. **The last two sections are open.**

**Found by** a model that read the journal for admitted faults.

## Other damage in each copy

**How it showed.** With another bit flipped in each broker's copy of a bundle, chapter or extract, all of it was lost, though every byte survived somewhere.

**Cause.** Brokers gave each other only what was sound, and forgot where a damaged bundle lay.

**Fix.** When no peer has a sound copy, a broker asks all for their damaged ones. It tries each byte's commonest value, and then mixtures of two copies in up to eight stretches, until the hash fits. So liars' copies can waste its work, which is bounded, and nothing else. Places files now keep where a damaged bundle lay. A summary's checksum also locates one flipped bit, so that is mended from a single copy.

**Tests.** `TestCopiesThatAreEachDamagedElsewhereAreSpliced`, `TestABundleOutlivesAnotherFlippedBitInEachCopy` and `TestEventsOutliveEveryCopyOfTheirChaptersIndex`. The last flips the same bit everywhere, and passes by the checksum.

At first a damaged bundle counted as dead, so compaction could free it before the peers had it, as an independent tester of the fix (a model) found. It now keeps its segment, and `TestCompactionSparesDamagedBundlesUntilTheyAreSpliced` shows it.

**Cost.** Each fetch that fails takes one more ask of each peer.

**What it does not cover.** A copy on a disk that is too full to mend anything. Two copies alone, with more than eight alternating faults, are not mixed either.

## The same in a bundle that is in no chapter yet

**How it showed.** If all brokers restarted, such a bundle stopped the cluster until a recovery gave up its block and all later ones.

**Cause.** A start passed over damaged frames, and wrote over any at the log's end. And remains could be asked for only by their place in a chapter.

**Fix.** A start notes each damaged frame by its label and by its bytes' own hash, and writes after it. A broker whose execution has waited two seconds for a bundle asks every peer for its remains by that name, and splices them as above.

That fix at first [missed a bundle that was alone in its file](../disks/damaged-bundle-released.md).

**Tests.** `TestABundleThatIsInNoChapterYetIsSplicedToo`, which was marked, `TestSuchABundleOutlivesDamageToEachCopysLabel` and `TestSuchABundleIsSplicedFromStoresThatHaveEachStartedAlone`.

It also missed damage in a frame's tag or length. A start now takes half of a tag's bytes for the tag, where a frame is due. If the length gives no bundle with the label's hash, it measures the batches instead. `TestSuchABundleOutlivesDamageToEachCopysTag`, which was marked, and `TestSuchABundleOutlivesDamageToEachCopysLength` show that.

**Cost.** A frame that a power loss tore keeps its space, and `inspect` names it until the next checkpoint. Bundles are spliced one at a time, a few seconds apart.

### A tag that is wholly gone

Such a frame cannot be told from one that was left in a file which is being used again. But nothing needs to tell them apart. Where a frame is due, a start now copies into memory any whose checksum holds under another tag. It counts neither as held nor as damage, and goes only to a broker that asks for it by its hash. `TestSuchABundleOutlivesTheLossOfEachCopysWholeTag` has lost its mark.

| Not chosen, on paper | Why |
|---|---|
| To write after such frames, as after damaged ones | Files that are used again begin with one, so an ordinary start would pass over empty segments |
| To derive a file's new tag from its old one | One leaked name would give all later tags, and a payload could then pass for a frame |

It costs a start one more read for each segment that it scans, and up to 16 MiB of memory until that segment expires. The next write still takes the frame's place, so a second start before the splice loses that copy.

## The same bit in every copy of a bundle

**How it showed.** One flipped bit, alike in each copy, lost all 2,937 events of a bundle.

**Fix.** A frame's checksum locates one bit, as a summary's does. A broker flips that back in the remains that it gives, and the bundle's hash then decides. `TestABundleOutlivesTheSameFlippedBitInEveryCopy` fails without it.

**Cost.** The search takes a step for each bit of a damaged bundle, whenever its remains are asked for. With worse damage it points at a sound bit in under one case of a hundred, which is one more fault for the splice. Tests that need a loss or a splice flipped one bit in each copy, and now flip two.

## A chapter that is lost everywhere

**How it showed.** Its events could be neither read nor voted lost, so groups, backups and retention stopped there.

**Fix.** From the sixth rules, the list of losses can name a run of chapters, with the hash of the one before. The summaries on either side give its offsets and each topic's steps, which are voted lost with it. Repair, reads, backups and `inspect` go on past it. A summary that survives its body also leads repair to the older chapters, so those spread from a single backup.

The events' bytes may still be on the disks, and are lost all the same. Only the chapter says which batches were appended, in what order and at what time. Its blocks could say so again, but they and the checkpoint before them are gone within minutes.

**Tests.** `TestAChapterThatIsLostEverywhereCanBeVotedLost`, `TestRetentionGoesOnPastALostChapter` and `TestTheChaptersBeforeADamagedOneSpreadFromTheOnlyBackup`.

**A bug that this caused.** An independent tester of the fix (a model) recovered from one backup that lacked a chapter. The empty brokers lacked all up to it, and the proposal took their longer run for the common one, with none of its events. A run is now common only as far back as enough brokers lack it, and brokers go on listing events that a vote has left out. `TestStepsAreCommonOnlyAsFarBackAsEnoughBrokersLackThem` shows the first. The hash before a run needs f+1 brokers, so that many must be restored from such a backup.

## Hollow extracts

`inspect` passed a topic's oldest extract though a liar had emptied it, since only the state says where that must start. It now takes the starts from the checkpoint. `TestAHollowExtractNeverCountsAsPresent` shows it.

By reading, `LackedExtracts` could also return `ErrLost`, and so stop a broker, if the floor rose during the call. It now passes over that as it does an absent neighbour. That race was not reproduced, and has no test.

## Still open

No fix of these was built.

| What happens | Marked test | What a fix would take |
|---|---|---|
| Sound events must be voted lost if their chapter has more than a bit wrong in the same place everywhere | `TestEventsOutliveTheSameDamageInEveryCopyOfTheirChaptersIndex` | Parity in each chapter's file, which is a new format |
| A bundle that is in no chapter yet is lost if every copy has lost over half of its frame's tag, and each broker starts twice before the splice | `TestABundleWithAnotherTagOutlastsASecondStart` | To store such a bundle again if the state has yet to order it, which a store does not know |
| At most 6,000 ranges can be voted lost, and a lost chapter takes one for each lane that grew in it | `TestAnyNumberOfRangesCanBeVotedLost` | A list outside the configuration, which every proposal, checkpoint and archive's head carries whole |
| After a restore from one backup, an extract of earlier rules with lost events stays at that broker | `TestAnEarlierRulesExtractWithLostEventsSpreadsFromTheOnlyBackup` | A second vote, on its hash. Running hashes prove its events, but not their heights or signatures, so a liar that claimed the only copy could forge those |

## An argument that no fix can exist: one vote for all damage

`TestOneVoteCoversAllDamage` is marked. It wants an event that is damaged everywhere, and that nobody has read since, to count as lost by a vote on another.

Take two runs that are the same until each broker has last read some event before the vote. In one the event stays sound, and in the other every copy then rots. No process can tell them apart until after the vote, so both have the same vote. If that names the event, the first run loses a sound, acknowledged event. If it does not, the second needs another vote.

- **Waiting** for a whole scrub only moves the last read. The scrub takes hours or days, during which more can rot and the known loss stops its readers.
- **Refusing** the vote until nothing more can be damaged refuses it for ever.
- **A vote on whatever is found later** leaves it to the brokers to call an event lost. They cannot know of a backup that has it, or of a peer's disk that is only unplugged, and no broker serves a lost offset again. That would give up events which members could have restored.

An independent reviewer (a model) broke this: on paper, a vote could say that members have no backup of a span, and cover any event in it that every broker later signs that it has read and found damaged, which gives up nothing sound or merely unplugged. So it is open.

The same damage in every copy of an index has since moved from the known issues to [the manual](../../decisions/limits.md#a-second-list).
