# A closure that was said anew stayed ruled open

**What.** An officer ruled a sensor's closure open. The sensor restarted its numbering, and closed the road again under the same number and a newer time token. The road stayed clear, in no queue.

**Found by** a model that refuted the proof that this could not be mended.

**Cause.** The two have one id, which the ruling named. The rule already took such a copy as one that may be new, but only beside other reports.

**Fix.** It reopens a less cautious ruling that it came after. A later ruling settles the fact.

**Test.** The last scenario of `internal/model/verdict/testdata/rulings.txt`.

**Cost.** A sender that retries a warning under a fresh token, after a ruling, reopens it. A retry under the token that was held changes nothing. Under that token, or in the same grain as the ruling, a closure that is said anew is still lost.
