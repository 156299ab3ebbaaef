# Stores stopped using their trunks

**What.** Every brief call between stores took an HTTP exchange of its own, and a second connection to each peer. No release had this.

**Found by** a model, by reading.

**Cause.** The transport for dismissals was wrapped round the one with trunks, and hid that it is an `rpc.Carrier`. The tests made theirs without that wrapping.

**Fix.** `nodeTransport` makes the whole transport, with the trunks outermost.

**Test.** Those of `transport_test.go`, which now get the transport that a node uses. None failed before.

**Cost.** None.
