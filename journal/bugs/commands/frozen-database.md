# The settlement example waited for ever for a frozen database

**How it showed.** With one frozen server process, the example's producer, or the loop that finalises payments, stopped with no message. Nothing was lost or doubled.

**Cause.** All its timeouts were the server's, and a frozen server enforces none.

**Fix.** The client gives each statement, and each host that it dials, 15 s. It then logs the cause and drops the connection. A worker tries again, and the producer exits for its supervisor to restart it.

The first form bounded the whole wait for a connection. A second tester found that it then ended just before a second host was tried, so a producer never failed over.

**Tests.** `TestAFrozenDatabaseIsGivenUpOnAndUsedAgainOnceItAnswers` and `TestASecondHostIsReachedWhileTheFirstIsFrozen`.

**Cost.** A statement that needs over 15 s fails. `pay` and `migrate` bound only their connecting, since a payment whose commit is in doubt could be made twice, and a migration may take long.

**Found by** a tester, a model that did not write the code.
