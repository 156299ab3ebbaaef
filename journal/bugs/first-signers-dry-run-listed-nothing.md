# The first signer's dry run listed nothing

**What.** A dry run of links said that no fact would open. The partner's signature then lifted a closure.

**Found by** a model that tested the released program.

**Cause.** The dry run supposed only the caller's statements, and one signature joins nothing.

**Fix.** For `same`, it supposes that every member signs.

**Test.** `TestTheFirstSignerIsShownWhatAllSignaturesWouldOpen`.

**Cost.** A dry run derives its groups once more.
