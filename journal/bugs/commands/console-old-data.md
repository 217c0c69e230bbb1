# The console showed old data as live

**How it showed.** A panel with selected text froze in full colour. A frozen console said "Healthy" for as long as one kept clicking. When it could no longer
ask the brokers, a dead one stayed green. With a stall age of 1 s, a late lane "is on time".

**Cause.** Only a question that failed marked the page, and each click replaced the question and showed the old verdict again. The page had its own limit of 5 s.

**Fix.** The page goes by the age of its last answer, and the console by the age of each of its own. What is not current is grey and has its time. The console says which lanes are late.

**Tests.** The five in `internal/tool/console/current_test.go`, each of which fails on 4f05465.

**Cost.** None. No attempt failed.

**A second try** took screenshots of a held and of a frozen console beside seven brokers. Both were grey and gave the time. The label of a held part covered the name and the clock in the header, so those now only turn grey.

It also checked the claim that the console has no login off loopback. That is so, and the manual says it, but it takes an explicit address. `--listen :PORT` listened on 127.0.0.1 alone, and a request under another host name was refused.

**Found by** the models that reviewed the third release.
