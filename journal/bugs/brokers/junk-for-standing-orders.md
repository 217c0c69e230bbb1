# Nobody paid for junk that filled a standing order

This bug is fixed. It cost time and memory, and no event.

**How it showed.** In the simulator, a hostile member's relay passed another member over for a second, and then served it for a second, twelve times. Each time, some standing orders were left open at the hostile member's store. It saved up 56, and then filled them with bundles of 3 MiB. The other member's store read 168 MiB in a second, where a relay may waste 80. That member went on executing.

**Cause.** An order stays open until 512 later ones push it out. The store checks the signatures of whatever fills one, and keeps it for 2 s. If the voter had no use for it, nobody was charged. A peer lost its turns only when a bundle had to be pulled, and these came from the relay.

**Fix.** The store tells its voter who forwarded each bundle, and the voter tells the store of those that were useless. At each store a member may waste 64 MiB at once and 16 a second, as a relay may. Past that, its connections are closed once, which ends all its open orders, and it gets no more until it has paid.

Charging the stream's member would let a hostile peer put an honest member in debt, by forwarding its bundles late. Holding the peer's connections would let a hostile relay stop pulls from an honest peer, by serving a member by fits. Orders that lapse would bound the burst and not the rate.

**Test.** `TestJunkForStandingOrdersCostsNoMoreThanARelaysWould`.

**Found by** a model that did not write the code.
