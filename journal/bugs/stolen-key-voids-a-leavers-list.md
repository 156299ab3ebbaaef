# A stolen key voided a leaver's list

**Found by** a model, by reading.

**How it showed.** A network of one store left in a cut, and then retired that store's key as stolen. Its last reports did not cross by link.

**Cause.** The list of what was saved before the leaving is a memo, which the retirement voids.

**Fix.** The store keeps a copy in a file of its own, and signs that again. Signing the memo again would let the thief choose which later reports go abroad. Listing afresh would hand over [all that was saved since](leaver-hands-over-later-reports.md).

**Test.** `TestALeaverWhoseOnlyKeyIsStolenHandsOverWhatItHadSaved`.

**Cost.** A new file, `last1-*`, for each leaving.
