# A routine loader's plan did nothing

**What.** A source of the example treaty's class for outside feeds loaded a planned closure. A crew's earlier "open" was still clear an hour into it.

**Found by** a model, as tester, on the real program.

**Cause.** Beside a credible all-clear, the due time heard only credible lists.

**Fix.** It hears a plan from any source, since a plan only takes `clear` away.

**Test.** `TestAPlanCountsFromALoaderWhoIsNotCredible`.

**Cost.** Any loader can make a fact overdue.
