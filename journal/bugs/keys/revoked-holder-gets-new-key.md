# A revoked reader's file got the key that was to shut it out

**How it showed.** For a participant, `setup reading-key` wrote the new key into a revoked reader's file, and named that among those to hand out. Its limited readers got none, and `cert list` could not tell what was revoked. The fifth release does the same.

**Cause.** The commands asked for revocations under the broker's certificate, which a participant lacks. With no answer, every holder counted as sound, for voters too.

**Fix.** A participant asks under a brief certificate from its CA. With no answer, the command goes by the revocations that are noted in the folder, and says so.

**Test.** The script `limited-participant`.

**Cost.** A participant's `cert list` takes a signature of its CA.

**Found by** an independent tester that recorded clients' requests (a model), on real processes.
