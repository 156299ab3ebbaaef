# The audit log left out rulings, what was changed, and a drained store

**Found by** a model, as tester.

**How it showed.** Lines for links, rulings in bulk, the queue and areas named nothing. A ruling among reports had no line. `entente audit` passed over a store that had been replaced.

**Cause.** Only some requests had their subjects listed, a whole route was left out, and the command asked only the stores of the map.

**Fix.** Those requests, acknowledgements, releases and loads name what they do and to what. A ruling or a link is an act whatever role sends it, and by whichever route. `GET /v1/stores` lists those that have left until their keys are retired, and the command asks them too.

**Test.** `TestTheAuditLogSaysWhatEachChangeWasAbout` and `TestAStoreThatHasLeftIsListedForItsAuditLog`.

**Cost.** A batch with a ruling waits for its line. `entente audit` fails, after printing, while a store that has left is off and not retired.
