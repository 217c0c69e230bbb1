# Three of the simulator's checks fail runs that keep their promises

These seeds fail at `0a3a2671`. The checks have not been changed, and there is no scripted test.

| Seeds | What it says | Cause | What would mend it |
|---|---|---|---|
| 3102390, 3102973 | The archived topic is not replayed up to its start | The reader must reach the present start, while the writer goes on. Each pass from offset 0 succeeded, but took 3 s, in which the start moved again | Stop the writer, or fix the goal, once the start has moved in the calm |
| 3103359 | A drained store had its member's only copy of a bundle | A two-faced relay had given it twins. The check goes by number and not by hash. For the first of the eight, which was traced, the member's new store had the same bundle as all other members | Compare with the ordered hash |
| 3102144 | Over 256 signatures were checked in one step | Under a flood of commits, a broker replayed decided blocks from its vote log. Their requests' signatures are exempt, but not those of the vouchers in them. That time on the loop is real | Exempt those too, or open replayed blocks off the loop |

**Found by** a model that did not write the code, with fresh seeds.
