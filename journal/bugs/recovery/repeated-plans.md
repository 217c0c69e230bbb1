# Repeated recovery plans bought a hostile leader ever more time

## How it showed

In simulator seed 100031, four brokers never went on after a recovery. The admins planned again every 6 s, since nothing was decided, and the hostile broker led the first term of each plan. After six plans, the cluster stood still to the end of the run even if they stopped.

## The cause

A broker doubles its [patience](../brokers/quick-non-voters.md) for each term that ends with its leader in reach, and counted a term that a plan had ended too. Its limit soon passed the time between plans, and rose towards a minute. With four brokers, a plan that takes its term from the clock always starts at broker 0.

## The fix

A term that a recovery ends earns no patience. It needs no vote.

## The tests

`TestRepeatedPlansBuyTheNextLeaderNoTime` takes eight plans in a row. It failed without the fix. The seed is no longer played, since later changes gave it another run.

## The cost

None is known. Speed was not measured. Patience that was earned before a plan stays, so admins who plan again sooner than a leader can be timed out still start each round afresh.

**Found by** the simulator, run by a model.
