# The program is built with whatever Go 1.26 is installed (open)

**How it showed.** Go 1.26.8, which runs the tests, has 17 advisories in its standard library.

**Cause.** `go.mod` names no patch release.

**What was tried.** `go.mod` named 1.26.12 as its toolchain for a while, and that was undone. The machines that run the tests allow no other patch release of 1.26, so users would have got a compiler under which the suite had never run. The manual says to use the latest patch release, which is no fix.

**Test.** None.

**Found by** a model that collected what the journal admits.
