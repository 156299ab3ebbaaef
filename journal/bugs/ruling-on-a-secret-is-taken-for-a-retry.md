# A ruling that weighed a new home-only report was dropped

**What.** An officer ruled again in the same words, with a new home-only report in `weighed`. He got a 200 and the first ruling's id, and nothing was saved.

**Found by** a model acting as a tester of [the fix](two-tries-make-two-rulings.md) that caused it, on real processes.

**Cause.** The look for a first try that had shared everything compared only shareable ids.

**Fix.** A request that lists a home-only input is no retry of such a try. Like any other, it is refused until it names its author's last ruling.

**Test.** `api` `TestRulings/the_same_words_on_a_secret`. **Cost.** None.
