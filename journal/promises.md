# What Tallylog promises

One checkable promise a row, from the brief (the requirements that the project began with), README.md, SECURITY.md, CHANGELOG.md, docs/ and the public package's comments.
"Audit" names the check of `tallylab audit` (docs/testing.md, `internal/lab/audit`) that would see a breach, or "none".
"Part" means that the check covers only what follows it. That column is as of 4f05465, or of a row's adding, and [the results](promise-check.md) have today's checks.
The manual leaves some thresholds to the code, and the changelog only sums up old fixes. A row binds in full even where its source now says less.

Unless a row says otherwise, it holds with default settings, with or without stores, while up to f of the n members are wholly
hostile (brokers, stores, relays and clients together) and any other process is killed, paused or cut off at any moment. Rows on
progress or time apply once a quorum of honest brokers can reach each other. A quorum is n-f, so read that for 2f+1 where n is not 3f+1.
No row covers [what no design can promise](../docs/guarantees.md#what-no-design-can-promise), but for the bounds stated there. Words in quotes are the brief's own. **Where the docs promise
less than the brief, the brief's version is the promise,** and a note G at the end gives the difference.

## Appending

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P1 | "An append is acknowledged only after 2f+1 brokers have stored it." Stored means synced; with stores, synced by a store of that member | The brief, Promises; guarantees.md 1; protocol.md, Between a broker and its stores; `Pending.Wait` | An acknowledgement of an event that fewer than 2f+1 members, hostile ones included, could have synced | Part, `no-quorum-no-write`: dead voters only. It cannot see a missing sync |
| P2 | An acknowledged append "survives any f lying brokers plus crashes and restarts of the rest", power loss at all the rest included (G1) | The brief, Promises; guarantees.md 1 | An acknowledged event that a later full read lacks, or has at another lane or offset or with other bytes, before retention may take it | `acknowledged-is-stored`. No power cuts |
| P3 | Payloads "are stored on every broker": each honest member with room ends up holding every event, unaided | The brief, design; guarantees.md 1 | After healing, f+1 honest members alone cannot serve some kept event; `MissingBlocks` never reaches 0 | `acknowledged-is-stored`, `enough-copies` |
| P4 | One producer's sends are appended in the order made, with no gap and never twice, through any retry, change of relay, outage or restart. When a send succeeds, all earlier ones have; `Flush` waits for them all | guarantees.md 2; go-client.md, Producing; `Producer` | An event at two offsets; a later send stored without, or ahead of, an earlier one | `stored-once-in-order` |
| P5 | Each send is appended whole or not at all, even across lanes and topics | guarantees.md 2; go-client.md, Producing | Some but not all of a send's events in the log | `stored-once-in-order` |
| P6 | An event goes to its `Lane`, or else to its key's murmur2 lane, and the position that `Wait` returns is where every reader finds it | go-client.md, Producing; `LaneOfKey` | One key in two lanes; a wrong position | Part, `acknowledged-is-stored`: the position |
| P7 | Every failed write matches exactly one of `ErrRefused` and `ErrUnknown`. What was refused was never appended and never will be. An error from `Send` is a refusal. After the cluster refuses a batch, it refuses all later ones | guarantees.md 7; go-client.md, Failures; protocol.md, Execution; doc.go | A refused event in the log; an error that matches both or neither; a stored send after a refused batch | `refused-is-final` |
| P8 | Opening a name fences its last session (`ErrFenced`) and gives the exact cursor of the last appended send. The old session's sends are settled for good by then. Names are kept until forgotten, and no session id is used twice | go-client.md, Resuming after a crash; `OpenProducer`, `Cursor`, `Session` | Any other cursor; an old session's send appended after the opening returned; a repeated id | `exact-cursor` |
| P9 | A producer retries by itself, through other members' relays if need be, until the outcome is certain. A frozen or hostile relay or leader can delay an honest producer, but cannot shut it out (G2) | The brief, first paragraph; go-client.md, Failures; protocol.md, Streams, Changing the leader | With a quorum, an honest send that is never answered, or one member's or lane's sends that starve | Part, `progress`: all work ends once faults stop |
| P10 | Sends within the limits are taken, and those beyond are refused with no harm: 1 MiB an event, 65,536 events and just under 4 MiB a send, 256 bytes a cursor, years 1678 to 2262, `max_producers` (a dead one counts 10 minutes) | go-client.md, Limits | A legal send that fails or hangs; an illegal one that is stored or ends the session | none |
| P11 | Under overload a backlog waits in the producer's 16 MiB buffer. Servers' memory stays bounded, the cluster keeps its peak rate, grants are fair among members, and all returns to normal afterwards | protocol.md, Flow control; CHANGELOG.md as of 4f05465 | A server that grows without bound or dies; throughput that collapses; a starved member; delay that stays after the load has gone | none |
| P189 | If over f brokers lag or keep a group's workers of over f members waiting, appends are rationed until it is level. No stopped or slow group, and no f members, can bring that about | guarantees.md, Faults cost only time; overload.md, More is sent than the cluster can take | A backlog that servers cause and that grows without bound; a ration beside sound servers, or one that outlasts its cause | none |

## Order and delivery

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P12 | "Every consumer sees the same order within a lane" | The brief, Promises; guarantees.md 2 | Two consumers, groups, epochs or reads with different events at one lane and offset | `one-order` |
| P13 | "Nothing is inserted": a delivered event has the member, key, value, headers and timestamp that a producer signed, once | The brief, Promises; guarantees.md 3 | A delivered event that nobody sent, that names another member, or that is a replay | `only-what-was-sent`, `stored-once-in-order` |
| P14 | Nothing is "dropped or reordered". A handler call has consecutive events of one lane, and follows on from the last. An event that was acknowledged before another was sent to its lane has the lower offset | The brief, Promises; go-client.md, Workers | A gap or step back within an epoch or a read; a delivered event that the log later lacks; an inversion of real time | `one-order`, `resume-at-commit`. Real time across producers: none |
| P15 | "Consumers trust a message only after f+1 brokers return matching signed copies." Results, descriptions and history need f+1 too. A member's stores count as one broker | The brief, design; guarantees.md 3; doc.go | Anything released or believed on the word of f members | `enough-copies` (events only) |
| P16 | Reads go on with f+1 brokers, unless they need a group or a lane's present end. A read that has begun waits out any outage | guarantees.md 7; `Client.Read` | f+1 honest members are up and hold the events, and a read with offsets gets nothing or fails | Part, `enough-copies`: f+1 sources, while a quorum runs |
| P17 | A read never skips. If retention has passed its offset or time, it ends with `ErrTrimmed`; it gets that error only then. `UntilEnd`, `To` and `Since` bound it exactly | go-client.md, Reading without a group; commands.md, consume; `Span`, `OffsetsAt` | A jump; a silent early end; `ErrTrimmed` for a kept event | Part, `one-order`, `full-disks-drain`. `Since`: none |
| P18 | Liars that forge, withhold or dawdle cost a consumer only time. It adds or replaces sources by itself, and never again uses one that signed a false head | protocol.md, Delivery; disputes.md | A lane that stays still while f+1 honest members have its events | Part, `progress` |
| P19 | A slow or failing handler stops only its own lane. A consumer holds about 64 MiB. Owners are served before other readers | protocol.md, Delivery; go-client.md, Workers | Other lanes wait; memory grows with the backlog; a replay makes a group late | none |
| P20 | Descriptions are ordered with all else: `DescribeGroup` shows every commit, and `DescribeTopic` every event, acknowledged before the call | The brief, design; `DescribeGroup`, `DescribeTopic` | An answer older than something that any client had seen before it asked | `never-stale` |

## Ownership and commits

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P21 | "Each lane has at most one owner per epoch" | The brief, Promises; guarantees.md 4 | Grants, descriptions, calls or commits that name two workers for one lane and epoch | `one-owner` |
| P22 | Each move is fenced "with an epoch number". Epochs only rise: across restarts, upgrades, recoveries, and a group that is made again | The brief, design; `Fence`; go-client.md, Fencing | A new owner with the same or a lower epoch | `one-owner`, `remade-group-is-another` |
| P23 | The assignment map is "versioned, replicated state": one version has one content, and versions never fall | The brief, design; `GroupInfo.Version` | Two descriptions with one version and different workers, owners, epochs or `Moving`; a falling version | none |
| P24 | "Commits or claims carrying a stale epoch … are rejected", as from a paused worker that wakes, or one that lost a lane and got it back | The brief, Promises and Failures; guarantees.md 4 | A commit or release of an ended epoch that has any effect | `one-owner`, `forgeries-fail` |
| P25 | Commits or claims "coming from a non-owner, are rejected", also in another's name or with a future epoch | The brief, Promises; guarantees.md 4 | Any effect of one | `forgeries-fail`, `one-owner` |
| P26 | "A committed offset never moves backward", even after all lose power. No command or change of a group moves it | The brief, Promises; guarantees.md 5; commands.md, Proposing | A description, grant or ledger entry below an earlier commit; a commit that `OnCommit` reported and the ledger lacks | `never-stale`, `commit-was-handled` |
| P27 | A committed offset "never passes a message the owner has not received", even if f brokers vouch for the worker (G3) | The brief, Promises and Failures; guarantees.md 5 | A commit of offsets whose bytes that owner never had, or that its handler had not finished | `commit-was-handled`, `forgeries-fail` |
| P28 | "New owners resume from it": an epoch's first call is at the committed offset | The brief, Promises; go-client.md, Workers | A first call above or below it | `resume-at-commit` |
| P29 | "Delivery is at least once": every event reaches an owner in every group of its topic | The brief, Promises; guarantees.md 5 | An event that no owner got, though the group has live workers | `commit-was-handled`, `progress` |
| P30 | The ledger credits each committed offset to exactly one commit, and lists every rejected event. `Ledger`, `Rejected` and `Moves` reach at least the moment of the call, are kept as long as their events, and show a gap as `ErrTrimmed` | guarantees.md 5; `Client.Ledger`, `HistoryFilter` | A gap, overlap or wrong worker; a missing rejection or move | `commit-was-handled` |
| P31 | Calls for one lane never overlap in a worker. An error or panic commits nothing, and the call is repeated. `Reject` passes only its event, and the rest come again | go-client.md, Workers; `Handler`, `Reject` | Overlapping calls; a failed batch committed; a neighbour of a rejected event passed | `one-owner`, `resume-at-commit`, `commit-was-handled` |
| P32 | A worker starts no call unless 2f+1 brokers have lately answered a heartbeat. It cancels a call when it learns of a loss, and `OnLoss` comes once for each grant, with the true cause | The brief, Failures; go-client.md, Fencing; `WorkerConfig` | A woken or cut-off worker that starts calls in an ended epoch; a grant with no loss, or two | Part, `clean-handoff`: the offset of an orderly loss |
| P33 | A database that keeps each lane's highest epoch and next offset, or that finalises by the ledger, settles each event exactly once | README.md, Limits; go-client.md, Fencing | The recipe, followed as written, doubles or misses a payment | none |
| P34 | `Run` waits out outages and joins again. It returns early only if the group is deleted (`ErrNotFound`) or refuses it, its history was lost, or the client is closed. It returns within `LeaveTimeout` of its context's end | go-client.md, Workers; `Worker.Run` | A worker that stops, never rejoins, or does not return | Part, `progress`, `remade-group-is-another`. The bound: none |

## Moving lanes

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P35 | "Lanes that are not being moved keep flowing during a reassignment" | The brief, Promises; guarantees.md 6 | A lane that keeps a healthy owner, has an event waiting, and gets no call while others move | none |
| P36 | Reassignment moves "only the lanes that must move": the fewest that keep workers' counts within one of each other (G4). In a storm of joins, a newcomer may wait 10 s for all but one of its lanes | The brief, design; guarantees.md 6 | More moves than the minimum; a lane that leaves a healthy owner who keeps up, with no join or departure to call for it | Part, `fewest-moves`: single steps, and it allows twice as many after a stall |
| P37 | An orderly handoff (`vacant`, `balance`, `leave`, `release`, `load`, `stall`) repeats no event | guarantees.md 6; groups.md, How lanes move | The next owner starts below what the last had handled | `clean-handoff` |
| P38 | The group keeps up while it "grows and shrinks by dozens every minute": 300 workers, 512 lanes, and no stop of the whole group | The brief, first paragraph and Failures | Lag that trends upward under churn; a time with no call in any lane | none |
| P39 | A dead worker's lanes move after `session_timeout` (3 s), or 400 ms after its connection closed. It gets up to four timeouts while it or the brokers are slow. An owner that will not let go loses the lane at `handoff_deadline` (10 s) | groups.md, How lanes move; settings.md, Group | A dead or deaf owner that keeps a lane for longer | none |
| P40 | However many workers have died, a lane that changes hands waits about one timeout at most for a live owner. A worker unheard for half a timeout is chosen for no more lanes | guarantees.md 6; CHANGELOG.md as of 4f05465 | A lane that passes through several dead workers, or stays vacant beside live ones | none |
| P41 | An outage costs no worker a lane, and a slow call does not end a session. No f brokers can expire a worker, and a broker's or leader's failure takes no lane (G5) | groups.md, How lanes move; guarantees.md, Faults cost only time | A move for `silence`, `deadline` or `stall` from a live, connected worker, during or after an outage | none |
| P42 | A backlog at most members moves no lanes, but one that gets next to no work | groups.md, Stalling and flapping 3; CHANGELOG.md as of 4f05465 | Moves for `stall`, or penalties, after a burst or an outage that put all behind | none |
| P43 | No "one bad broker or worker can reorder, drop or skip a payment" or stall the stream. A lane past `stall_age` (5 s) and not catching up goes to another member. One hostile owner delays an event by about the stall age; by 8 if it keeps to one lane in 64; by 16 in a busy lane; two by 12, and over twice that while most are behind (G6) | The brief, first paragraph; groups.md, Stalling and flapping | A hostile owner, idle or committing just enough, that delays events for longer | none |
| P44 | In a group of over 8 workers no member gets over twice the others' average of lanes, while theirs can take the rest: a quarter with seven at work, or a third while others are held back | groups.md, Stalling and flapping 1 | A description with a larger share | none |
| P45 | Only a member whose lanes fall behind, or whose workers keep ending soon after they join, is held back, and for a minute | groups.md, Stalling and flapping 4 | A penalty for a member whose workers keep up; one that lasts longer after its cause | none |
| P46 | A group that is behind, after an outage, a burst or a late start, catches up under live load if its handlers can (G7) | The brief, Failures ("the group never catches up"); guarantees.md, Faults cost only time | Lag that stays or grows after the fault has ended | Part, `progress`: only after the load stops |
| P128 | A worker whose handler, link or processor is too slow keeps only the lanes that it can handle, in one member or several, if others have room. No event is repeated, and lanes return gradually | groups.md, Slow workers | Lag that grows at one worker beside idle ones; lanes that keep coming back | none. The simulator has `lanes-on-time` |
| P129 | No lane moves for load from a worker that is on time, in an overloaded group, or after an outage. A stated speed wins no lane past the ceiling or out of turn, and excuses no stall | groups.md, Slow workers | Such a move; a larger share; a late lane that a worker keeps by saying that it is slow | Part, `outages-cost-no-lane`. The lab has `fewest-moves` |
| P130 | Workers that fall silent with their member's broker lose their lanes after half the timeout, and after their leases have ended. A worker that reads its answers seconds late goes on working | groups.md, How lanes move | A lost site's lanes that wait over 2 s; a call that starts after its session has ended; a late worker that stops | none |
| P47 | A group that is made again is another group: own id, offsets and ledger. The old one's workers stop | go-client.md, Fencing | An old worker that works in the new group | `remade-group-is-another` |

## Quorum and faults

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P48 | "Without a quorum, writes are refused rather than lost." No append, commit, join or move succeeds, and handler calls pause (G8) | The brief, Promises; guarantees.md 7 | A write both begun and acknowledged while fewer than 2f+1 vote | Part, `no-quorum-no-write`: appends |
| P49 | Callers get an answer. A request with no deadline gives up after 30 s, every call ends with its context, `Status` waits at most 2 s for a broker, and `Dial` succeeds while the cluster is down | doc.go, Errors and deadlines; `Status`, `Dial` | A call that outlasts its bound | Part, `progress` |
| P50 | Once 2f+1 honest brokers can reach each other, everything goes on unaided, however many clients waited and for however long. No promise of safety depends on a clock or timeout | guarantees.md, opening and Faults cost only time | No acknowledgement or delivery after healing; a restart or an operator is needed | `progress`, with few clients and faults of at most 5 s |
| P51 | Consumer groups "keep working when some brokers lie". Any f members may be dead or hostile. A leader that is dead, slow, censors or equivocates is replaced, and can at most about triple the wait for agreement. The goal for a failed leader on one site is 500 ms | The brief, first line; guarantees.md, Faults; protocol.md, Changing the leader; performance.md | Service stops or crawls with f bad members | Part, `progress`. The bounds: none |
| P52 | No process ends by itself but for a failed sync, divergence, rules that it lacks, or a history that a recovery gave up. No member can crash another's process. Honest brokers never diverge | SECURITY.md, What counts; storage.md; operations.md | A panic, exit, deadlock or exhausted memory | `progress` |
| P53 | A broker with an old or empty disk catches up before it votes or answers, even beside f liars. An empty, damaged or marked one votes only after an ordered rejoin (G9) | guarantees.md, Faults; protocol.md, Rejoining; operations.md, A dead disk | A vote or answer from before catching up; a fork; a broker that never returns | `catch-up-first` |
| P54 | Damage on disk is found, never served, and mended from peers. A failed sync stops the server. A foreign or later folder is refused and left alone | storage.md | Wrong bytes served; damage that stays; an honest broker shown as a liar | Part, `one-order`, `acknowledged-is-stored`, after its damage |
| P55 | A full broker votes and serves. With more than f full, appends fail while reads and commits go on. Space comes back within about a minute of the remedy, and the broker fetches what it missed | operations.md, A full disk; storage.md | A crash, a loss, or a cluster that cannot free space | `full-disks-drain`. The minute: none |
| P56 | A rolling restart by `safe-to-stop` never stops the cluster. On SIGTERM a leader hands over, and a kill loses nothing | operations.md, Stopping a broker; `SafeToStop` | "Safe" for a stop that then halts writes or strands data | none |
| P57 | A connection whose peer is silent for 3 s is closed and dialled again, and what matters is sent again. One lost packet closes no idle one | protocol.md, Connections; CHANGELOG.md as of 4f05465 | A silent link that holds anything up for longer, or is never replaced | Part, `progress` |
| P58 | A request executes at most once, however often it is sent or replayed | protocol.md, Blocks | Two joins, sessions or approvals from one request | none |

## Stores

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P59 | Each member chooses 0 to 16 stores. Clients find them by themselves, and every other promise holds in any mix | stores.md, opening | Any breach that needs stores or a mix | All checks, with 0 to 4 stores |
| P60 | "A dead, frozen or full store that has a sibling costs under a second" (guarantees.md). That includes one cut off from its siblings: clients move within about a second | guarantees.md, Faults; stores.md, Faults | Acknowledgements or deliveries that wait longer for one such store, also where its member is needed for the quorum or as a source | none |
| P61 | A member that has lost all its stores, or its voter, is just one of the f faults. With no store its voter still votes. All resumes when the process is back | stores.md, Faults; guarantees.md, Faults | Writes, reads or producers held up by at most f such members (G10) | Part, `progress` |
| P62 | A store may come back on an empty or old folder, and a voter on an empty or marked one beside its stores' folders. The member fetches its history from the others | stores.md, Faults; operations.md, Restoring from a backup | History that never fills; a member that reports or signs what it lacks | `acknowledged-is-stored`, `catch-up-first` |
| P63 | Adding a store, or changing its address, restarts nothing, and clients go on. Earlier history stays readable | stores.md, Adding stores | A stall, error or lost lane at the change | Part, `progress` |
| P64 | Draining loses nothing. Once the list is applied and `store safe-to-stop` says yes, the folder may be deleted. With an empty list all goes back to the broker | stores.md, Draining a store | The member lacks events after that; the drain never ends | Part, `acknowledged-is-stored`: repair from peers would hide it |
| P65 | A store writes only what its voter admits, and deletes only on its word. A damaged store cannot make its member look like a liar. Only the member's broker key gets onto their inner channels | protocol.md, Between a broker and its stores; costs.md | Evidence against an honest member; another member that passes for a store | `only-liars-accused` |

## Recovery

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P66 | With more than f brokers marked, the cluster stops and `status` shows `recovery`. The admins of 2f+1 members can bring it back, and no fewer. Making a plan changes nothing | guarantees.md, More than f lost disks; recovery.md | Writes go on; fewer signers succeed; the documented steps do not bring it back (G11) | Part, `recovery-is-called-for` |
| P67 | Nothing acknowledged is lost if hostile, lost and unheard brokers number at most 2f. Where more may be lost, the plan warns | guarantees.md, same; recovery.md, Reading a plan | A lost event or commit within that bound; a loss with no warning | `recovery-is-called-for` with the ordinary checks |
| P68 | A recovery never forks the log, and no second plan, laggard or liar brings back what it gave up. A broker that holds such blocks stops and says so. One that restarts before it has taken a plan refuses it | recovery.md; CHANGELOG.md as of 4f05465 | Two histories served; a left-out broker that serves or votes on given-up blocks | none |
| P69 | Workers and relays that were left running come back by themselves. No worker id or epoch is used again | recovery.md, Clients that were left running | A client that hangs; a repeated id or epoch | Part, `one-owner`, `progress`: with no loss |
| P70 | A reader, worker or producer that saw anything that was lost stops with `ErrHistoryLost`, and no other does (G13) | guarantees.md, same; `ErrHistoryLost` | A client that goes on over offsets that are used again | none |
| P71 | `recover export` prints the verified events of stopped folders, in a form that `produce` reads | recovery.md, When recovery cannot work | Missing, reordered or false events | none |
| P188 | After a recovery that may have lost votes, nothing is appended, committed or removed, and only voters' admins read, until a quorum reopens the cluster. Clients that lost nothing then go on unaided | guarantees.md, More than f lost disks; recovery.md, Lost votes | An append, a join or another's read before the vote; a waiting client that ends | Part: no producer opens. The simulator has `closed-stands-still` |

## Retention and clocks

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P72 | An event is removed only when it is past its own topic's age or size, and every group of that topic has committed it, even while disks are full | guarantees.md, Each topic has its own retention; sizing.md, Retention | A group misses an event; a kept range starts too late | `topics-kept-apart`, `full-disks-drain` |
| P73 | A busy topic cannot take a quiet one's share, and a stuck group holds back no other topic | The same | A quiet topic loses events; another topic's space is not freed | `topics-kept-apart` |
| P74 | History does leave the disks: `retention_bytes`, a quarter more and the stated margin suffice, at voters and stores | sizing.md, Disk | A folder that grows past that while groups keep up | Part, `topics-kept-apart` |
| P75 | Wrong clocks, however many, remove no event early and hasten no deadline. Neither a leader nor f liars can make elapsed time gain over a second, and an outage counts as one | guarantees.md, A wrong clock removes nothing; protocol.md, Time | An event removed, or a session or lane ended, early after a step | Part, `clocks-remove-nothing`: events |
| P76 | No f brokers can set an event's date. A machine with a wrong clock is cut off only until it is right | `Record.Appended`; guarantees.md, same | A date outside honest clocks; a lasting lock-out | Part, `proofs-hold` |

## Access, keys and privacy

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P77 | Every link is mutual TLS 1.3. Nobody outside the cluster can break a guarantee. A certificate can do only what its roles, its limits and the access lists allow, and only for its own member | SECURITY.md; protocol.md, Connections; keys.md, Certificates | An append, read, join, history or proposal beyond them | Part, `only-readers-read` |
| P78 | Once a revocation is acknowledged, nothing begun under that key is appended or committed, its workers lose their lanes, and honest servers close its connections. It is for good, and a thief cannot keep it out | guarantees.md, A revoked key is shut out; keys.md; costs.md | Any later effect under that key | `revoked-is-shut-out` |
| P79 | A ban shuts out a member's clients and relays, gives its lanes to others, and leaves its broker running. At most f are banned at once | operations.md, A compromised member; members.md, Expelling | A banned client that still acts; f+1 bans | none |
| P80 | A running process takes up a renewed certificate within seconds. An expired one is refused. A member changes its CA while all goes on | keys.md | A stop at renewal; use past expiry | Part, `old-keys-are-shut-out` |
| P81 | After a CA is retired or keys are replaced, the old certificates open nothing. A client or empty broker with only the first cluster file follows every change, given one honest broker at a known address | setup.md, Replacing a member's keys; keys.md, Keeping the cluster file current; protocol.md, Changing the configuration | An old key that works; a client that is stranded or misled by f members | `old-keys-are-shut-out` |
| P82 | Shared configuration changes only by 2f+1 members' approval of those very changes. Founding takes every member's signature, and no secret passes between members. Hostile members cannot block proposals | setup.md; `Proposal`; CHANGELOG.md as of 4f05465 | A change with fewer approvals, or other than its table showed | none |
| P83 | A private topic's keys, headers and values are closed to every member that is not a reader: on disks and the wire, and in errors, descriptions and proofs of other events | guarantees.md, Only readers can read; private-topics.md | Such bytes within a non-reader's reach | Part, `only-readers-read`: reads and disks |
| P84 | All the readers that an event is for find the same contents, or none can open it. An unopenable event keeps its offset, names its writer, holds up no lane beyond half a second, and is listed as rejected | private-topics.md, Events that cannot be opened, Cost | Readers that differ; a silent skip; a stuck lane | none |
| P85 | A change of readers or reading keys closes later events to the old ones (for certain after `DescribeCluster`), and alters no earlier event. With a key missing, writes and reads wait or fail with `ErrNoReadingKey`, and nothing goes in the clear or is skipped | private-topics.md, Reading keys, When the readers change | A removed key that opens a later event; clear text; a skip | Part, `only-readers-read` |
| P86 | What a member can make others spend is bounded as listed, and while it is in debt other members do not wait. Its limits on workers, joins, producers and streams hold | costs.md; SECURITY.md; settings.md | A flood that delays, starves or fills honest members, or moves their lanes | none |
| P87 | Without TLS the gateway, and by default the console, admit only their own user or root, on loopback. So do Go's profiles. The console is read-only, fetches no payload, and is closed to other web sites. A key file that others can read is refused, unless root owns it with mode 0440 | kafka.md, Running it; monitoring.md, The console, Probes and logs; keys.md | Access by another user or site | none |

## Proofs and status

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P88 | Any kept event can be proved, with its writer, place, time and commit. The proof verifies offline, also after retention or a change of keys, and discloses no other event | disputes.md, Proving an event; `Prove` | A true proof that fails, or cannot be made | `proofs-hold` |
| P89 | No false proof passes `verify`, and no f members can frame an honest broker | SECURITY.md; disputes.md, Proving a lie | A forged proof that verifies; `LIED` or `OnLie` for an honest broker | Part, `only-liars-accused` |
| P90 | A false lane history, a false root or a double vote that is caught leaves evidence, and `status` marks the liar | disputes.md, Proving a lie | A caught lie with no proof | Part, `only-liars-accused` |
| P91 | `status` works without a quorum, and `--check` exits with 1 at any listed problem. Liars can neither hide an honest broker's problem nor invent one. `/alive`, `/ready`, metrics and alerts mean what the page says | monitoring.md; `Status` | "Healthy", or a spare fault, that is not so | none |

## Upgrades

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P92 | The rules change only by the vote of 2f+1, at one block, and never back. Events, offsets, sessions and ledgers carry over, and the cluster does not stop | guarantees.md, An upgrade keeps everything; CHANGELOG.md, Upgrading | A loss, stall or divergence at the switch | `upgrade-carries-over` |
| P93 | This release and the last work side by side, and earlier folders, files and proofs are kept (G12). Under rules 1 to 3, sends and joins are refused with the step to take. Until the vote one can go back. A program that lacks the rules stops before it signs, and its folder stays whole | CHANGELOG.md; operations.md, An upgrade | A mixed cluster that fails; an unreadable folder | none |

## Commands and Kafka clients

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P94 | Exit code 0 means done, 3 that nothing more was written, and 4 that the outcome is unknown. `produce` appends lines in order, prints one only once it is acknowledged, and sends nothing after a bad line | commands.md; getting-started.md | A wrong code; a line lost, changed or stored after a refusal | none |
| P95 | `produce --resume` stores each line once across kills, refuses other input, and fences an earlier run. `produce --format json` reads `consume --json` back unchanged | commands.md, produce, consume | A line doubled, skipped or altered | none |
| P96 | `consume --group` commits only what has left the pipe, or with `--exec` only after exit 0. SIGTERM hands over in good order | commands.md, consume | A commit of lines that were never taken | none |
| P97 | The documented commands and recipes (set-up, stores, backups, keys, the outbox) work as written | docs/, each page | A step that fails, or that loses data when followed | Part: it follows those for stores, recovery and keys |
| P98 | Kafka clients get the log's events at their true offsets, and an acknowledged record has P1 and P2 (`acks=1` too). A keyed record outside its lane is refused. The `tallylog-` headers cannot be forged | kafka.md, Client settings, What is supported, Groups | Another event or offset; a lost record; a forged header | `kafka-gets-the-log` |
| P99 | An idempotent Kafka producer's retry is stored once and in order, even after an outage or a kill of the gateway | kafka.md, Retries; CHANGELOG.md as of 4f05465 | A doubled, lost or reordered record | none |
| P100 | A Kafka consumer cannot commit past what it fetched, nor skip without `allow_skips`, and skips are listed. No answer makes it reset its offset. Either recipe settles each payment once, with no epoch (G3) | kafka.md, Groups, Settling each payment once | A silent skip; a recipe, followed as written, that doubles or misses a payment | Part, `kafka-gets-the-log` |

## Scale and design

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P101 | It carries "about 400,000 signed payment events per second, each around 1 KB" through 512 lanes to 300 churning workers. The stated goals are a p99 of 50 ms, or 100 ms with two bad members; stalls and handoffs of 100 ms; takeovers of 1 s | The brief; README.md, Speed; performance.md | A run at that size that falls behind. The docs say that the 50 ms goal was met in one run of three, on an earlier build | none |
| P102 | Agreement is "used only for the control path". Payloads travel apart, and signatures are batched "per lane range" | The brief, design; architecture.md | Agreement's bytes grow with payloads; f+1 checks for each event | none |
| P103 | It runs 3f+1 brokers (or more, P104), is written in Go, and is tried with many processes on up to 1,000 machines, with "injected delay, partitions and Byzantine behavior" | The brief, last paragraphs | By inspection. The largest reported run had 376 machines | none |

## Sizes, backups, topics' keys, Kafka's runs, eras and lost events

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P104 | A cluster has any size from 4 to 31. It goes on with f members dead or hostile, and acknowledges nothing with f+1 dead | guarantees.md, opening | A size at which any row fails | none |
| P105 | The log does not fork while liars and unmarked rollbacks together number under n-2f | guarantees.md, Machines that are rolled back | A fork within that bound | none |
| P106 | A backup has every kept event that was acknowledged before it began, with groups' offsets and the configuration, under load and beside f liars | operations.md, Taking a backup | Exit code 0 with an event missing or false | none |
| P107 | A run that fails or is killed leaves the earlier backup whole. The next fetches only what is new or damaged. A folder that is no backup of this cluster, or has blocks that may have been given up, is refused unchanged | The same | A spoilt backup or other folder | none |
| P108 | Any broker starts on a copy of a backup, marked, and a cluster is recovered from backups alone. A backup has no key, no private event in the clear, and no topic that its certificate may not have | operations.md, Restoring from a backup | A vote before a rejoin; an event that the backup had and the recovery lacks | none |
| P109 | A limited certificate's keys open no other topic, even from a disk. They open every event of its own since each first had a key. No group passes an earlier one, and a read names each | private-topics.md, Reading keys | Another topic opened; a silent skip | none |
| P110 | Once `cert revoke` has succeeded, the holder's keys open no event that is appended later. The command names who needs new keys. Those wait, miss nothing and need no restart | private-topics.md, Revoking a reader | A later event opened; another holder that skips one | none |
| P111 | Only a member's CA publishes its topics' keys, once in ten minutes after a burst of 16, and that voids no proposal | private-topics.md, Reading keys | Another's key in force; a voided proposal | none |
| P112 | Any of a member's gateways answers a retry of a partition's last five batches with its true offset, with no file, for a day (15 minutes past 131,072 pairs). A gap, other records under used sequences, or an earlier epoch is refused | kafka.md, Retries | A wrong offset; such a batch stored | `kafka-stores-once` |
| P113 | A Kafka commit comes from the lane's owner, and passes only events that were sent to its caller (certificate, host and client id) while it held the lane. One below the group's offset is logged and counted | kafka.md, Groups | A commit of what only another caller was sent | Part, `kafka-gets-the-log` |
| P114 | A high watermark covers all that was acknowledged before the fetch, or a second before in lanes that its caller holds | kafka.md, Reading | An older end | none |
| P115 | One era has one block at a height. Nothing that was signed in one era counts in the next, and a broker that has taken a plan never votes in the old one | protocol.md, Eras; recovery.md | A vote, request, batch or root that crosses eras | none |
| P116 | A client enters an era only on a quorum's certificate, and never goes back. It signs unanswered work again, and none is executed twice | guarantees.md, More than f lost disks; recovery.md, Clients that were left running | A client in an abandoned era; a doubled send | Part, `loss-is-told` |
| P117 | A later recovery outranks an earlier one, even from the same backups or with wrong clocks. None gives up a change of keys that its plan's file or a broker has. A stalled plan names who holds it up, and another can follow | recovery.md | A repeated id or epoch; a replaced key that works again | none |
| P118 | With a later export, `verify` refuses a lost event's proof and takes that of a decided one, through any recoveries. Evidence of a lie outlasts them | disputes.md, After a recovery | A wrong verdict; an honest broker accused | none |
| P119 | After any recovery a gateway refuses all Kafka programs, until it is started with that recovery's id | kafka.md, After a recovery | A record served or stored before that | none |
| P120 | If every copy of an ordered bundle is lost, a recovery goes on from the block before it. It warns, and sets aside the later bundles that are in no chapter | recovery.md, Reading a plan, Events that were given up | A cluster that cannot go on; a loss with no warning | none |
| P121 | Only a quorum can declare events lost. Every reader then gets the true event or `ErrLost` at each offset, and no f members can make it skip another. No offset moves, the ledger lists them, and retention and backups go on | guarantees.md 1; operations.md, Events that no broker has | A silent gap; `ErrLost` outside the vote; disks that stay held | none |
| P122 | Each limit keeps its stated bound | guarantees.md, What no design can promise | A run past a bound | none |
| P123 | Across a split, a group handles each key's events in order, and in a higher epoch in each new lane, with no client restarted and however far behind it is. A read of all lanes or of one key has them in order too | guarantees.md, A split; groups.md, Splitting a topic | A key's later event handled or read first; an event appended for an old count | `keys-keep-order` |
| P124 | An idempotent Kafka producer's records are stored once, in their keys' lanes and in order across a split, or else refused | kafka.md, Splits | A record twice, or behind a later one of its key | none |
| P125 | A paused lane has no owner and no commit, and skips nothing, but as P133 allows. No f members can pause a group that has another | guarantees.md, Pauses, cuts, votes and own groups | A commit or grant during a pause; a pause on f members' word | Part, `paused-lanes-stand`: not who may ask |
| P126 | What a handler emits is appended if and only if its commit is accepted: once, in its lane's order, whichever members own the lane. A result's proof names its worker and inputs | guarantees.md, A result is appended exactly once; `Batch.Emit` | A committed event whose result is missing, doubled or out of order; a proof that names no commit of the ledger | `results-come-once` |
| P127 | A topic with `only_from` takes only that group's results. Results that are too large get a smaller batch, or `ErrLimit` | guarantees.md, same; go-client.md, Emitting results | An event there with no inputs; a lane that stops though each event's results fit | Part, `results-come-once`: every event there is a result. Nobody tries to add another |
| P131 | A cut divides every lane between the same two blocks, and is the same for every member. A later split only adds zeros | guarantees.md, Pauses, cuts, votes and own groups; `Client.Cut` | Two cuts for one time; an event on the wrong side | Part, `own-groups-stop`: no split |
| P132 | `group wait` succeeds only once the group has committed all before the cut. A read or group with `--until` gets all those events and no later one, and such a group holds no later one back from retention | guarantees.md, same; groups.md, The end of the day | Success with an event uncommitted; an event missing, or from after the cut | Part, `own-groups-stop`: a group with `--until` |
| P133 | `group reject` needs a quorum, and passes only its event, even in a paused lane. No later owner is given it, and the ledger lists it with the approvers, unless the owner at the vote commits it first | guarantees.md, Pauses, cuts, votes and own groups; `RejectEvent` | A neighbour skipped, or its result missing; the event in a later epoch's call; no entry | Part, `only-the-barred-is-passed`: no pause |
| P134 | With a dictionary, every reader, Kafka client, proof and export has the value that was sent, through splits, restarts and recoveries. A damaged value is unreadable for all, and listed as rejected | guarantees.md, Compression; go-client.md, Compression | Another value; a sound one called damaged; readers that differ | Part, `participants-are-named`: readers, workers and a proof |
| P135 | No value is compressed while its topic is private, and none unpacks to over 16 times its size or 1 MiB | The same | A private event whose length shows packing; a larger value | none |
| P140 | Across a change of voters or of f, every other promise holds, no append fails, and no client of a remaining member restarts or needs a file | guarantees.md, Changes of voters | Any broken check in a run with `voters` | Part: every ordinary check, but no founder leaves |
| P141 | With no other fault, such a change moves no remaining member's lane, and holds up acknowledgements for less than a second | guarantees.md, same | A move or a longer wait at a boundary | none |
| P142 | A candidate counts for nothing until it and a quorum of the new voters have all history. Only a quorum changes the voters or f, and an unsafe change is refused | guarantees.md, same; members.md | A newcomer that votes with blocks missing; n below 3f+1 | none |
| P143 | A member that has left opens nothing and is sent no event. An expulsion leaves the quorum as it was | members.md, Leaving, Expelling | A leaver's call that succeeds; a write on fewer than n-f | Part, `leavers-are-shut-out` |

## Slow machines, members' lives and upkeep

P128 to P130 and P140 to P143 have the main promises on slow workers and on changes of voters.

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P150 | A worker that is behind sheds its busiest lanes within about 2 s, until it is two thirds full. Nobody is blamed, and no call is cut off. Lanes begin to return after 20 s to 5 minutes. A holder sheds none | groups.md, Slow workers | A later move; a penalty or cancelled call for load; a recovered worker that stays idle | Part, `slow-workers-shed`: within 15 s |
| P151 | Producers leave a slow relay for one that is well, and stay if all are slow. A voter moves streams off a store that is much slower than a sibling | protocol.md, Streams, Between a broker and its stores | Acknowledgements that stay late for one such machine; producers that keep moving | none |
| P152 | A leader makes way after a minute if a quorum find f+1 others at least 5 ms nearer. An heir must have voted for a minute, and twice as long for each term that it has lost | protocol.md, Changing the leader; sizing.md | A far leader that stays; a resignation on f brokers' word; a lead that keeps changing hands | none |
| P153 | A client follows any number of changes of voters from its first file, given one honest broker at a known address, and at most f hostile among the voters that it knows | guarantees.md, Changes of voters | A stranded or misled client | none |
| P154 | f changes only by vote. There is one change at a time, which `status` explains and `member cancel` gives up. A candidate may fail at no cost. A name or id is never used again | members.md | Another f; a stop for a dead candidate; a cancelled change that takes force | none |
| P155 | A leaver's broker serves the others until they have all that it helped to order, and then stops by itself | members.md, Leaving | An event that only the leaver had; a broker that never stops | none |
| P156 | An expulsion takes force at once, whatever else is pending. The member's votes, copies, sends and commits then count for nothing. Empty seats, banned voters and brokers that await keys number at most f | members.md, Expelling | An expulsion that waits; a threshold that counts that member; f+1 such seats | Part, `leavers-are-shut-out` |
| P157 | Every numbered guarantee holds with any number of hostile participants beside f voters. None counts toward a threshold, approves anything, opens a stream or takes a backup | guarantees.md, Participants; members.md | Any breach that they cause; any such act | none |
| P158 | A participant produces, reads and works as any member does, and its events and proofs name it. Admission and removal take force at once. A cluster admits 2,048 members in its life | members.md, Participants | A wrong name; an effect after removal; a refusal below that limit | Part, `participants-are-named`, `leavers-are-shut-out`: one participant |
| P159 | Participants take nothing from a voter's share of a block or from anyone's sessions, and together get a bounded part of each relay and server. Each is sure of its turn, even under a hostile leader | guarantees.md, Participants; protocol.md, Blocks | A flood by participants that starves a voter's clients or another participant | none |
| P160 | A participant that is over a rate waits, and one that is over a count is refused. Unless `may_stall` is set, participants' lateness is excused only if no member keeps up | members.md, Participants | Use past an allowance; participants that excuse each other's stalls | none |
| P161 | A proof with a quorum's signatures outlasts f replacements or departures, and `verify` warns once it has fewer to spare. One that still holds can be renewed, even after retention. No false or lapsed one can | disputes.md; `Client.RenewProof` | A renewal that fails, alters the finding, or makes a bad proof good | Part, `proofs-hold`, `participants-are-named`: renewals |
| P162 | The scrub ends a pass within any retention of over a minute, but slows to 20 MiB/s while new events are held up | storage.md | Damage that outlasts a pass; history that expires unread while events are on time | none |
| P163 | A broker serves while it refills, and `status` gives the time left. Refills and backups get at most half of a server's `send_bytes`, and less while new events are held up | operations.md; monitoring.md; settings.md | A refill that never ends, or makes new events late | Part, `acknowledged-is-stored`: not its pace |
| P164 | An owner that is behind gets at least twice what is appended. Other reading starts at 8 MiB/s a server, and rises only while new events take under a quarter longer than usual | protocol.md, Delivery | A backlog that sources keep from shrinking; a replay that makes a group late | none |
| P165 | Only a quorum deletes a topic, and only one that has no group. Its events go within a few minutes, and no other topic's do. Its name is never used again | commands.md, Proposing; `DeleteTopic` | A deletion under a group; an append after it; disks that stay held; another topic's loss | Part, `participants-are-named`: no append after it |
| P166 | A member's own group needs no vote, voids no proposal and holds back no retention. No other member works in it or changes it. If retention overtakes it, it stops, and never skips | guarantees.md; groups.md, A member's own groups | A topic that it holds; a commit past a removed event; another member's join | Part, `own-groups-stop`: retention |

## Archives

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P167 | An archive gets every event and commit from its listing on, though its archivers are killed, frozen, run twice or run in parts. After a recovery it goes on, and deletes no step that was given up | archives.md, Keeping one | An acknowledged event that it lacks, or has at another offset | Part, `archives-are-whole`: its recovery loses nothing |
| P168 | Past its age, or in a deleted topic, an event waits for every listed archive. Past the size, it waits for all but f, and at least one. With 2f+1 listed, f that are dead or lie stop nobody (G26) | guarantees.md, Retention waits for archives | An event removed sooner; a topic that f archives hold past its size | Part, `archives-are-whole`: the age |
| P169 | Whatever a bucket holds, a read gives the right events or an error, and never a gap. A search by key or header misses nothing (G27) | archives.md, Reading and proving | A false, missing or doubled event with exit code 0 | Part, `archives-are-whole`: whole reads of a sound folder |
| P170 | `archive verify` names every object that is missing, changed or out of date, and passes a sound archive, also after keys, voters or the age have changed, and after a recovery (G28) | archives.md, Checking and mending | Exit code 0 with a step gone, or with a head short of `--through`; a fault in a sound one | Part, `archives-are-whole`: that a sound one passes |
| P171 | With no cluster, an archive proves an event with its commits, and `prove --renew` takes that proof | archives.md, Reading and proving | A proof that does not hold, or lacks a commit that the archive has | Part, `archives-are-whole`: not its renewal |
| P172 | While f+1 brokers can read an archive, readers, groups and Kafka clients start at any offset that it has, and go on into kept events | archives.md, Reading through the brokers | A gap or a double at the kept start; `ErrTrimmed` from a bucket that only fails | Part, `archives-are-whole`: a reader |
| P173 | A bucket that is slow, full, down or refuses the key is reported and tried again, and loses nothing. `status` and the metrics show how far behind each archive is | archives.md; monitoring.md | A claim of what was not stored; a dead archive that nothing shows | none |
| P174 | A private topic's keys, values and headers cannot be read in an archive or its index | archives.md, Reading and proving | Any of those in an object | none |
| P175 | `archive copy` gives an archive what it lacks or has only damaged, and takes nothing away that has not expired | archives.md, Checking and mending | An event that could be read only before the copy | none |
| P176 | An archiver stores lost steps again while brokers keep them. Until all are back, retention counts its archive as empty | archives.md, Retention | A claim that outlasts a loss which it has found | `archives-outlast-buckets` |

## Relays, leaders, laggards and the rest of the manual

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P177 | A member's slower standalone relay hands its producers to a quicker one, and P4 holds across the move. No other member's relay can draw them | protocol.md, Streams; costs.md | A producer that stays, or follows a stranger; a send doubled or reordered | Part, `producers-move-safely` |
| P178 | A client that only produces, through its member's standalone relays, hangs up on the voters. It still follows every change, leaves a silent relay and keeps its session. Writers of private topics stay connected (G29) | protocol.md, Streams | A connection that stays; a key in its old lane; a send that hangs | Part, `producers-move-safely` |
| P179 | A broker shows the outcome of a block only once it is decided, though it executes it sooner | protocol.md, Agreement | An answer, event or signed root from a block that another replaced | Part, `acknowledged-is-stored`, `one-order`, `only-liars-accused` |
| P180 | A leader resigns if f+1 others are clearly less short of processors | protocol.md, Changing the leader | A crowded leader that stays | `slow-brokers-give-way` |
| P181 | A broker that lags catches up under load, also when the quorum needs it | guarantees.md, Faults cost only time; protocol.md, Flow control | A broker or group that stays behind | Part, `progress` |
| P182 | A site that was cut off comes back unaided, and its producers' backlog is stored once and in order (G30) | guarantees.md, same; go-client.md, Failures | A client that stays idle; a send lost or doubled | `clients-come-back`, `stored-once-in-order` |
| P183 | A full disk frees what has expired even with no room for a copy, and gives up no kept event (G31) | operations.md, A full disk; sizing.md, Disk | Appends that stay stopped; a kept event that cannot be read | Part, `full-disks-drain` |
| P184 | No event is dated before its send, but by about 150 ms across sites, or about a second under a lying leader | protocol.md, Time | An earlier date while clocks are right | `proofs-hold` |
| P185 | With `--users`, a Kafka client acts only under its own user's profile. An unknown `group.id` makes no group by default, and with `--unknown-groups` only for an admin | kafka.md, Users, An unknown `group.id` | Any act without a password or past a profile; a group that nobody asked for | none |
| P186 | The audit log names each caller, and never has an event's contents | monitoring.md, The audit log | A key, header or value there | none |
| P187 | A process accepts only a cluster file whose fingerprint its CA has signed or its settings name. A client that can save no file, or whose files are over a day old, first has a quorum confirm the keys | keys.md, Keeping the cluster file current | A client that believes another cluster, or f+1 old keys | none |
| P190 | Not released. A Kafka transaction's acknowledged records and its consumer's offsets are appended in one block or not at all, and no aborted record is stored. Any gateway's answer to a commit or abort is true, unless it says that the program is fenced. A late request ends no other transaction, and a successor fences a zombie | guarantees.md, A result is appended exactly once; kafka.md, Transactions | An aborted read, a torn transaction, a lost write, or a payment with no result or two | Part: `transactions-are-whole`, for results |

## Several topics, stalls, crowds, searches and shares

| # | Promise | Source | A record that breaks it | Audit |
|---|---|---|---|---|
| P191 | In a group of several topics, the same lane of all of them has one owner and one epoch. A worker must name them all | guarantees.md, A group's topics have one order; groups.md, Several topics in one order | Two owners or epochs for one lane of two topics; a worker that joins for only some | Part, `topics-keep-one-order`, `one-owner` |
| P192 | Go workers get such a lane's events by block, then by the topic's place in the group, and then by offset, whoever owns it. Committed offsets are a prefix of that order. No f brokers can change it or hold it up, and a quiet topic delays nothing | The same | An event that is handled before one of an earlier block; a commit that is no prefix; a lane that waits for a quiet topic | `topics-keep-one-order` |
| P193 | Such topics are split only together, and a key keeps its order across them. A pause covers them all. A group does not begin where it would read across a split that they did not share | groups.md, Several topics in one order | A key's later event first, after a split; a topic that goes on in a paused lane | none |
| P194 | A Kafka consumer of such a group has a partition in all its topics or in none, and any other subscription is refused | kafka.md, Subscribing | One lane's topics at two consumers; a topic that nobody reads | none |
| P195 | With no backlog or wide flood, two hostile members delay an event by at most three stall ages. A worker is warned half way to a stall, and keeps lanes that brokers say they sent slowly | guarantees.md, Faults cost only time; groups.md, Stalling and flapping | A longer delay; a lane that is taken unwarned, or for its sources' stated debts | Part, `outages-cost-no-lane` |
| P196 | A crowd of new workers or producers waits its turn, and costs those that are at work no lane. A producer may wait two minutes for its turn before its timeout begins | guarantees.md, Faults cost only time; protocol.md, Connections | A healthy worker that loses a lane to a crowd; a newcomer that is refused sooner | none. The lab has `join-storm.toml` |
| P197 | A Kafka look-up by time gives the first record that is stamped at or after that time, however wrong producers' clocks are, and passes no lost event | kafka.md, Reading | An earlier such record; an answer past a lost event | none |
| P198 | A ledger search that goes on from a `Position` misses no entry, or fails with `ErrHistoryLost` or `ErrTrimmed` | go-client.md, Fencing | An entry that a poll never sees, as after a recovery | none |
| P199 | A member's relays share its part evenly among its applications, however many producers each has. A capped application's sends wait, and none is lost | guarantees.md, Faults cost only time; overload.md, One application floods | An application that a sibling's flood starves at their relay; a rate past a cap; a send that a cap refuses | none |
| P200 | One member's connections hold about 1 GiB of a server's memory at most, beside the kernel's buffers | sizing.md, Memory; costs.md | More than that for over a second, at the default settings | none |

## Where the docs promise less than the brief, or than their own headline

| # | Row | The difference |
|---|---|---|
| G1 | P2 | guarantees.md 1 loses an event if its f+1 honest disks are destroyed, or later all its copies, which is beyond the brief's crashes and restarts. stores.md lets the cluster or a lane wait while those f+1 stores are down, though each member may have a quorum's voter and a live sibling |
| G2 | P9 | guarantees.md 2 lets a leader or relay delay one producer and favour another, with no bound |
| G3 | P27, P100 | The brief has no exception. The docs make three: `allow_skips`; `copies = digest`; and Kafka consumers, whose commit shows only that the gateway sent the events to their caller (on SIGTERM kcat can commit one that it never printed). The last needs no setting. A hostile worker may also fetch, commit and do nothing, or reject; the ledger then names it |
| G4 | P36 | guarantees.md 6 adds that slow workers and the rules against stalling also move lanes and can leave counts uneven, that a begun handoff is never called off, and that a worker short of processors counts as gone |
| G5 | P41 | decisions/lab.md has runs of `crowd-without-quorum` in which healthy workers lost lanes. performance.md has 103 lanes lost after a power loss, and 11 and 18 under overload |
| G6 | P43 | The brief says that the network fails if a bad worker can stall or skip. The docs allow delays of 5 s, 40 s, 80 s, 60 s and over 120 s at the default stall age |
| G7 | P46 | performance.md has deliveries that stayed 6 to 14 s late after a power loss, a simulated group that was still falling behind after 22 s, and 15.1 s to catch up against a goal of 5 |
| G8 | P48 | The brief says "refused". In the docs, a write that had left the client fails as unknown and may be appended later, and `Wait`, `Flush` and `Close` wait until their context ends |
| G9 | P53 | A rollback that leaves no trace may vote twice, which is [a limit](decisions/limits.md). P105 is its bound |
| G10 | P61 | stores.md says that a member with stores needs a standalone relay, since the embedded one then takes other members' producers only as a last resort, at about 2.5 MB a second for each member. Nothing enforces that, and without such relays a member's producers depend on its own voter, against P9 |
| G11 | P66 | recovery.md: recovery fails if no checkpoint is proved and the first blocks are gone. A lost bundle costs its block and all later ones |
| G12 | P88, P93 | disputes.md: the proof of an event in a block that a recovery carried from a lock, or from before an earlier release's recovery, must be made again |
| G13 | P70 | recovery.md: what cannot be compared within 10 s counts as lost. kafka.md: the gateway stops after any recovery (P119) |
| G14 | P26, P27, P29 | Beside the exceptions of G3, a quorum can vote a group past an event that no owner received (P133). A group with an end is given no later event (P132) |
| G20 | P39, P40, P41 | Since the fourth release, a worker that falls silent with its member's broker loses its session after half the timeout (P130). So while that broker is down, a pause of 1.5 to 3 s can cost a worker its lanes, which it did not before |
| G21 | P45, P122 | The fourth release's docs let a flooded lane move once in eight stall ages, and held nobody back for it. Now it may also be shed as often, and its honest owner's member is held back while it is taken |
| G22 | P55 | A group that emits cannot commit while more than f disks are full, so it cannot free them |
| G23 | P72 | A vote to delete a topic removes its events before their age (P165) |
| G24 | P88 | A result's proof holds its whole commit, with the reasons for rejecting other events. Departures wear a proof out as replaced keys do (P161). One that rests on a participant's former CA needs a cluster file of its time |
| G25 | P98 | After a split, the gateway moves a record that was placed by the old count, and gives its batch the offset -1. A producer that is not idempotent can have a key's records change places |
| G26 | P168 | A claim is only its member's word, and an archiver finds a lost step only [by sampling](bugs/archives/claims-outlived-lost-steps.md). `archive_age` waits for no group |
| G27 | P169 | Until the archive is verified, an index rests on its archiver's word. A read ends where the head does, which may be an old one |
| G28 | P170 | It reads no backup, and does not notice bytes that were added after an index's last page, which nothing reads |
| G29 | P81, P122, P178 | A client that only produces used to hear of a change of keys from any honest broker. Now its member's own relay can keep that from it for under three minutes |
| G30 | P182 | known-issues.md: at full load, that backlog delays the other sites' events by seconds |
| G31 | P55, P183 | known-issues.md: a burst can still stop disks that are far smaller than the sizing page asks, until a vote |
| G32 | P34, P81, P126 | The rewritten manual no longer says that results are in their commit's block, or that a client with a later cluster file never trusts replaced keys. It gives the causes of `Run`'s early return only by example |
| G33 | P57, P84, P150, P152, P162, P164 | The manual lacks these rows' thresholds: for a lost packet, shedding, a far leader, the scrub and other reading. For an unopenable event it allows about a second, and not half of one |
