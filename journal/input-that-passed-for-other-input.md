# Input that passed for other input

## The problem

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

## Choices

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
