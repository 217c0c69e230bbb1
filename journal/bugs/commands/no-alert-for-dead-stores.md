# Dead stores halted appends, and the other members had no alert

**How it showed.** With two of four members' stores dead, `status` reported no quorum, while `voters_with_room` stayed 4 and no alert was pending. With one member's dead, `TallylogNoSpareFaults` stayed silent.

**Cause.** The metrics had a rule of their own for who counts, which knew of full disks and nothing else. [An earlier fix](../disks/alerts-beside-full-disks.md) had added that one case. `relay_trip_seconds` counted only trips that ended. `doctor` had a third list of checks, without disks, history, groups or archives.

**Fix.** A broker's monitor asks all brokers every 2 s, and judges their answers with the code of `status`. `voters_with_room` is that count, and `problems` has its problems by kind. Answers over 10 s old count as none. `TallylogNoQuorum` and `TallylogProblem` are new. A relay's trip is at least the wait of its oldest bundle. `doctor` fails at every problem that `status` has.

**Test.** `TestEveryAccountOfHealthIsTheSameAndTrue` causes eleven bad states on real servers. For each it compares `status`, `safe-to-stop`, `doctor`, the probes, the metrics, the console and the alerts that Prometheus raises, and it appends wherever they say that it can. All eleven failed before. Both first cases were run again with a real Prometheus, and had their alerts.

**Cost.** Each broker that serves metrics sends each broker one small question every 2 s, on connections that it had already. Servers now import the package that judges health.

**Not chosen.** A flag in each ping would have been cheaper, but a second rule again. Asking during the scrape would hold it up for 2 s whenever a broker is silent.

**Found by** an independent tester of the operator's tools (a model), on real processes.
