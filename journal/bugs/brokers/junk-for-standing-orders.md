# Nobody pays for junk that fills a standing order

This bug is open. It costs time and memory, and no event.

**How it showed.** In the simulator, a hostile member's relay passed another member over for a second, and then served it for a second, twelve times. Each time, some standing orders were left open at the hostile member's store. It saved up 56, and then filled them with bundles of 3 MiB. The other member's store read 168 MiB in a second, where a relay may waste 80. That member went on executing.

**Cause.** An order stays open until 512 later ones push it out. The store checks the signatures of whatever fills one, and keeps it for 2 s, up to 512 MiB in all. If the voter has no use for it, `Intake.forwarded` charges nobody. A peer loses its turns only when a bundle has to be pulled, and these came from the relay. So by the code, one connection can save up 512 orders of up to eight full bundles each.

**Why it is open.** Charging the stream's member would let a hostile peer put an honest member in debt, by forwarding its bundles late. The peer that forwards must pay, so the store must tell its voter who that was. Orders should also lapse, so that they cannot be saved up.

**Test.** `TestJunkForStandingOrdersCostsNoMoreThanARelaysWould` is marked.

**Found by** a model that did not write the code.
