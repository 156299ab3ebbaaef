# Old rows lifted warnings

**What.** With `missing = "unchanged"`, an old dated "open" in a later list ended a closure: one that had taken the place of a later home-only row; one with no time, loaded `--as-of now`;
and one of the same day, where either had a date alone.

**Found by** a model that read the code, and then reproduced each.

**Cause.** A report cited the time of the row that it displaced, but not if that was home-only or had no time, and a summary has no cites.

**Fix.** The cite is gone. The store gives the latest time of all the feed's claims on the fact, standing or not, and takes a list's time or a stamp where a row has none.

**Test.** The stories "nor past a row that was kept at home", "nor past a closure with no time of its own" and "a row's date in a later list" of `TestTheNewestListWins`. None has a summary.

**Cost.** Under a summary, a row must be later by `accuracy` to open anything.
