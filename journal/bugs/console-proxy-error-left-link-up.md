# A proxy's error left the banner saying "Link up"

**What.** With the store dead behind a proxy that answered 502, the banner stayed as it was.

**Found by** a model acting as a tester, in Chromium.

**Cause.** Only a call with no answer counted as silence.

**Fix.** An error that is not the API's own is no answer, and any failure to read the links is shown.

**Test.** `TestTheBannerSaysWhatIsTrue`.

**Cost.** None.
