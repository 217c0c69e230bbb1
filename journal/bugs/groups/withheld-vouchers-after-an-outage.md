# After an outage, a liar cost a healthy worker its lanes

**How it showed.** The audit's `outages` mode, with seed 5, broke `outages-cost-no-lane` in one run of two. After all servers had restarted, a worker handled every event on time, but committed only every 3.5 s, and lost four lanes for stalling. A liar was withholding vouchers.

**Cause.** Just after an outage, 3 s of any wait are excused while f+1 sources are sending, since a spare would only add load. That covered each wait for a voucher. A source that sent events and no vouchers was not blamed for it, so the spare went again, and the next commit waited as long.

**Fix.** A source loses that excuse once it has owed for a second a voucher that another has given.

**Test.** `TestAnOutageHardlyExcusesSourcesThatSendEventsAndWithholdVouchers` failed before, with waits of 3.08 s. The audit's seed then held in two runs of two.

**Cost.** An honest source whose vouchers queue for a second after an outage brings a spare sooner. The simulator's outages on slow links still lose no lane.

**Found by** the audit, on real processes.

## The row's other seeds

Each was run twice on five busy cores, before this fix, and held both times.

| Mode and seed | What is known |
|---|---|
| `relays`, 24 | Its opening condition waited for producers to hang up on all voters. They now keep f+1, and it had since been changed to match |
| `recovery`, 8102 | [The audit's own schedule](../../promise-check.md) had stopped the cluster |
| `siblings`, 8113 | It did not show again, and has no proven cause |
| `return`, 25 | It once had too few eager blocks. It did not show again, and has no known cause |
