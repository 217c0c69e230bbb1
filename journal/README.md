# The journal

Each file under `decisions/` tells of one decision: the problem, the options with their figures, the wrong guesses, and the choice. Figures and names are those of their time, and a rule that has since gone is marked as replaced. [The manual](../README.md#documentation) describes the product as it is.

Each file under `bugs/AREA/` tells of one bug: how it showed, who found it, its cause, its fix or why it is still open, its test and its cost.

| File | The decision |
|---|---|
| **Ordering** | |
| [blocks](decisions/blocks.md) | Payloads travel beside agreement, and a block holds only reports and requests |
| [agreement](decisions/agreement.md) | Brokers decide one height at a time, overlap its syncs, and propose ahead only across sites |
| [leader-timing](decisions/leader-timing.md) | Followers time the leader against limits that follow their pings |
| [time-without-calendars](decisions/time-without-calendars.md) | Durations come from monotonic clocks |
| [seats](decisions/seats.md) | A member's id is not its seat, and a quorum is all but f |
| [covered-writes](decisions/covered-writes.md) | A synced decision stands for the next few WRITEs |
| [placing-the-leader](decisions/placing-the-leader.md) | A far or crowded leader resigns to a quicker one |
| [eager-bundles](decisions/eager-bundles.md) | Across sites, the leader proposes a bundle as it arrives |
| [heights-in-flight](decisions/heights-in-flight.md) | Up to eight heights are in flight there |
| **Speed** | |
| [cost-of-fixes](decisions/cost-of-fixes.md) | The sixth rules' fixes cost the main job nothing that shows |
| [flow-of-appends](decisions/flow-of-appends.md) | Receivers grant bytes, and small messages are spaced out |
| [delivery](decisions/delivery.md) | Consumers take turns by height, and a lane's owner comes first |
| [choosing-sources](decisions/choosing-sources.md) | A consumer adds a spare source, and blames none |
| [lagging-sources](decisions/lagging-sources.md) | A consumer takes the brokers that have the block, and drops those that lag |
| [one-machine](decisions/one-machine.md) | One machine is short of processors at any quicker pace |
| [three-hundred-machines](decisions/three-hundred-machines.md) | The full load needs the bytes off the voter's link |
| [stores](decisions/stores.md) | A voter accounts for bundles that its stores keep |
| [feeding-from-a-home](decisions/feeding-from-a-home.md) | One store of each member feeds a consumer |
| [beats](decisions/beats.md) | Steady producers keep to their relay's beat (replaced) |
| [one-beat](decisions/one-beat.md) | Batches, bundles and blocks keep to one beat |
| [where-time-goes](decisions/where-time-goes.md) | Who waits for whom at the full load, beside the limit |
| [free-blocks](decisions/free-blocks.md) | Blocks go free of the beat at the full load, and late streams move |
| [reports-in-time](decisions/reports-in-time.md) | Reports do not wait for an ACCEPT, and a crowded host does not lengthen the beat |
| [block-costs](decisions/block-costs.md) | Reports go to the leader alone, and the pace follows the workers |
| [wake-ups](decisions/wake-ups.md) | A reader drives an idle loop itself |
| [timers](decisions/timers.md) | A loop keeps its own timers, and the kernel rings for the soon ones |
| [commit-costs](decisions/commit-costs.md) | A commit stays a request, and workers send theirs at common instants |
| [signature-tables](decisions/signature-tables.md) | Keys that sign often get tables |
| [compression](decisions/compression.md) | Producers pack each value with a voted dictionary |
| [slow-workers](decisions/slow-workers.md) | Workers state their speeds, and lanes move by load |
| [offered-stalls](decisions/offered-stalls.md) | Sources say whom they keep waiting, and one clock for each late lane decides when it moves |
| [notice](decisions/notice.md) | A stalled lane's owner may finish its call, and two turns in a row share one budget |
| [warning-before-a-stall](decisions/warning-before-a-stall.md) | A worker is warned half way to a stall, and then asks every broker |
| [lagging-brokers](decisions/lagging-brokers.md) | Appends wait for the brokers that consumers need |
| [appends-give-way](decisions/appends-give-way.md) | Brokers that keep a group waiting ration appends to what it commits |
| [window-on-the-backlog](decisions/window-on-the-backlog.md) | One formula holds a waiting group about a second behind, and quick brokers state it for slow ones |
| [short-of-processors](decisions/short-of-processors.md) | On a shared machine the workers starve, which no brake sees. On short servers, a ration must cut deep |
| [slow-servers](decisions/slow-servers.md) | A slow relay or store says so itself |
| [crowded-stores](decisions/crowded-stores.md) | Each store gets the share of streams, workers and kept lanes that it can carry |
| [load-steps](decisions/load-steps.md) | A new load gets its segments and grants at once |
| [delivery-costs](decisions/delivery-costs.md) | A worker checks only the signatures that an event rests on, and keeps one copy |
| [even-stores](decisions/even-stores.md) | Workers are dealt out by bytes, and a store with a queue keeps what it has carried |
| [busy-homes](decisions/busy-homes.md) | Frames share signatures, and blocks that wait for a feed share a frame |
| [many-producers](decisions/many-producers.md) | The budget of batches grows for a crowd |
| [voter-ceiling](decisions/voter-ceiling.md) | The voter keeps every lane's chain, in flat rows |
| [costs-on-the-way-in](decisions/costs-on-the-way-in.md) | A relay trusts its own producers, and the bytes are near their floor |
| [room-in-the-voter](decisions/room-in-the-voter.md) | The voter drops its passes over all streams, and writes checkpoints beside a backlog |
| [seventh-at-full-size](decisions/seventh-at-full-size.md) | What 268 machines showed of the beat, the spool and the worst day |
| [eighth-at-full-size](decisions/eighth-at-full-size.md) | Stores' links are the wall, and half of what they sent was not needed |
| [full-size](decisions/full-size.md) | Stores shorten the gap between blocks, and a waiting broker holds only floods |
| [standing-orders](decisions/standing-orders.md) | Peers forward a stream that its relay withholds |
| [choosing-relays](decisions/choosing-relays.md) | A member's relays compare their times |
| [last-build](decisions/last-build.md) | The manual gives one build's figures, and these are all its runs on one machine |
| [earlier-figures](decisions/earlier-figures.md) | Figures of earlier builds |
| [early-execution](decisions/early-execution.md) | From a held bundle to an executed block |
| [history-gives-way](decisions/history-gives-way.md) | Backlogs and refills give way to new events |
| [awaited-history](decisions/awaited-history.md) | History that a group waits for is refilled first |
| [spool](decisions/spool.md) | A backlog waits in lane order, and a sweep reads its bundles once |
| [diversions](decisions/diversions.md) | A feed owes no wait that the owner's own member has caused |
| [sweeping-from-memory](decisions/sweeping-from-memory.md) | Owners wait for the sweep, and what they are sent is never spilled |
| [serving-a-backlog](decisions/serving-a-backlog.md) | A backlog is gathered only where it is served, and has no limit of its own |
| [replays](decisions/replays.md) | A reader's lanes are read together, in the order of their bundles |
| [client-heuristics](decisions/client-heuristics.md) | A consumer keeps its allowances for rationed sources, and its partial commits |
| [spare-copies](decisions/spare-copies.md) | A worker keeps its fourth and fifth sources, since the tail needs them |
| [homes-at-full-size](decisions/homes-at-full-size.md) | What homes add to the tail and the cost at full size |
| [producers-off-voters](decisions/producers-off-voters.md) | A client that only produces hangs up on most voters |
| [site-return](decisions/site-return.md) | A backlog must not keep other members late |
| **Consuming** | |
| [lanes](decisions/lanes.md) | Execution assigns lanes, under a ceiling for each member |
| [proofs](decisions/proofs.md) | Commits need vouchers, and proofs are signed answers |
| [settling](decisions/settling.md) | Outboxes go by position, and books are fenced by epoch |
| [ledger-positions](decisions/ledger-positions.md) | A ledger goes on from a position that names its era, and not from a height |
| [kafka](decisions/kafka.md) | The gateway keeps no event or offset on disk |
| [kafka-runs](decisions/kafka-runs.md) | Execution numbers Kafka's batches, and a gateway remembers nothing |
| [kafka-refusals](decisions/kafka-refusals.md) | The gateway refuses a producer's batch where it used to guess |
| [kafka-callers](decisions/kafka-callers.md) | A fetch counts for its caller, records have no epoch, and the operator accepts each recovery |
| [kafka-one-connection](decisions/kafka-one-connection.md) | A Kafka caller works in one group of a topic, and each connection is served with no gap |
| [ends-without-a-block](decisions/ends-without-a-block.md) | A quorum that has executed what it accepted says where a lane ends |
| [kafka-users-and-groups](decisions/kafka-users-and-groups.md) | An unknown group is the member's own, and each user has a profile |
| [kafka-several-topics](decisions/kafka-several-topics.md) | A Kafka consumer has a lane in all its group's topics or in none, and librdkafka is sent to fetch a refusal's reason |
| [kafka-transactions](decisions/kafka-transactions.md) | Not released. The gateway keeps a transaction's records, and commits them with its offsets as one batch |
| [transactions-checked](decisions/transactions-checked.md) | Not released. Transactions are judged from what clients were told |
| [kafka-ordinary](decisions/kafka-ordinary.md) | A Kafka consumer's answers follow its commits, commits share blocks, and all consumers share one memory |
| [leads](decisions/leads.md) | Execution notes when events are stamped ahead, so a look-up by time reads little |
| [exactly-once](decisions/exactly-once.md) | A commit rides in the batch of its results |
| [splits](decisions/splits.md) | A split's new lanes wait for their parents |
| [several-topics](decisions/several-topics.md) | One table of lanes serves several topics, whose events go in the order of blocks |
| [cuts-and-poison](decisions/cuts-and-poison.md) | A grant stops at a group's end, or before an event that a vote rejected |
| **Disks** | |
| [disk-layout](decisions/disk-layout.md) | Payloads go into recycled segments, and the index into chapters |
| [own-groups](decisions/own-groups.md) | A member's own groups travel with the configuration, but take no version |
| [retention](decisions/retention.md) | Each topic has its own floor, and a full cluster can drain |
| [forgotten-topics](decisions/forgotten-topics.md) | A deleted topic leaves every list when its room is needed, and its id and name stay used |
| [short-disks](decisions/short-disks.md) | Appends wait before disks fill, and nothing is removed early |
| [recovery](decisions/recovery.md) | Brokers jump to checkpoints, and admins sign a plan when more than f disks are lost |
| [reopening](decisions/reopening.md) | A recovery that may have lost votes leaves the cluster closed until one vote |
| [eras](decisions/eras.md) | A recovery seals the old era and certifies a cut, with no leader |
| [voters](decisions/voters.md) | Voters change one at a time, each step ends a roster with a boundary block, and a newcomer counts once it has the history |
| [signed-chain](decisions/signed-chain.md) | One chain of certificates carries eras and changes of keys, and one function judges every position |
| [backups](decisions/backups.md) | A backup is taken by a follower that never votes |
| [seals](decisions/seals.md) | Running hashes cover heights, and seals are numbered trees |
| [lost-data](decisions/lost-data.md) | Members vote a payload lost, and its digest stands for it |
| [reading-history](decisions/reading-history.md) | The scrub follows the writes |
| [age](decisions/age.md) | Sets of chapters sum their parts, so no regular work walks the history |
| [archive](decisions/archive.md) | An archive keeps each topic's sealed steps under one attested head |
| [buckets](decisions/buckets.md) | A bucket is a folder, or S3 with keys from settings alone |
| [archives-in-the-cluster](decisions/archives-in-the-cluster.md) | Retention waits for archives' claims, and brokers serve from them |
| **Trust** | |
| [participants](decisions/participants.md) | A participant has an allowance, and counts toward no threshold |
| [trust](decisions/trust.md) | Each member has its own CA, and shared changes take a vote |
| [private-topics](decisions/private-topics.md) | Producers encrypt events for a topic's readers |
| [topic-keys](decisions/topic-keys.md) | Each private topic has reading keys of its own |
| [applications](decisions/applications.md) | A relay shares its member's part by certificate, and can cap one |
| [one-holding](decisions/one-holding.md) | All that a member's callers hold at a server has one bound |
| [crowds](decisions/crowds.md) | Handshakes compute by turns, newcomers come last, and a storm of joins moves each lane about once |
| [connections](decisions/connections.md) | Connections are bounded by member, and listen for signs of life |
| [hostile-costs](decisions/hostile-costs.md) | A member pays for every frame that is read from it |
| [upgrades](decisions/upgrades.md) | New rules take force by a vote, once every broker has them |
| **Knowing that it works** | |
| [unreleased-work](decisions/unreleased-work.md) | The work that followed the seventh release is kept, without its features |
| [monitoring](decisions/monitoring.md) | A broker's word counts only against itself |
| [oversight](decisions/oversight.md) | Lag for each member, traces, and an audit log |
| [containers](decisions/containers.md) | A voter's state has a volume of its own |
| [simulator](decisions/simulator.md) | All code runs on loops, so that a seed replays exactly |
| [medley](decisions/medley.md) | The simulator and the audit each have one act in which features meet |
| [lab](decisions/lab.md) | Two independent checkers judge real processes |
| [backlog-instruments](decisions/backlog-instruments.md) | Simulated disks charge for reads, and spools are tiny and harmed |
| [lab-network](decisions/lab-network.md) | The lab plays sites and slow machines on one machine |
| [quick-ci](decisions/quick-ci.md) | CI runs its steps side by side, and clusters in made-up time |
| [smaller-code](decisions/smaller-code.md) | What was cut, and what further cuts would cost |
| [switches](decisions/switches.md) | Why the smaller switches are off by default |
| [limits](decisions/limits.md) | What no design can promise, and who checked each argument |
| [admitted-faults](decisions/admitted-faults.md) | Which of the faults that the journal admits are fixed, open or argued |
| [measurement](decisions/measurement.md) | Comparisons give the other side its best configuration |
| [promises](promises.md), [promise-check](promise-check.md), [promise-gaps](promise-gaps.md), [promise-differences](promise-differences.md) | Every promise is listed, and judged on real processes under faults |
| [goals](goals.md) | Each goal is met, missed or not measured |

## Words in the code

The code and these entries use [the glossary's](../docs/glossary.md) words, and a few more.

- A consumer's **home** is the one store of a member that feeds it.
- In a group of several topics, a **strand** is one topic's part of a lane.
- **Arrears** are the time for which a source has lately been late.
- **Ballast** is files that reserve space for when a disk fills.
- An **errand** is one job that is done for another process, such as a fetch that a store makes for its broker.
- A **seam** is the votes for the first block after a recovery that opened no era.
