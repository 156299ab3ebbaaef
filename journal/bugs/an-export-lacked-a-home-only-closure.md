# An export lacked a home-only closure

**What.** A default export of closures had no row for a road that home-only reports had closed. A crew that was handed the file could not tell, and a scheduled job's warning went unread.

**Found by** a model, which listed it as a known issue.

**Cause.** The default guessed that the file was for a partner. [No file can serve both readers](../home-only-exports.md).

**Fix.** An export that would lack a hazard is refused, before its first byte, unless the caller says whom it is for: `home_only` or `shareable`. The console asks. Other exports are as before.

**Test.** `TestOnlyAFileThatIsKnownToBeForAPartnerLacksAHomeOnlyClosure`, `TestAFileForNobodyInParticularLacksNoClosure`, and the console's test of files.

**Cost.** A job that exports for a partner must add `shareable`, or it stops at the first home-only hazard. A hazard that is saved after an export has begun can be missing from it, as any later report can.
