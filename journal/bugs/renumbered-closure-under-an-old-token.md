# A renumbered closure under an old token was dropped

**What.** A device with no clock said open as number 900, restarted, and a day later said closed as number 1, under the same boot and token. The bridge stayed open, in no queue.

**Found by** a model acting as a tester.

**Cause.** The higher number superseded it, as their stamps began together.

**Fix.** With no reading, a report supersedes only one that ends no later. A graver one that ends over 10 s later, under a token as new, holds.

**Test.** `verdict` `TestADeviceThatRenumbersAndKeepsItsTokenHasItsClosureHeard`; `api` `TestARenumberedClosureUnderAnOldTokenIsShownAndARetryIsNot`.

**Cost.** A closure from such a device that is delivered over 10 s after its all-clear contests the fact until the next report. So does such a retry that an earlier release stored. The properties on clocks and retries [had to be eased](../checking-the-checks.md#before-release-020-third-look).

A clock that was reset too was [mended later](renumbered-closure-with-a-token-and-a-reset-clock.md).
