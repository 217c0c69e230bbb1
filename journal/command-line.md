# The command line

The commands must lose or double no line in a pipe, and must not take wrong input for something else.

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
