# The assignor is two heaps, run once a block

## The problem

Every broker runs the assignor inside execution, so it must be deterministic, bounded and quick: under 5 ms for 3,000
workers and 4,096 lanes. It must move the fewest lanes, keep hot lanes apart, and respect members that must wait.

## Options

Only the chosen one was built.

1. **Minimum-cost flow**, with moves and load in the cost. Exact, but far more code and time than the problem needs.
2. **Work out each worker's quota, then fill it.** Simple until members have limits on what they may gain.
3. **Greedy.** Give each ownerless lane to a worker with the fewest, hottest lane first. Then move one lane at a time
   from a worker with the most. A taker never becomes a giver, so no lane moves twice. A member that must wait just
   drops out of the takers' heap. Chosen, and checked against brute force on random small cases.

It plans over where lanes are headed, not where they are. So a lane that is already between owners can be sent elsewhere
for nothing, and is picked first. A handoff is never called off, because the release may be on its way.

Load only breaks ties. The giver parts with the lane that leaves the two loads most even, and of two as good the
lighter, whose pause delays fewer events. Load alone never moves a lane.

## Figures

`go test ./internal/group -run - -bench .` on four cores of a busy 32-core Xeon, three runs, 4,096 lanes:

| What | Time |
|---|---|
| A whole block in which one of 3,000 workers expires and another joins | 1.0 to 1.1 ms |
| The assignor alone, moving 2,048 lanes to a second worker | 1.1 to 1.2 ms |
| A block in which nothing changed | 20 ns |
| The look at every lane's age and load, twice a second | 0.08 to 0.11 ms |
| Copying the state for a checkpoint | 2.4 to 2.6 ms |

That left no reason to keep heaps between blocks, which would be more state to restore exactly. The state is kept as
the snapshot's own messages for the same reason: a checkpoint is a copy, with no conversion to get wrong.
