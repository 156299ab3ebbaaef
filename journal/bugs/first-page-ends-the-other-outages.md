# A first page ended the other outages

**What.** Ten of 30 outages fell to 0 customers, under six envelopes such as `@iot.nextLink`.

**Found by** a model acting as a tester, on running programs.

**Cause.** The marks of a page were a list of whole names.

**Fix.** A word within a name counts, as do a limit that the list just fills and `done: false`.

**Test.** `TestAnEnvelopeShowsThatThereAreOtherPages`.

**Cost.** A whole list with an unrelated total above its row count needs `--whole`. A service that gives no sign of paging still cannot be told.
