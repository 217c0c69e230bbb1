# sarama before 1.48 puts its own records out of order

**Closed.** [Numbered runs](../../decisions/kafka-runs.md) have since replaced the code that this tells of. Such a sarama is refused idempotence where it can be recognised.

**How it showed.** An idempotent `AsyncProducer` of 1.46.3 once had a record stored out of order, and once had two records acknowledged with one offset.

To trace that, producers each sent 1,500 numbered records to a lane, on real processes. A proxy noted every batch, and cut the connection at 15 in 100 of them.

| sarama | Timestamps | Producers | With records out of order | With one stored twice |
|---|---|---|---|---|
| 1.46.3 | None | 20 | 4 | 1 |
| 1.46.3 | Set, as the manual says | 60 | 17, of which 8 had no send fail | 0 |
| 1.47.0 | None | 16 | 3 | 0 |
| 1.49.0, 1.50.3 and 1.62.0 | None | 16 each | 0 | 0 |

Six kills of the gateway, with no cuts, put nothing out of order for 20 producers of 1.46.3.

**Cause.** These versions can have two requests on their way, though `Net.MaxOpenRequests` is 1. When the connection breaks they take both apart, and a later record can get between them. One batch held the records 1187 to 1289, 1372, 1290 to 1371, and 1373 to 1419, in that order. Since 1.48, sarama sends such a batch again as it was.

After a failed send they also keep a record's old sequence in a new epoch. Two records went out under epoch 680 and sequence 0, with one timestamp. The gateway refused the second, but would have taken an equal one for a retry and given it the same offset. That would explain the one sighting, which 100 producers of equal records did not repeat.

The record that was stored twice was dated anew in a new epoch, and that is [mended](sarama-redated-retry.md). From reading, one that follows a new record of that epoch can still be stored twice.

**Why no gateway can mend it.** A batch carries only its first record's sequence. The batch above is, byte for byte, that of a program which made its records in that order. Its dates prove nothing, since a program may date records as it likes. Refusing these versions altogether would stop their `SyncProducer`s too, and a later sarama with an old `Config.Version` can look the same.

**Tests.** The three of `sarama_disorder_test.go` (deleted in eb47632d) were marked as known bugs. The manual asks for sarama 1.49 or later.

**Found by** a tester, a model that did not write the code, on real processes. The model that was fixing the gateway traced it.
