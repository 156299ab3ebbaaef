# Machines with retired keys confirmed reports

**What.** Two machines of three went dark, and were moved, rekeyed and retired. They came back in reach of the third, and confirmed closures that the network never got.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A retired key was refused in the handshake, which its holder took for a dead peer.

**Fix.** The handshake at home lets a retired key through, and every call is refused with a 403, as on a connection that was already open. So a store that starts in reach of a peer never becomes ready.
A refused node reads the root's retirements, verifies them, and then refuses its retired peers too.

**Test.** `TestMachinesWhoseKeysWereRetiredWhileTheyWereOffServeNothing`.

**Cost.** A retired key can read its network's rotations and retirements, which partners hold too. Machines that were already running hear in a round of gossip or a few, of about 4 s each.
