# A quarter of the fuzzers tried almost no inputs

**How it showed.** Twelve fuzzers made under 1,000 runs in 12 s, and were taken to be slow.

**Cause.** Most of them are not. Go shrinks each input that reaches new code, and the long checks gave it a second for that. Inputs with signatures or a whole file cannot be shrunk, so each find took its full second, and early on nearly every input is a find.

**Fix.** It gets ten tries. An input that fails is then saved nearly as it was found. These are runs in 6 s on two cores, from the seeds alone.

| Fuzzer | Before | After | Inputs that reached new code, before and after |
|---|---|---|---|
| `FuzzVerifyEvent` | 21 | 19,457 | 10, 94 |
| `FuzzRestore` | 28 | 10,654 | 8, 76 |
| `FuzzLoadCluster` | 16 | 2,954 | 7, 91 |
| `FuzzStep` | 42 | 2,592 | 10, 102 |
| `FuzzBlock` | 22 | 1,156 | 9, 67 |
| `FuzzCalls` | 16 | 831 | 9, 32 |
| `FuzzReply` | 15 | 784 | 8, 40 |
| `FuzzFiles` | 26 | 591 | 10, 47 |
| `FuzzFrame` | 27 | 112 | 5, 9 |

**Still slow.** `FuzzFrame` starts a simulated cluster for each input, so that each replays alone. `FuzzListener` uses a real one. `FuzzHead` is quick once it has built its archive, which takes over 5 s.

**One failure is not explained.** A fuzzer had failed once on crowded cores, and its name was not kept. All were run twice more on crowded cores, for about 6 s each, and `FuzzListener` for 90 s. None failed but for a full disk, which fails a fuzzer as it saves a find.

**Found by** a model that was running every fuzzer, and traced by another.
