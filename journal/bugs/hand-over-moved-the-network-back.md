# A hand-over moved the network back onto its former site

**What.** A network grew after its last backup, and was rebuilt from that backup with `--take-over`. When the former machines were told to hand over, they brought the later map. Three of them became replicas again, and switching them off stopped reads.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The highest map counted, whichever site it was signed for.

**Fix.** A takeover lists the maps that it knew, and a map names the takeover that it follows. A loss names the takeover and the last map that its store knew. Once a site has declared every partition lost under the takeover's last map, an earlier site's other maps are forsaken. They are no rivals of the new site's maps either.
The takeover alone could not decide it: stores that moved with their disks need the later maps that a stale folder lacks.

**Test.** `TestAHandOverLeavesTheNetworkOnItsOwnMachines`.

**Cost.** Three documents that stay at home gain fields.
