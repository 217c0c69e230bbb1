# What was joined to a PEM file in UTF-16 was passed over

**How it showed.** A reading key that was appended as UTF-8 to a key file in UTF-16 was said to be missing. Copies of a recovery plan that were joined in that way lost the later copies' signatures. A part with CR for line ends, or with the Ctrl-Z that Windows' `copy` adds, was passed over too.

**Cause.** The whole file was decoded by its first part's byte-order mark before it was tidied, which garbled the other parts.

**Fix.** Keys, certificates, requests, plans, proofs and the gateway's certificate and key are tidied from the bytes as they were saved. Tidying also mends CR and Ctrl-Z.

**A new fault, mended.** Tidying put every BEGIN on a line of its own, so a tester's gateway trusted a client CA whose first line was commented out. A line is now broken only after an END or an SSH key, and the file of client CAs loses only its byte-order marks, one of which had hidden a second CA from another tester. `TestAKeyThatWasCommentedOutStaysOut` and `TestAClientCAThatWasJoinedWithItsMarkIsTrusted` show both.

**Tests.** `TestAReadingKeyIsFoundAfterAKeyInUTF16`, `TestAKeyFileIsWholeWhateverEachPartWasSavedAs` and the script `recover`.

**Cost.** When a command adds a reading key to a file in UTF-16, a comment in that file that is not ASCII is garbled.

**Found by** a tester, a model that did not write the code, on real processes.
