# Healthy workers lose lanes on the worst day

Its causes are described with [the collapse after a backlog](collapse-after-a-backlog.md). The figures come from one run of `everything.toml` at full size, in which healthy workers lost 5,410 lanes.

None was lost for silence, although a broker called workers silent. The records do not tell a stall from a missed release deadline. Only 2,289 tenures of honest workers are marked as taken, so over 3,100 losses left no tenure, probably because no event had reached a handler. Of the 2,289, 1,860 had their last call in the first 80 s, before the wipe and both outages. Two honest members were seen to be held back at 10 s, and all five by 46 s.

## One move without a known cause

The checker reported that lane 3950 broke `fewest-moves`. It was handed over in good order between two workers of member 1, after a last call at 44.6 s and before a first at 52.8 s. That member was seen to be held back at 46 s.

The checker allows such a move if the giver had two lanes more than the taker. It saw six and five, but it counts only recorded tenures. So one more lane at the giver, with no call yet, would explain the move. That is a guess. To settle it, record every grant and the cause of every loss.

**Found by** the model that made the run at full size.
