# The console dropped what a 404 said

**What.** The page of an id with no reports did not name its closed twin. The page of the past said that no report had come, where the store was unsure.

**Found by** a model that tried the console.

**Cause.** Both pages had one sentence for every 404.

**Fix.** They show the ids that the store names, and say when it is unsure.

**Test.** `TestTheTotalsTheReportAndTheMapAgree`.

**Cost.** None.
