# A closure that was first loaded as home-only never crossed

**What.** A list was loaded as home-only, as of now, and then shared with its true time. The partner kept "open".

**Found by** a model acting as a tester.

**Cause.** The home-only load made the shared one late.

**Fix.** A newer home-only list only puts a shared one in doubt, and its claims hold back no value that they agree with. So the more cautious values cross.

**Test.** The story "a closure goes abroad" of `TestTheNewestListWins`.

**Cost.** None.
