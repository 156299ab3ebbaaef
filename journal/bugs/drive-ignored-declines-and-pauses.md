# A drive brought a declined kind, and a paused network's reports

**What.** A county that had declined meters imported all 20,000 from a utility's drive. Later reports never came, so their outages stayed. A hub's drive also brought the reports of a newcomer that the county had paused.

**Found by** a model that tested the released program.

**Cause.** Only links tested what a member takes.

**Fix.** The importer leaves out what it would not fetch by link, and a declined lane does not count as lacking. It still takes a kind that it carries for a neighbour, and a former member's own file whole. The maker leaves out a third network that the reader has paused, and a kind that no member but itself takes.

**Test.** `TestADriveBringsOnlyWhatALinkWould` and `TestADriveBringsAHubTheKindThatItCarries`.

**Cost.** A file still has a declined kind if some third member takes it, since only the reader knows whether it carries that.
