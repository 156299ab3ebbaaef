# A misspelt ruling hid a closure

**What.** A ruling of `clsoed` that weighed a closure settled the fact on that word: no hazard, and in no queue. `POST /v1/rulings` refuses
such a value, but the same ruling sent as an observation only got a warning.

**How found.** By sending one to a running network.

**Cause.** Observations are never refused for their values, and an empowered ruling settles whatever it names.

**Fix.** It is refused if its fact shows a hazard. On any other fact it is saved, since refusing it would leave an all-clear standing. One that is
already saved keeps its id. `TestWriting` has each case.
