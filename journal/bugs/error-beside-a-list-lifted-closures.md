# An error beside a list lifted closures

**What.** A publisher answered 200 with an error and an empty or short list, or ended a CSV file with `Fatal error: ...`. The roads that it lacked became clear.

**Found by** a model, as tester, on the real program.

**Cause.** An envelope was searched only for signs of paging, and any last line with a colon was a footnote.

**Fix.** A member that tells of a failure, and a closing remark of an error, a cut or a higher count, mark the list as incomplete.

**Test.** `TestAnErrorBesideAListShowsThatItIsNotWhole`.

**Cost.** A footnote that has a word such as `error` holds a feed's reopenings back, with an alarm. An error in other words is not seen.
