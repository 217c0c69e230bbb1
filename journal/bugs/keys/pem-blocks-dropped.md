# Certificates of a badly joined file were dropped in silence

**How it showed.** The gateway was given client CAs that were joined with `cat`, and the first file had no last newline. The gateway started, and trusted neither of the two CAs at the joint.

**Cause.** `pem.Decode` passes over any block that it cannot read, and `AppendCertsFromPEM` any certificate. The file of client CAs was not tidied at all. Other files were, but still lost a block that was cut short, followed a comment with no newline, or had a comment joined to its end. `Verify` could so check one proof of several and say nothing of the rest.

**Fix.** Tidying breaks the line after every END, and then fails with the block's number if one cannot be read. Keys, certificates, requests, plans, proofs and client CAs all go through it. The client CAs are also refused if one is malformed, in DER or another form, or indented. To trust an indented one would admit clients that earlier releases kept out.

**Tests.** `TestEveryClientCAOfAFileIsTrustedOrTheFileIsRefused`, `TestNoKeyOfAFileIsPassedOverInSilence` and `TestOneProofDoesNotPassForSeveralThatWereJoinedBadly`.

**Cost.** A program no longer starts with a file that has a damaged block beside the ones that it needs. The block must be removed, or commented out with `#`. A block that is joined to a comment which ends in a space still counts as commented out.

**A second try** found that a block whose BEGIN line was missing or damaged was still dropped. Such a file is now refused, and `TestABlockWithNoSoundBeginningIsRefusedUnlessItIsCommentedOut` shows it.

**A third try** refuses a BEGIN line with any other dashes than five hyphens, as a word processor leaves on both lines. `TestABlockWithAWordProcessorsDashesIsRefused` shows it. Text that has neither a BEGIN nor an END line is a comment, as PEM defines it.

**Found by** a tester, a model that did not write the code, on real processes.
