# Settling each payment once

The example sends an outbox by positions that it gives to committed rows, and settles by epoch and offset. These are the recipes that lost or doubled payments on the way there.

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
