# A late request for codes revived voided ones

**Found by.** A model acting as tester, on real processes.

**How it showed.** A paused store finished an old request after a newer one. A code that had been refused then got a token.

**Cause.** The late issue replaced the newer one, which had replaced it. None stood, and a name with none standing was taken for one of release 0.1.0,
whose codes are all good.

**Fix.** A request whose nonce is held reuses that edit, and only a name that never had an issue is taken for an old one.

**Test.** `TestALateRequestForCodesRevivesNone`.

**Cost.** None.
