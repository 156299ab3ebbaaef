# Four answers that mix two moments

**What.** A list said `unconfirmed` and had `clear` rows. An export that spanned a new era or a summary's start judged newer rows by its first policy. An export of the past omitted `partial` just after a sharing rule was widened. An ended merge's row gained `unsure` later.

**Found by** models acting as testers, in recorded loads. No script shows any of them alone, and no `clear` row among them was found to be out of date.

**Cause.** By reading: the rows of confirmed replies keep their `clear` when another reply is unconfirmed; an export keeps one policy; and `past/rebuild.go` takes `partial` from the documents of the time, but the point from an older checkpoint. The last is untraced.

**Fix.** The first two are mended: see [one moment for an answer](../one-moment-for-an-answer.md), which also corrects the first cause.

**Test.** `internal/service/query/moment_test.go`, for those two.

**Cost.** None.
