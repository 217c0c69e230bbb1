# Showing a member what concerns it

A bank's trial of the product found that its figures were all the whole cluster's, and that simple questions took several commands. Nothing here changes execution or a stored format, and no cost was measured.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Which members get series of lag? | All that may work in the group | Groups times participants is too many series | Those with workers, and the broker's own, whose autoscaler needs zeros |
| Where are rejections counted? | In the group's state | It would change snapshots, or else count replayed blocks again after each start | At the broker, while it serves |
| What does `--late` call late? | An age of its own | `status` sends the operator here, and goes by the stall age | The stall age |
| How does `status` learn of proposals? | The ordered request that lists them | `status` needs no quorum, and that request weighs a member's whole share of a block | Brokers' answers carry ids and approvers, and f+1 must agree |
| Is an open proposal a problem? | Yes | One member could then fail everyone's `status --check`, on which upgrades wait | It is listed apart |
| Who counts hot keys? | Brokers | It would cost every event, and they cannot read a private topic's keys | The command reads the lane's tail |
| Where does `trace` find the owner at the append? | The lane's last move before it | That searches the history from its start | The first move after it names the previous owner. With none, it is the last owner |
| Where is the audit log written? | In each part that serves | Voters and stores serve in a dozen places, and each would pay for it while it is off | A wrapper of the network, and one call after each block. So it shows what was asked, and not what was sent |
| What if its disk is slow or full? | Stop serving | Any client could then stop a voter by filling the log | Lines are lost, and the server says so |

## Status can be a second old

A model that did not write the code saw `status` list a proposal as open just after it was applied, in one of five votes on real processes. A broker answers from figures that its executor sums up about once a second, and the same goes for archives and late groups. `proposal list` does not use those figures. The manual gives that age for archives and late groups. Proposals [are now current](../bugs/commands/applied-proposal-listed.md).

## The audit log's summaries

No caller waits for the log. If a member's lines outrun the disk, or would take more of it than they leave, its acts are counted instead. A later `summary` line says how often each certificate connected, read each topic or made each request, without addresses or offsets. Past 256 certificates at once, it names only the member. A member's admins have a share of their own. Past a share of the disk, its summaries add about 1.4 MB a day, and the server logs an error.
