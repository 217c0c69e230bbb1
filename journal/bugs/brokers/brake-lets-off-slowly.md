# The brake took seconds to let off

`TestVeryDearBlocksDoNotOutrunExecutionEither` asks that an append be quick 10 s after blocks cease to be dear. In CI it took 120 ms, against 100.

The test had been passing narrowly. Followers let their brake off by a sixteenth at each block, and the brake itself spaces those blocks, so its last 250 ms took 4 s to go. They now let it off by an eighth. The test is unchanged.

| Spells of dear blocks | 4 | 6 | 8 | 10 | 12 |
|---|---|---|---|---|---|
| Seconds until an append is quick, by a sixteenth | 10.2 | 10.7 | 9.6 | 10.4 | 9.8 |
| The same by an eighth | 7.9 | 8.6 | 7.9 | 8.3 | 8.8 |

The longest append among dear blocks took 6 s either way.
