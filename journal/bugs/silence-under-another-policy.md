# A summary could leave out a closure unnoticed, under another policy

**What.** If a summary was made under a policy that the importer did not have, only its invented entries were caught. One that left out a closure passed as compared.

**Found by** the model that built summaries, by reading the code.

**Cause.** Only a summary's own policy says what it may leave out.

**Fix.** It is made again under the policy in force. A fact that then has a hazard, and had none in any piece, raises `summary_unproven` and is named. That is not called a lie, as an honest summary under a more lenient treaty can differ so.

**Test.** `TestASilenceIsFoundUnderAnotherPolicy`.

**Cost.** Such an honest summary raised a ticket too, [until that was mended](honest-summary-was-called-unproven.md). A liar can still leave out one of a fact's several hazards, and one thing for each record that lies past the cut in an uneven block.
