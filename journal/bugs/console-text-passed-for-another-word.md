# Users' text could pass for another word

**What.** U+202E and `nepo` read as "open". The map drew Arabic and Hebrew names backwards.

**Found by** a model acting as a tester, in Chromium.

**Cause.** Isolation stops a text's direction from leaking out, and not an override within it. The map lays letters out from the left unless it has a plug-in, which needs WebAssembly that the page's policy forbids.

**Fix.** Such marks are shown by number. The browser draws right-to-left names, as images.

**Test.** `TestUsersTextCannotPassForOtherText`.

**Cost.** None.
