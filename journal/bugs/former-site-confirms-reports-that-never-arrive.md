# A former site confirmed reports that never arrived

**What.** A network was restored onto stores that were all new. Power returned to the old site, which confirmed 50 closures. The new site and the partner showed the bridges open for good, with no alarm.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The old stores knew no new address, and nobody asked them for anything.

**Fix.** In part: the network pages for each former machine that runs. It still tells it nothing. A copy in a test room is made by the same commands, and would stand the real network down.
Two signs of being the real one were weighed and dropped: a link to a partner, which a copy can win and a storm takes away; and a start after the loss, which a site that was only cut off lacks.

**Tried and undone.** The network also fetched such a machine's reports by itself. A model that tested this found it worse than the bug. An exercise on the old machines ended a real closure,
reports came without their revocations or under a stolen key, an ended operator token planted a home-only webhook, and a rehearsed restore drew the real network's reports.
Reports that wait on the old disks can still be handed over, and these could not be taken out. A hand-over that an operator asks for [had the same faults](hand-over-brought-a-strangers-webhook.md).

**Test.** `TestAFormerSiteIsPagedAndNothingIsTakenFromIt`. What is left is `former-site-serves-until-told`.

**Cost.** One call to each former machine every 20 s.
