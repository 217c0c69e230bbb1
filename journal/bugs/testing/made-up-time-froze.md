# The gateway's tests hung for 35 minutes

CI found it. The end of its log had only the last goroutine of a dump, which named no test.

**The likely cause.** franz-go's group client holds a `sync.RWMutex` while a commit or a join awaits its answer, and its other goroutines wait for that lock. A goroutine that waits for a mutex stops made-up time, so the answer never comes. Several tests ran such a client in made-up time, and the library's tag `synctests`, which gives it locks of channels, was not set.

**What was shown.** A model added 90 ms to each trip to the brokers in `TestFranzClientsKeepEachKeysOrderAcrossASplit`, on the code that had hung. Without the tag its classic case froze within three runs, with `loopCommit` waiting in `RWMutex.RLock`. With the tag it ended 24 times of 24.

**What was not.** That code, unchanged, did not hang in 4 runs of all its tests in made-up time, 184 of that test, or over 100 of the slow listeners'. So it is not proved that CI's hang was this one, and a test of real time is not excluded. The count of goroutines in the dump says only when that goroutine began, and so does not rule out a test that waited for ever while its clock ran.

**The fix.** CI sets the tag. Without it, a test that gives franz-go a group in made-up time is skipped, so a plain `go test` cannot freeze in this way. To run those in real time instead would have made them depend on the machine.

Any test of made-up time now ends its process if it freezes for about 45 s, spins for 15 minutes, or takes an hour of its own time (`madeup/hang.go`). It prints its name and its own goroutines, with the likeliest culprits both first and last. A freeze is judged by two equal dumps in which nothing can run, so a busy machine cannot cause one.

**Test.** `TestAHungTestFailsWithItsNameAndItsOwnGoroutines`.
