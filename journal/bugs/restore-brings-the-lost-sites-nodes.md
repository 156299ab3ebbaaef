# A restore brought the lost site's layout

**What.** A network was started again from an older copy of its folder. The restore then stood every store down, if the stores had moved since. If the gateway had been replaced, it exited 0 and the link went down.
If stores had been drained, their map came as settled though nothing had moved, and for a second default reads lacked a quarter of the newer reports.

**Found by** a model acting as a tester.

**Cause.** A backup's map was kept if its stores' names were in use. A map also has addresses, gateways and a placement.

**Fix.** It is kept only if it moves no partition, store or gateway. A restore that retires a gateway's key is refused, as for a store.

**Test.** `TestARestoreLeavesEveryNodeWhereItIs`.

**Cost.** More restores leave a partner with a later map than home's, until new ones are signed.
