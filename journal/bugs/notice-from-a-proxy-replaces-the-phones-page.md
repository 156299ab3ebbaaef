# A proxy's notice replaced the phone's page

**What.** After one visit during a proxy's maintenance, the phone showed that notice whenever it had no coverage.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** The service worker kept any answer with a status of 200.

**Fix.** It keeps a file only if it has the build's digest, and the page only if it has its title. The page tries a failed installation again.

**Test.** `TestACrewsSlipsSendNothingWrongAndLoseNothing`.

**Cost.** None.
