# Making the code smaller

## The problem

The goal is at most 125,000 lines of Go, without tests and generated files. Before this work there were 140,800, of which 14,000 were blank and 10,100 were comments.

```sh
git ls-files '*.go' | grep -v '_test.go\|pb.go' | xargs cat | wc -l
```

No feature, check or promise was to go, no test was to get weaker, and lines were not to be joined or renamed into tests. **On those terms about 2,100 lines went, and the goal was missed by far.** With other changes, 138,400 were left. The rest takes one of [the decisions below](#cuts-that-need-a-decision).

## Where I looked

I expected that code which grew so fast would have thousands of dead and repeated lines. That guess was wrong.

| Search | What it found |
|---|---|
| `deadcode` on both programs | Six functions, each used by tests or on macOS |
| Every name and field, by the type checker, for those that only tests use or nothing reads | Under 100 lines outside fixtures. The unread fields were keys of maps |
| Fields of messages that are never set, or never read | Seven. They were left, since earlier releases may have stored or sent them |
| Runs of six equal lines | Imports, lists of constants, and the public copies of the settings |
| Functions of the same shape, with local names ignored | No close copy longer than eight lines |
| `go fix`, and loops that `slices` or `maps` would replace | A handful, of three lines each |
| Reading the public package, `tool/cli`, `broker/{repair,pull}`, `server`, `sdk/blocking`, `tallytest`, the example and the lab's small packages whole, about 24,000 lines | About 60 lines |

The rest was searched by those tools, and not read whole. At that rate, reading it would give some hundreds of lines.

## What went

| Change | Lines | Why |
|---|---|---|
| `peers/jetstream`, which is in `b1603dcb` | 675 | Its one comparison is [recorded](measurement.md#beside-nats-jetstream), the manual does not use it, and it had to follow every change to six of the lab's packages |
| Two clients built by hand, two dials to see who answers, three loads of settings, seven sleeps, and a fixture of one test | 60 | Each is now written once |
| 212 small files, merged into the file of their subject | 1,400 | There were 1,164 files, and many held one function of a job that another did. **These lines were only package clauses and imports, so no logic went.** A small file with a job of its own stays, and no merge gave over 350 lines |

## What stays

| Code | Lines | Why |
|---|---|---|
| `peers/cometbft` | 380 | The manual's comparison is made with it |
| The public copies of `config`'s types | 100 | An alias would hide their fields from the documentation |
| `lab/memnet` | 270 | Made-up time needs its latency, and servers need its ports and half-closed connections. `net.Pipe` has none of them |
| The audit's own processes, cables and judge | | It is a second opinion only while it shares nothing with the lab's checker |
| The example's `migrate.go` | 80 | The manual gives it as the step from ids to positions |
| Fixtures outside the lab, such as `brokertest` | 1,140 | Several packages' tests use each, so they cannot be test files |
| `fetch.NewReader`, `LaneView.Path` and the like, which only tests call | 30 | Their callers would grow by more |

## Later moves

The top of the repository had 42 test files, and has 8. The others are in `internal/apitest` or beside their code, under the same names. Those that play a hostile writer or admin need private names, so they stay, and share their rigs with `apitest`. To move them too would have put their hooks in the code that ships.

The commands' lines, pipes and files are now `tool/lineio`, and a worker's batch sizes `sdk/batchsize`. `bridge_room.go` stays in the public package, since it reads and writes a `Stream`'s private fields.

A later search for six equal lines, outside imports, tests and generated files, found three pairs. Two are the public copies of settings and credentials, and one is the first fields of two `Config` types.

## Cuts that need a decision

| Cut | Lines | What it costs |
|---|---|---|
| Count only what ships. The lab has 27,000 lines, the other fixtures 1,140, and the example and peer 1,220 | 29,400 | Nothing, but it changes the measure and not the code. What ships has about 109,000 lines |
| Drop the audit | 6,200 | The only check of the promises that is independent of the lab's |
| Drop the archive | 5,900 | A feature |
| Drop the Kafka gateway, or move it to a repository of its own | 5,500 | A feature, or a public form of the internal calls that it makes |
| Open only folders whose checkpoint is under rules 4 or later | 780 in `first_rules*.go`, `earlier_rules*.go` and the moved starts, and most of 135 tests of the version elsewhere | Older clusters would have to pass through this release |
| Also require rules 5, and so forget the recoveries that opened no era | 650 in files of their own, and their hooks in the client, proofs and `salvage` | No upgrade from `d94c1eb` but through this release, and proofs from such a first era could not be judged |
| Drop the console | 880 | A feature |

The two cuts of old rules lose no feature, and remove the special cases that are hardest to follow. They are the ones to make in the release after this. Together they fall well short of the goal.
