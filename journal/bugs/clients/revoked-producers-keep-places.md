# A revoked certificate's producers kept their member's places

**How it showed.** A participant revoked a certificate that had all eight of its producers open. Its other certificates could open none, which would have lasted ten minutes.

**Cause.** A session ended only at its next batch, and no relay carries those of a revoked key.

**Fix.** Under version 6 of the rules, such sessions end within a second once their member has no place left. They stay until then, since the same key may yet renew them under a new certificate.

**Test.** `TestARevokedCertificatesSessionsGiveUpTheirPlaces` failed before, and the tester's script passes.

**Cost.** It needs the vote, and one more pass over the sessions each second.

**The same kind.** `produce` left its session open when its output was closed, as by `head`. It now closes it, which `events.txtar` checks.

**Found by** an independent tester of clients' records (a model), on real processes.
