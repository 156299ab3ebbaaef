# An old sheet's lesser hazard hid a graver one, in no queue

**What.** A sheet said `flooded`, and five hours later a responder said `closed`. An officer then loaded the sheet as of now, and the fact was settled `flooded`, in no queue. The other way round, 150 cm that was typed into an old export lost to 35, if the import was killed between its two saves, the 35 was home-only, or the loader was not credible.

**Found by** a model that tested the importer on the real programs.

**Cause.** A vague stamp has the weight of its latest bound, and leads only by its earliest. `unknown-age` guards against both, but was skipped whenever a hazard showed.

**Fix.** Beside a vague stamp, a hazard is doubted too.

**Still open** (`graver-edit-only-queues`). The less cautious value still shows, though queued. To say the edit again for a home-only rival would tell of it abroad, and a loader who is not credible could guess at numbers. A rerun could take its edit for news, but so might an old sheet that is loaded again. That was not tried.

**Test.** The last two cases in `internal/verdict/testdata/numbers.txt`, and `TestAnEditThatASecretOutweighsQueuesItsFact`.

**Cost.** More facts are queued: those with two hazards, a vague stamp, and the lesser hazard shown.
