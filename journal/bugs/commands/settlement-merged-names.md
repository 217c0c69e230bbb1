# The settlement example paid different payees into one account

**How it showed.** Payments to names that were not UTF-8, such as `Müller` and `Möller` in Latin-1, were all credited to `M�ller`.

**Cause.** `encoding/json` puts U+FFFD for each bad byte and each lone surrogate, and that happened in two places. The worker decoded an event before it checked the names, so the check saw only sound text. And where a database or role gave its clients another encoding by default, the producer read sound names from the outbox in that encoding, and spoilt them as it encoded them.

**Fix.** The example uses the strict JSON library that `tallylog produce` uses, so such an event is rejected and listed. Every connection asks for UTF-8. Each name is also checked by itself, since two halves of a character had passed when the names were joined.

**Tests.** `TestANameIsReadAsItWasSentOrRejected` and `TestNamesStayApartWhateverEncodingTheDatabaseGivesItsClients`.

**Cost.** An event is now rejected too if it gives a field twice, or if a field that the example does not use is not UTF-8. Accounts that were merged stay so. If a database's clients had another default encoding, names outside ASCII that the example wrote there were stored garbled, and must be corrected by hand to match those that it writes now.

**Found by** a tester, a model that did not write the code, on real processes.
