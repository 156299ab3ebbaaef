# A stolen key voids a leaver's list

**What.** A network of one store leaves in a cut, and then retires that store's key as stolen. Its last reports do not cross by link. The partner's import point stays before them, the store logs why, and a drive carries them.

**Found by** a model, by reading.

**Cause.** The list of what was saved before the leaving is a memo, which the retirement voids.

**Still open.** Nothing was built. Signing the memo again, as revocations are, would let the thief choose which later reports go abroad, and under what import point. Listing afresh would hand over [all that was saved since](leaver-hands-over-later-reports.md).
A copy in a file of the store's own would do, at the price of a new stored format.

**Test.** `TestALeaverWhoseOnlyKeyIsStolenHandsOverWhatItHadSaved`, which is expected to fail.
