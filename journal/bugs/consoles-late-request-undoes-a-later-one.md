# A late request from the console undid a later one

**What.** A Take that a proxy held up replaced a later putting off. Links and areas had the same fault.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** The console did not send `Entente-Made-At`, and stores did not allow that header from each other's pages.

**Fix.** It dates each such request, and stores allow the header.

**Test.** `TestNoDecisionLandsOnWhatItsOfficerDidNotSee`.

**Cost.** One more call for each such request.
