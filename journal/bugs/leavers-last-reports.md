# A leaver's last reports never crossed by link

**What.** A member saved reports in a cut, and then left the treaty. The link never came back, so the others lacked them for good, unless somebody thought to carry them.

**Found by** a model, by reading.

**Cause.** Gateways admitted only the members of the treaty in force.

**Fix.** The leaver at once notes an inventory of its own reports. Its links stay open for one call, which sends what the caller lacks of that inventory as an archive, and then close. Keeping the ordinary import
going was weighed and not built: its import points, summaries and relayed records would each have needed the same bound. The leaver's signature says that it will do this, so an upgrade hands over nothing from a network that left long ago.

**Test.** `TestALeaversLastReportsCrossByLink`, `TestTheLastToSignALeavingTellsTheOtherByLink`, `TestADroppedMemberOpensNoLinkBySigningAfterAll`.

**Cost.** Two more calls on links, which `46fe55e` does not make or answer. The reports come in one stream, with no summary, and their import point is marked `carried`. Reports that are saved in the second or so after leaving (five at most) cross too, as do the leaver's later revocations and statements.
