# Failures that are still open

A clean run of 108,588 seeds at `8fac551` proved less than I took it for. About as many new seeds then gave four failures, so the true rate was near one in 50,000.
Two are in [what a recovery plan missed](what-a-recovery-plan-missed.md). A third, 585623, was a broker's panic on a negative shift in `order/votelog.go`. It is mended, but has no test of its own.

## Seed 522356 at `9957175`

Of four brokers, one is dead for good, and broker 2 changes its address several times amid power losses. It ends at a new port, where brokers 1 and 3 fail to dial it, and nothing more is decided.
No safety check fails. My guess is that broker 2 took up an address that the others do not yet hold to be in force. I have not traced it.

## The error of a deleted group's worker

`tallylab audit --seeds 3 --with upgrade,revocation,recovery,remake` failed once, at `5a3a4f5`, in seed 1, and passed in the runs before and after. Every other promise held. The worker of the deleted
group did stop, but not with `ErrNotFound`. The audit does not record which error it gave, and should. My guess is that a broker's refusal of its fetch came before that of its rejoin (`worker/session.go`).
