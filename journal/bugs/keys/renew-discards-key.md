# `cert renew` discarded a key that followed the certificate

**How it showed.** A file held a certificate and then its key, as some servers want them. After `cert renew` it held only the new certificate.

**Cause.** The command read the first block, and wrote the whole file anew.

**Fix.** It refuses a file that has a second block, and leaves it as it is.

**Test.** The script `renew-joined`.

**Cost.** Such a file must be split before it is renewed.

**Found by** a tester, a model that did not write the code, on real processes.
