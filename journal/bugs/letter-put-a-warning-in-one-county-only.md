# A message put a warning in only one of its counties

**Found by** a model, as a tester.

**How it showed.** A warning covered Kent and Sussex. The chat that follows Kent was told that it was "in Sussex".

**Cause.** A message has a fact's position and not its shape, and the areas were looked up by that.

**Fix.** The look for names also brings each thing's place, as its reader may see it.

**Test.** `TestPeopleAreToldOfHazardsAndOfSilence`.

**Cost.** Up to fifteen shapes pass between stores for a message. If that look times out, the message names no area.
