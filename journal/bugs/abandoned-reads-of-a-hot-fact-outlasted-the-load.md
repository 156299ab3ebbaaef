# Reads of a large fact were judged after their callers had gone

**What.** After 200 readers of a fact with 30,000 inputs had hung up, a read that had taken 0.02 s timed out for about 25 s.

**Found by** a model that tested the released program.

**Cause.** A large read waited for its turn under no context, so it kept its place and was judged.

**Fix.** It waits under its caller's context, and a question with no caller left is passed over.

**Test.** `TestALargeReadEndsWithItsCaller`.

**Cost.** None. Each page of inputs is still a judgement of its own.
