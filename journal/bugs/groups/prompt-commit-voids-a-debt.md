# A prompt commit voided a true debt

**How it showed.** It was read from the code, as a likely cause of healthy workers' lost lanes after an outage. In the model, an owner that was five events ahead of its sources' statements lost its lanes within 10 s.

**Cause.** A statement is up to half a second old, and counted only if the owner had committed nothing beyond it. So the sooner an owner committed what trickled in, the fewer debts counted.

**Fix.** Under the eighth rules a debt counts if the committed offset is as far after it as it may be before.

**Tests.** `TestALaneThatTricklesStaysOnlyIfItsOwnerCommitsWhatItWasSent`, whose case of five ahead had demanded the bug. It now has one of thirty ahead too.

**Cost.** None was measured.

**Found by** a tester, a model that did not write the code.
