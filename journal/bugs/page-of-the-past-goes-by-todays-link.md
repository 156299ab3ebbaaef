# The page of the past went by today's link

**What.** A time late in a cut had no caveat, and `why --at` said "link up". A healthy time was marked stale during a later cut.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** Both showed the link's present state.

**Fix.** Both give the import point of that time, and say that anything later may be missing.

**Test.** `TestPagesShowWhatTheyAreAskedFor`.

**Cost.** The API's `link` is still the present state, since earlier ones are not recorded.
