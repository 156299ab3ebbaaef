# A restore and a partner refused a rule that had outlasted a rotation

- **What:** A restore dropped a sharing rule, and a partner that heard of the rotation first refused it.
- **Found by:** a tester, which was a model, on the real programs.
- **Cause:** The door refused all that a held rotation disowned, even what its end kept.
- **Fix:** The store that ends a rotation also signs a shared `kept` statement, which every door honours.
- **Test:** `TestWhatOutlastsARotationPassesADoorThatHeardOfTheRotationFirst`.
- **Cost:** One more kind of statement, which earlier releases pass over.
