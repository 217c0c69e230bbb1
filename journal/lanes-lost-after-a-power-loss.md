# Why healthy workers lost 31 lanes

## The problem

In the full-size run of `scenarios/everything.toml`, healthy workers lost 31 lanes and hostile ones were "contained only after
48 s". The first account blamed overload for both. It was written without opening the records, and was wrong for both.

## What the records showed

| Time | What happened |
|---|---|
| 5 s | The hostile workers join. The dripping ones' first lanes are with honest workers again at 13.3 s |
| 27 to 30 s | 2 to 7 of 512 lanes are a second late. At other times until then, up to all of them are |
| 39.6 s | All brokers lose power. They are back at 42 s |
| 42 to 46.5 s | No worker has a lease: one liar answers no heartbeat, and two honest brokers on slow links are still catching up |
| 46 s | 253 workers go on. Some others get nothing, or only what a lagging broker has executed |
| 51.7 and 55.1 s | 16 workers are asked for all their lanes as stalled, and hand them over in good order |

So no worker expired, and the stall rule was right: those lanes had stood for 12 s, and their next owners advanced them at once.
The 48 s was the last moment at which 5% of lanes were late for any reason, which was the power loss.

## Wrong guesses

- **A lagging broker withholds leases** from workers that it has called silent, by a clock that has stopped. But a restarted broker
  accuses nobody for its first seconds, and these workers were stuck from the start.
- **Slow sources.** I gave the simulated host slow links, and ran two liars, two lagging brokers and a power loss in twelve
  combinations. All workers stopped together or none did, and no lane was lost.

## The cause

The last of them went on at 55.1 s, about 15 s after the power loss, and 15 s is Go's default for TCP keep-alive. The transport sets
1 s probes, but only on a `*net.TCPConn`, and the lab wraps its workers' sockets so that it can kill them. So would any user with a
proxy. A worker sends nothing to a source while it has nothing to commit, so it never learnt that the connection was dead.

With a simulated machine that has no probes, a power loss cost a healthy worker both its lanes, as stalled. That is now a test.
The full-size run was not repeated for this entry, so the cause is inferred from the times and that test.

| Option | Outcome |
|---|---|
| Probe any connection that has the TCP methods | Done, and the lab's wrapper has them. It does nothing for a real proxy |
| Close a source that is silent for 3 s | Rejected on paper: a large frame on a slow link would never arrive |
| **Send an empty frame to a source that is silent for 1.5 s** | Done. A restarted machine answers with a reset, and a slow one loses nothing |

## What the first account got right

Stalls really were judged only while most lanes were on time. That did not matter in this run, but it was a hole: see
[stalling workers](stalling-workers.md#while-everyone-is-behind). The lab now counts, under overload or outside faults, only the late
lanes that a hostile worker has held since they were last on time.

A review found that weaker than the check that it replaced: it cannot see harm to lanes that no hostile worker held. Nothing in the records
tells that from a cut link, so the excuse stays for outside faults. It no longer covers overload alone, and the report gives the old figure too.
