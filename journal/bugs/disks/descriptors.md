# Callers used up a server's descriptors

## How it showed

A tester lowered running servers' limits on open files to 8, and they stopped. The question was whether callers could bring that about. A low soft limit does no harm, since Go raises it to the hard one. With a low hard limit, real processes showed three faults:

| Limit | Callers | Before | Now |
|---|---|---|---|
| 1,024 | An outsider's 1,000 silent sockets | The broker took no new caller, and `status` showed it as unreachable | It answers |
| 1,024 | One member's 900 connections | The same | It answers, and that member keeps about 510 |
| 512 | Silent sockets and two members' 256 streams, at a store whose voter is paused | The store had no descriptor left, and could not open its certificate. At a data file it would have stopped | It uses at most 287 |

## The cause

Accepted sockets were kept off the highest quarter of the descriptors, but the rest went to whoever came first. The queue of handshakes and members' limits were larger than that, so their rules of fairness never applied. Dials were not bounded at all, and a store dials its voter for each stream.

## The fix

`transport/descriptors.go` divides the limit. Handshakes get an eighth. Once connections have their part, a caller ousts the newest connection of the member that has most, counting its clients, admins and broker apart, or is refused with the cause. A dial counts from before it has a socket, and fails before it could take the last eighth. It needs no vote.

## Tests

`TestSilentStrangersCannotTakeTheDescriptorsOfMembers`, `TestMembersShareTheDescriptorsOfAServerThatHasFew` and `TestAServersDialsLeaveDescriptorsForFiles`.

## Cost

At a limit of 1,024 a broker takes about 510 clients' connections, where it took about 690. Below 16,384 the queue of handshakes is shorter, so a crowd takes longer to connect. A server whose limit is lowered below what it already uses still stops, with the cause. Speed was not measured.

**Found by** the model that was following up a tester's report, on real processes.
