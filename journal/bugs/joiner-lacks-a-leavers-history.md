# A joiner lacked a leaver's history

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A network that joined later got no report that a leaver had saved before its first rule, nor any that a stolen key of the leaver's had sealed.

**Cause.** Only an origin can copy a mixed log or seal a block again, and it had gone.

**Fix.** The last reports end with copies of all that a member could not relay to a stranger. A relay is no longer blamed for a former member's stolen seal. This does not help if the last reports never cross, or had crossed under an earlier release.

**Test.** `TestAJoinerGetsWhatALeaverSavedBeforeItsRule`, `TestAJoinerGetsWhatALeaversStolenKeySealed`.

**Cost.** That history is stored and crosses once more, within the leaver's quota. After a theft it is all of the history, since nothing says which seal a partner holds. The joiner still asks now and then for the blocks that it refused.
