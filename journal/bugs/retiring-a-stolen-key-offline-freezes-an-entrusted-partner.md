# Retiring a stolen key offline froze an entrusted partner's import point

**What.** A store's key was retired as stolen from a folder that lacked its last statements. A partner that got a restricted kind then had no import point, for good.

**Found by** a model acting as tester, on the real programs.

**Cause.** The retirement voided the statement of which kinds that store's logs kept apart. Those logs could no longer be named, so their partitions had no point until they were copied. Only what a partner lacked was copied, and it lacked nothing.

**Fix.** A span that cannot be named is copied whether or not the partner holds it.

**Test.** `TestAnEntrustedPartnersPointOutlastsTheStatementsOfAStolenKey`.

**Cost.** That store's reports of the restricted kind cross a second time.
