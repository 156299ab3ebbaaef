# A copied folder took the original's messages

**What.** The copy took over the session, and 20 closures were lost.

**Found by** a model acting as a tester, on running programs.

**Cause.** It kept the session's name.

**Fix.** A copy gets a session of its own, and says that it leaves the other.

**Test.** `TestACopyLeavesTheOriginalItsSession`.

**Cost.** A folder that was only moved, or restored into a new directory, leaves its queue behind, with a notice.
