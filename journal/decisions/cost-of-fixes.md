# The sixth rules' fixes cost the main job nothing that shows

Many fixes add a check or a sync, so the main job was timed against `85cfc302`. The two builds ran in turn, four times each, on an AMD EPYC virtual machine of 32 cores that did nothing else.

```sh
tallylab run scenarios/clearing.toml --rate 100000 --duration 10s --json \
    --set setup=7s --set drain=2s --set settings.retention_bytes=512MiB
```

| Build | p50, ms | p99, ms | Processor µs an event | Stolen cores |
|---|---|---|---|---|
| `85cfc302` | 56, 56, 56, 56 | 105, 101, 100, 93 | 197, 194, 197, 198 | 0.5, 0.9, 0.3, 0.7 |
| `f5665cb3` | 57, 54, 54, 72 | 102, 96, 97, 131 | 199, 192, 194, 193 | 1.3, 0.2, 0.1, 1.9 |

Every run passed its checks. The worst was the one from which the host stole the most, though one run cannot show that to be the cause.

After more fixes, the two were timed again in the same way. The worst run, the release's first, was again the one in which the host held the machine up most.

| Build | p50, ms | p99, ms | Processor µs an event |
|---|---|---|---|
| `85cfc302` | 73, 55, 54, 53 | 147, 101, 101, 99 | 196, 194, 187, 186 |
| `61ddb53c` | 58, 53, 54, 55 | 106, 93, 95, 104 | 200, 186, 193, 191 |

A third timing followed the fixes to dates, participants and the audit log. This time the worst run was the new build's, and again it was the one that waited most for the host.

| Build | p50, ms | p99, ms | Processor µs an event |
|---|---|---|---|
| `85cfc302` | 56, 52, 54, 58 | 102, 96, 93, 100 | 198, 186, 190, 192 |
| `ef4771af` | 52, 54, 64, 55 | 95, 102, 125, 95 | 188, 190, 193, 194 |

This job has no stores, archivers, gateway or faults. What the fixes cost there was not measured, and each bug's file says what is expected.

## The first fixes under the eighth rules

`501efc81` and `0b27131f` ran in turn on one quiet machine of 32 cores, three times each.

| Scenario | p99 in ms: `501efc81`; `0b27131f` | µs an event |
|---|---|---|
| `clearing.toml` at 110,000 events/s | 74 to 76; 74 to 87 | 144 to 146; 148 to 157 |
| `with-stores.toml` beside two liars | 36 to 37; 36 | 261 to 269; 273 to 278 |
