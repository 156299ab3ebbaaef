# The situation report called a partner complete that withheld a kind

**What.** The printed report said that a partner's reports were complete and that there was no hazard, while that partner withheld a closed bridge.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** The page never printed the kinds that an import point leaves out.

**Fix.** It names them, as a caution.

**Test.** `TestTheReportNamesTheKindsThatAPartnerWithholds`.

**Cost.** No format changed, and nothing is refused that was answered.
