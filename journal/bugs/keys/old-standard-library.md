# Programs were built with a Go that has known holes

**Found by** a model, which counted 17 advisories against Go 1.26.8.

**Cause.** `go.mod` named no toolchain, so any Go 1.26 built the program with its own standard library.

**Fix.** It names 1.26.12, which the module proxy serves. A Go with its default settings fetches that. To raise the `go` line would force it on everyone, but Go 1.26.8 could then build nothing offline, and nor could a program that imports the client.

**What is left.** With `GOTOOLCHAIN=local`, as on the machine that runs the tests, the installed Go builds as before. So the whole suite has not run under 1.26.12. The advisories were not checked against it, since their database was out of reach.

**Test.** `TestTheProgramAsksForAPatchedGo`.

**Cost.** One download. An older Go that has no network needs `GOTOOLCHAIN=local`.
