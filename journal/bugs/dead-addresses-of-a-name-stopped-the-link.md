# Dead addresses of a name stopped the link

**What.** A partner's three gateways shared one host name, and two machines were off. The link came up late, fell again and again, and an alarm blamed small packets.

**Cause.** Go's dialler tries a name's addresses one after another, gives each at least two seconds, and starts from the first at every dial. Each pooled connection of a link paid that again.
Had all three been alive, a link's connections could also have reached different gateways.

**Fix.** A gateway dials the addresses in turn with its overlapping dials, so that one which hangs in TLS is passed over too, and a link keeps to the address that answered. Everything else dials through `socket.Racing`, which follows RFC 8305.

**A fix that failed.** At first the pool was still dialled ahead to the first address that took a connection. If that one hung in TLS, the link that came up elsewhere waited for those dials, and fell after 14 s.

**Tests.** `TestALinkComesUpThroughTheOneLiveAddressOfAName`, `TestADialEndsSoonAfterAnyAddressCouldAnswer`.
