# An old sheet's lesser hazard hid a graver one, in no queue

**What.** A sheet said `flooded`, and five hours later a responder said `closed`. An officer then loaded the sheet as of now, and the fact was settled `flooded`, in no queue. The other way round, 150 cm that was typed into an old export lost to 35, if the import was killed between its two saves, the 35 was home-only, or the loader was not credible.

**Found by** a model that tested the importer on the real programs.

**Cause.** A vague stamp has the weight of its latest bound, and leads only by its earliest. `unknown-age` guards against both, but was skipped whenever a hazard showed.

**Fix.** Beside a vague stamp, a hazard is doubted too.

**That only queued the fact,** and the less cautious value still showed. [An edit is now also a doubt](../edits-and-doubts.md), which holds if its loader is credible.

**Test.** The last two cases in `internal/verdict/testdata/numbers.txt`, and `TestAGraverEditShowsThoughASecretOutweighsIt`.

**Cost.** More facts are queued: those with two hazards, a vague stamp, and the lesser hazard shown.
