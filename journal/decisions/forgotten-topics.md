# Freeing a deleted topic's place

## The problem

A topic's id was its place in the configuration's list, and a deleted one stayed there. After 233 deletions, a cluster refused a 24th topic. Each deleted topic also kept its lanes in every checkpoint, and a seal and a floor in every chapter.

## Options

| Option | Verdict |
|---|---|
| Count only live topics, and keep the rest as stubs | Every proposal, checkpoint and chapter would grow for ever |
| Use the id again | Events, running hashes, seals and proofs name a topic by its id, so an old proof would hold for the new topic |
| Keep the place, and add 256 to the id | No look-up needs a search. But places are then not in the order of ids, on which chapters' rows, extracts and homes' changes rely. A wide topic could not take the lanes of several narrow ones |
| **Take the topic off every list, and give the next id** | **Chosen.** Every list stays in the order of ids. A look-up is one comparison until an earlier topic has gone, and then a search of at most 256 |

## The rules

Under the seventh rules, a proposal may *forget* a topic that was deleted in an earlier block, and has no archive, no `archive_age` and no loss. Clients do that only when a proposal needs the room, so a cluster within the old limits works as it did.

- **Ids.** The highest id stays listed, and each new topic gets the next. So no counter is needed, and a client that skips versions can still check that no id comes back.
- **Names.** Certificates, topic keys, archives' folders and Kafka's topic ids go by the name. Brokers refuse any name that the history of votes has.
- **Events.** Agreement cannot know whether retention has finished with a topic, so whatever is left goes at once. That is why archives must be unlisted first. An unlisted archiver would stop expiring steps once it could not see the age, so members must clear that too.
- **Private topics.** A forgotten id counts as private, with no readers. The first version made it public, as any unknown id is, so a producer would have made a turned-back batch again in the clear.
- **What outlives it,** such as another topic's commits, is judged by [its last name and readers](../bugs/proofs/forgotten-topic-hides-commits.md).
- **Chapters.** Floors list their topics' ids once there is a gap. An id in a gap keeps nothing, and later chapters leave out its lanes. The forgetting block always ends a chapter. Otherwise a broker that restarted from an unfinished one would drop those lanes earlier than the rest.
- **Recoveries.** One that gives up the vote brings the deleted topic back, and gives the new id again. That was already so for any new topic, and clients and proofs go by the era.

## Tried

In the simulator, seeds with a late group forget its topic before they are judged. Four brokers with stores, as real processes, took 640 creations and 640 deletions in 7 minutes, with sends and reads in every eighth topic. No file of a deleted topic was left. A broker then caught up from an empty disk, and a live topic had all its events.

## What still grows

The history keeps every vote, as it does for groups. Kafka producers' numbers for the topic go when those producers have been idle for a day, and have their own bound. A running broker keeps a few bytes for each lane that it has served until it restarts. A deleted group's topic is shown as `#ID` once it is forgotten.

Two open proposals that forget the same topic change one subject, so the second is void and must be made again.
