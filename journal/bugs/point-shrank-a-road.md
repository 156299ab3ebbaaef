# A crew's point shrank a closed road

**What.** A closed road dropped out of boxes that it runs through once a crew reported from a point on it, if the line came from a feed or from that crew.
A call from the public moved the things of a feed whose issuer the treaty does not list, and could move or unplace any feed's by naming its issuer.

**Cause.** A shape outlasted a point on it only if it was credible, and the example treaty puts every issuer below that. A teller had one sighting on a fact,
so its point overwrote its line. A bulletin placed at its issuer's class, whoever told it.

**Fix.** Any shape above the lowest class outlasts a point on it. A teller's last point is kept apart from its last shape or withdrawal, which keeps the choice
free of the order of arrival; the price is that a location is now parsed before it is known to be too old. A bulletin places, and withdraws, at no more than its teller's class.
