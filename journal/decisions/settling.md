# Each payment once, from outbox to books

The example sends an outbox by positions that it gives to committed rows, and settles by epoch and offset. [The commands](#produce-and-consume-through-pipes) must likewise lose or double no line in a pipe, and must not take wrong input for something else. These are the recipes that lost or doubled payments on the way there.

## Settling once, and testing that

### Separate databases

A bank stages payments, and later applies those that the commit ledger credits to it. Two things had to be chosen.

**Which commits are mine?** By member name, a mistyped flag loses or doubles money. By worker id, the ids must be stored before the first commit. But an epoch of a lane has exactly
one owner, so a payment is staged under (lane, epoch, offset), and a commit applies the rows of its own epoch and drops the other copies. It needs no setting.

**Where do I resume in the ledger?** A saved height falls below the floor when a group is idle, and looks like lost history. So nothing is saved: each pass starts at the time of the
oldest staged event. Behind a long backlog that reads some commits again.

### Does the test test anything?

It makes 24 rounds of kills and freezes, of producers and workers, in about 8 s. I broke each recipe in turn:

| Planted bug | Payments made | Applied |
|---|---|---|
| Shared books ignore the stored offset | 741 | 847 |
| Separate books ignore the commit's epoch | 624 | 697 |
| The producer ignores its cursor | 871 | 6,241 |

With shared books the offset alone keeps the sums right, so the epoch check has a test of its own.

### Taking a lane away in a test

No admin can take a lane, and a request that could would be a weapon. A test cluster holds every key, so `TakeLane` signs a release as the lane's owner, and the product needs no back door.
The assignor often hands the lane straight back in a new epoch, so `Disconnect` exists too, for a worker that runs on while others have its lanes.

## An outbox on PostgreSQL

The documented recipe sent the rows above a cursor, by id. That was right on SQLite, which has one writer, and the example's README
said that it would be wrong on PostgreSQL. The recipe in the manual did not. With a `bigserial` and four writers, 232 of 2,400 payments
were never sent, with no fault at all: a row with a low id commits after the producer has passed it.

### What the cursor counts

| Option | Result |
|---|---|
| The id | Put back into today's test, it appends 1,664 of 1,963 payments |
| Only rows below the oldest running transaction, in order of transaction id | Not built. One open transaction anywhere on the server stops the outbox, and a payer's two payments can have transaction ids in the other order |
| Lock a counter in each writer's transaction | Not built. It serialises the bank's own transactions, and a frozen writer stops them all |
| Mark rows as sent | Not built. The mark and the append cannot be atomic, so it needs the cursor anyway |
| Logical decoding | Not built. It needs a server setting and a slot, which is more than a recipe should ask |
| **The producer numbers rows that have committed, under one lock** | None lost or doubled, and each payer's order kept, in a run of 1,692 payments in which 103 of one outbox committed after a higher id had been sent |

The cost is one more update for each row. The test fails unless some rows really were overtaken, since without overlapping
transactions the old recipe passes too.

### A worker that freezes with a lock

The fence is a row lock, so a worker frozen inside its transaction blocked its successor for as long as it stayed frozen.
`idle_in_transaction_session_timeout` ends that: the successor's first call goes through after 2 s. Without the setting, five calls in a row fail.

I first wrote the inserts as a `pgx.Batch`, and then doubted it. A client that stops after an Execute message and before the Sync is not idle in the
server's eyes. In a trial on PostgreSQL 15 it still held the lock after 9 s. So each step is one statement, with the payments as a JSON parameter.
`lock_timeout` turns any wait that remains into a handler's error, which `group describe` shows.

The separate recipe copied staged rows and then deleted them, which SQLite's lock had made atomic. Here two finalisers could both copy, so it is now
one `DELETE ... RETURNING`. PostgreSQL's text also cannot hold NUL, so one such payment would have stopped its lane for ever. It is rejected.

### From ids to positions

The changelog first said only to follow the new recipe. Both recipes wrote the cursor as a bare number. With ids 1 to 110 sent and ten of them rolled back, numbering from 1
put ids 111 to 120 at or below 110, and they were never sent. The check for an outbox that is behind its cursor sees that only while fewer than 110 rows have positions.

| Option | Verdict |
|---|---|
| A new producer name | On paper: it has no cursor, so it needs a starting point from somewhere else, and nothing fences the old program |
| Accept a bare number where both readings pick the same rows | On paper: one rollback makes them differ for an outbox that already goes by position, so it needs a way to be told anyway |
| Find the sent rows by reading the topic | On paper: exact, but only with the right to read and until retention has removed anything |
| **Label the cursor, and refuse a bare one until a migration has recorded it** | Chosen |

The migration gives each sent row its id as its position, so the cursor is true under both readings. The record is in the database because a cursor is stored only with events.
It names one number, so an old program that is started again and sends more is noticed.

### A retry that writes nothing

A commit that gives up waiting for the synchronous standby is visible on the primary all the same. The retry's `ON CONFLICT DO NOTHING` then wrote nothing, waited for nobody,
and let the group commit rows that a failover would lose. The test names a standby that does not exist, cancels the first wait, and demands that the retry waits too. Staging failed it
and passes with `DO UPDATE`. The shared recipe always updates its fence. I expected the producer to fail when it has no rows to number, but its row lock counts as a write. It could still
read positions that another process gave out after that commit, so it now sends only up to the end that it saw under the lock.

## produce and consume through pipes

The target was 100,000 lines a second each way, without making a person who types one line wait.

`produce` sends the lines that have already arrived as one send, up to 512 lines or 128 KiB, and never waits for more. One goroutine reads and sends while another waits for acknowledgements in order. `consume` formats a lane's batch outside any lock and hands whole lines to a shared buffer that is flushed within 5 ms; in a group it is flushed before the handler returns, since returning commits. I built only this, because the first measurement was far above the target:

| 1,000,000 lines of about 100 bytes, `dev` cluster, shared 32-core machine, one run | Seconds | Lines a second |
|---|---|---|
| `produce --key-sep : --json` | 1.61 | 620,000 |
| `consume --until-end` | 1.53 | 650,000 |
| `consume --until-end --json` | 3.28 | 305,000 |
| `consume --group settlement --until-end --json` | 1.98 | 505,000 |

JSON goes through `encoding/json`. A hand-written encoder might close the gap in the third row, and is not worth its code at three times the target.

### Exit codes

A wait that times out is always "outcome unknown" to the library, even for lines that never left the process. `produce` closes the producer and asks again, which turns those into "refused". Reads first exited 1 or 3 with no quorum, depending on whether the request had been sent. They write nothing either way, so now both are 3.

Exit code 4 left the user with no next step, so I added `--resume`. A cursor of the line number alone would silently skip the first lines of a different file under a reused name. It holds a hash of the topic and the lines too.

### Input

I ran 86 generated variants of a text file, a JSON Lines file and a terms file through the commands. One was misread in a way that matters: a file with CR alone for line ends became one event. It is now refused. Blank lines and trailing spaces in text input also "differ", on purpose: they are the user's bytes. Decoding UTF-16 by its byte-order mark, as the settings files do, would corrupt a binary first value that starts with those two bytes, so `produce` only refuses input whose mark is followed by an ASCII character in UTF-16.

### A slow reader doubled lines

Every test had read the output as fast as it came. With a reader that took about 10,000 lines a second, all 512 lanes had a batch waiting for the pipe, and each was printed in the end, even after its lane had been taken at the handoff deadline. I produced 400,000 events, stopped one slow worker with SIGTERM, and then ran a slow worker beside a fast one:

| One run each, shared 32-core machine | Lines printed | Exit after SIGTERM |
|---|---|---|
| Every waiting batch is printed | 601,610 | 10.1 s |
| Batches take turns, and one whose lane is lost or whose worker is leaving is dropped | 400,000 | 0.13 s |

Smaller batches would only have moved the speed at which this starts, so I did not try them. The dropped batches then showed as 491 lanes in trouble with no owner, so a lane's trouble now ends with its epoch.

`consume --group --until-end` took 0.55 to 0.76 s for one event, nearly all of it the wait for the routine commit. A lane that reaches its end is now committed at once: 0.2 s, with the `produce` before it.

### Committing what is still in the pipe

A worker committed once its write had returned, and a pipe holds 64 KiB. With a reader that took one line and failed, it committed all 1,000 events and exited 0. Now it exits 1, and the other 999 come again.

| Option | Verdict |
|---|---|
| Only fail at a closed pipe | On paper: the worker above had finished before its reader went |
| Shrink the pipe to one page, so that room means empty | On paper: Linux alone can |
| Keep the pipe full, and commit by counting bytes | On paper: at a handoff a slow reader has 64 KiB that is printed and uncommitted, and so comes twice |
| **Wait until the pipe is empty after each batch** | Chosen. 500,000 lines of 100 bytes into `wc` took 0.65 and 0.95 s, against 0.68 and 0.69 s, on a busy 32-core machine |

No event says that a pipe is empty, so the worker polls, with pauses from 10 µs. The code for macOS, which gives the count as the pipe's size, has not run on a Mac.

A reader that buffers has taken lines that it may never handle, and nothing in a pipe can show that. So `--exec` runs a command for each batch and goes by its exit status. A failure ends the worker
and is not retried, since the command may have done half of the batch, and only its author knows whether doing that again is safe.

## Input that passed for other input

### The problem

I used every command from the docs alone, with wrong flags and files as people save them. Nearly all bad input was refused with its cause.
The faults were in the few cases that *succeeded*:

| Input | What happened |
|---|---|
| An event's timestamp in the year 9999 | It was signed, stored and read back as 1815 |
| `consume --since` in the year 2300 | Every event was printed. A group created there would have started at the oldest event |
| `--count 0` | Every event was printed |
| `producer forget` of a name that does not exist | It printed `forgotten` |
| `cert issue signature` | It wrote a profile under the name that `setup sign` overwrites |

Reading the flags then showed a wider case of the same kind. An empty value meant a missing flag, so with an unset shell variable `--group "$G"`
read without committing, `--resume "$N"` appended everything again, and `--profile "$P"` acted as the profile in the environment.

### Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A timestamp that Unix nanoseconds cannot hold | Refuse it in `Send` | Clamping stores a time that the producer never gave. A wider field costs every event bytes for a case nobody needs |
| A start time that they cannot hold | Clamp it | Refusing is needless: the latest time that fits selects the same events |
| Empty flag values | One rule at the root command, for all flags that take text | A check in each of the three risky flags would miss the next flag to be added. The price is that `--note ""` is refused too |
| Forgetting an unknown producer | The command looks the name up first | Refusing in `ForgetProducer` would make a program's retry fail after its first try had worked |

`doctor` now dials standalone relays. A plain TCP dial would pass for any program on that port, so it makes the producers' handshake. I expected
that to need the producer role, which an operator's profile lacks. It does not: the relay shows its certificate before it judges the caller's, so
its refusal is proof enough that it was reached.

Nothing here was timed.
