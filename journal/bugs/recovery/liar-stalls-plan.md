# One liar can stall a recovery plan, and had an honest broker blamed

The blame is fixed, and the stall is open.

**How it showed.** A plan advised leaving out any broker that one other named. And a liar that kept just one honest broker waiting had all the others name that one.

**Cause.** The plan did not count accusers, and no command showed whom the accused was waiting for.

**Fix.** `plan`, `apply` and `status` share one function. It takes f+1 accusers, and if the accused names up to f others, it says that nothing shows which is at fault.

**Tests.** `TestALiarGetsNoHonestBrokerLeftOutOfARecovery`. `TestAPlanGoesOnThoughALiarWithholdsItsSeal` is marked.

**Cost.** A liar that names an honest broker leaves the admins two to choose from.

## An argument that no fix can exist

Take four brokers. Brokers 0 and 1 have lost their disks, 2 has an intact one that lacks the last block, and all four are named in a plan. Broker 3's account claims that block, and then nothing more comes from it. In the first run it is honest, alone has the block, which was acknowledged, and is cut off for a while. In the second it lies, and is silent for good. The others see the same in both. Only two have lost their disks, and all were heard, so in the first run nothing may be lost, and they must wait. So they wait for good in the second, and to refuse the plan is the same stall. Only the admins can agree to count broker 3 as not heard, and that is the next plan.

An independent reviewer (a model) broke this: on paper, a broker could count as heard only once others hold its seal and all that its account claims, so that admins see a withholder as unheard before they sign, and a signed plan needs nothing more of it. So it is open. That was not built. A seal is final, so brokers could give none before a quorum of admins had signed, and it would still take two rounds of signatures.

## An attempt that failed

A sitting went on with a quorum's seals after waiting five seconds for the rest. The marked test then passed in the simulator. But with two of four disks lost, an honest broker that alone had a decided block's lock was handed the plan late, and the others forked at that height. So it was dropped. That run is kept as `TestAPlanWaitsForTheSealOfABrokerThatIsHandedItLate`.

**Found by** the model that wrote eras.
