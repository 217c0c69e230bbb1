# A flood of handshakes kept out a new host

**How it showed.** An outsider sent 20,000 hellos a second, each from another IPv6 network. All 2,048 places turned over within a new host's handshake, which was dropped.

**Cause.** Strangers were told apart by their networks, and one site commonly has 65,536 of those.

**Fix.** When a place must be freed, a stranger also answers for a sixteenth of the places of its site, which is an IPv6 /48 or an IPv4 /24.

**Test.** `TestHellosThatTakeEveryPlaceWithinAHandshakeCrowdOutNoNewHost` was marked, and passes with the same flood.

**Cost.** While places are short, many new hosts of one site give way sooner than a lone one.

**Still open.** A flood from very many sites does the same, and `TestHellosFromThousandsOfSitesCrowdOutNoNewHost` is marked. Hosts that have connected before are not affected.

**Found by** the models that reviewed the transport.
