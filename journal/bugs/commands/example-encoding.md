# One name stopped a lane of the example on a database that was not UTF8

**How it showed.** On a database that `initdb` had made with no locale, a payee with U+2028 in its name made the worker's query fail for ever, and the lane stood still.

**Cause.** The example sends a batch as JSON, whose escapes PostgreSQL cannot convert to SQL_ASCII. Other encodings lack other characters. To reject such a payment would make the outcome depend on which bank's worker got it.

**Fix.** The example refuses a database whose encoding is not UTF8, and says how to make one.

**Test.** `TestADatabaseThatIsNotUTF8IsRefused`.

**Cost.** Such a database must be dumped and loaded into a new one.

**Found by** a tester, a model that did not write the code, on real processes.
