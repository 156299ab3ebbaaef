# A twin of an original left its echo frozen

**What.** On a busy fact, a repeat had frozen as an echo of its original. A second report then came under the original's number, with a graver value. Judged whole, the repeat no longer agrees with what is held, and is unanswered. The busy fact kept it as an echo.

**Found by** reading the ties, while cold claims were moved to disk.

**Cause.** A first-hand report was tied to its source's reports, and not to the repeats that name its number.

**Fix.** Its arrival revives those too.

**Test.** `TestATwinOfItsOriginalRevivesAnEcho`.

**Cost.** One more search for each new claim on a large fact.
