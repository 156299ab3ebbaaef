# A rehearsal signed as the real network

**Found by** a model acting as a tester, on the real program.

**How it showed.** A rehearsal's record and evidence were VERIFIED against the real root key.

**Cause.** Only the writers of archives asked whether the network was a rehearsal.

**Fix.** A rehearsal refuses both.

**Test.** `TestARehearsalLeavesTheRealNetworkAndItsPartnerAlone` asks for evidence.

**Cost.** An exercise cannot practise those two exports.
