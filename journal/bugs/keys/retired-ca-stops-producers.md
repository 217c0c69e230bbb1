# Retiring a CA soon after renewing its certificates stopped running producers

**How it showed.** The manual's steps for changing a CA, taken without a pause, ended producers with "certificate ops has been revoked or has expired".

**Cause.** A process looks at its certificate's file every 2 s, and a producer told the cluster of a new one up to 5 s later. A batch that came in between ended the session. A client that had not yet read its file also took the brokers' refusal for final.

**Fix.** From the sixth rules, a session whose CA is retired appends nothing, but lasts until its holder renews it. A producer renews at its first send under a new CA, and holds its batches back until then. A client that was connected goes on dialling for 10 s after its CA is refused.

**Tests.** `TestAProducerGoesOnThoughItsCAIsRetiredAsItsCertificateIsRenewed` and `TestASessionOutlivesItsCAIfItsHolderHasACertificateOfTheNext`.

**Cost.** A running client whose CA is replaced gets `ErrDenied` 10 s later, though it is shut out at once. Under the fifth rules, a producer can still be stopped in the 2 s before it reads its file.

**Found by** an independent tester of members and recovery (a model), on real processes.
