# The console served any machine, with no login

**How it showed.** With `--listen` on another address than loopback, whoever could connect saw members, groups, workers' errors and rejections.

**Cause.** The console knows its visitor only by asking the kernel, which works on loopback alone. Elsewhere it skipped the check.

**Fix.** It refuses any other address, and names ssh or a proxy on its machine as the way forward.

**Test.** `console.txtar`.

**Cost.** A console in a container needs a forwarded port or a proxy in the same pod.

**Found by** the models that reviewed the third release.
