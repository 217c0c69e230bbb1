# A large send never got into a shared producer's buffer

**How it showed.** One goroutine sent 1 KB events as fast as a link of 400 Mbit/s took them. Another's send of 1 MB was still waiting after 10 s, while about 55,000 later sends had gone ahead of it.

**Cause.** Sends that waited for room had no order. Each acknowledged batch freed about 128 KiB, and small sends filled that before 1 MB was ever free.

**Fix.** Sends that find no room stand in a line, and while the first of them waits, later sends join the line too (`sdk/blocking/line.go`). A send that is over a limit is still refused at once. With the tester's program on such a link, the large send then took 0.1 to 0.4 s in four tries.

**Test.** `TestLaterSendsDoNotTakeTheRoomThatOneWaitsFor`.

**Cost.** A small send can wait behind a large one though there is room for it. In a private topic, a send that stood in the line is encrypted once more.

**Found by** a tester, a model that did not write the code, on real processes.
