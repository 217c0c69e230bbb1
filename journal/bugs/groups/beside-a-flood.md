# A few flooded lanes bought a hostile owner time in all its others

## How it showed

One hostile member flooded one lane of each of its workers, and lanes of two other members. It then kept all its other lanes 44 s late, where the third rules allow 9.5 s. No release had this fault.

## The cause

The first form of the [fourth rules](../private-topics/hostile-writer.md) gave eight stall ages to every lane beside a flooded one, while more than f members were flooded. One writer can bring that about alone.

## The fix

That patience is gone. Such a lane still brings its member no blame, and trouble that all share is still excused. No other test of the package needed it.

## The tests

`TestFloodsBuyAHostileOwnerNoTimeInItsOtherLanes`, under both the third and the fourth rules.

## The cost

If a flood makes an honest worker late in its other lanes, those move after one stall age, as they do under the third rules. Speed was not measured.

## What else was compared

I played 150 random mixes under both sets of rules: one slow hostile member beside one to six honest ones, with up to 12 of 64 lanes flooded, and steady or bursty events. In seven, an event of an unflooded lane waited over 3 s longer at the hostile member under the fourth rules, by 17 s at most. In all seven the flood made honest workers late in their other lanes too, so the hostile member may have been excused or left a late lane. I did not trace them.

## A second try

Another 120 mixes ran for two minutes each, with honest workers that kept up in all their unflooded lanes. With seven members at work the bound held. With three, unflooded lanes waited up to 56 s at the hostile one, against 10 s under the third rules.

After a minute, flooded lanes pass from member to member, and each is held back for a moment as it loses one. A member that was held back with many late lanes did not count as keeping up, even if all of those were flooded. So nobody seemed to keep up, and the hostile member's own lateness set the excuse. Flooded lanes now do not count there, under the fourth rules. `TestALastingFloodIsNoExcuseForAHostileOwnerAmongFewMembers` failed without that.

Of the eight worst mixes, seven then stayed within 0.1 s of the third rules. One still waited 13.5 s against 11.1 s, which I did not trace.

**Found by** a model that tried to break an earlier fix.
