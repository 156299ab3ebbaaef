# "Nothing has been reported" hid a closed twin

**What.** While `bridge/007` was closed, a read of `bridge/7` said only that nothing had been reported.

**Found by** a model acting as a tester, on running networks.

**Cause.** The twins were found, and dropped with the rest of the answer.

**Fix.** The 404 looks for names first, and its `detail` gives them.

**Test.** `TestWriting`, under "a 404 names the twins".

**Cost.** A 404 waits for a round of calls.
