# A follower from now never heard anything

**Found by** a model acting as tester, on real processes.

**How it showed.** `Follow` with `from_now` yielded no fact, ever.

**Cause.** It sends its options at every poll, and `from_now` overrode the cursor.

**Fix.** Beside a cursor it is ignored.

**Test.** `query` `TestFromNowBesideACursorSkipsNothing`.

**Cost.** None.
