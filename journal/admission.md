# Admission by registrars

A join needed a new version of the treaty, and so every member's signature, one draft at a time. In a storm a third of a state's members may be cut off, which is just when outside crews come. So no join was possible.

## Where a newcomer lives

| Option | Outcome |
| --- | --- |
| A version that needs only most signatures | A majority could then change the weights of those who are away. Two joins during a cut would also be rival versions. |
| A list of admitted members beside the treaty | About 30 places ask the treaty for a member, and each that forgot the list would treat a newcomer as a leaver or as unmapped. |
| Each version gets the members that it admits, as it is derived from the documents | Chosen. Links, relays, accounts, evidence and the past needed no change. |

Admissions are a set that only grows, so those made on both sides of a cut need no order. The first version that admits anybody also stays in the history as it was signed. Otherwise a founder that had been alone would never have been so, and would lose the links that it made then.

The price is that an admission is judged like a new treaty: every fact is judged again, where only the newcomer's would need to be. Its facts are none at first, so a fingerprint that left out admitted members would save all of that. I did not build it.

## What could take control

Each of these came from asking who could do what alone. None was found by a test, and each now has one.

| Story | Answer |
| --- | --- |
| One founder signs a version `--without` all the others. That is in force in its own eyes, and my first rule would have had every newcomer follow it. | A version carries newcomers on only if most of its parent's founders signed it. |
| Replaced registrars go on admitting under the old version, and nothing dates a signature. | One who signed must still be a registrar. To ask for a whole new quorum would cut off every newcomer when one registrar dies. |
| Two groups of registrars admit two networks under one name, during a cut. Records are kept under the name alone. | `needs` is a majority, and a registrar signs one key for a name. The door keeps the first. |
| One registrar invents networks, and each brings its own budgets of documents. | A newcomer's documents are held only once it is admitted. So each signature encloses the request, which also lets the second registrar sign with no file. |
| Many small newcomers outvote a founder. | They share one bloc for each class. A cap for each template of levels was the plan, but one `highest_class` is less to negotiate. |

A retroactive admission by former registrars still makes a former member. It has no link, and weighs in the shared bloc, so it can do less than those registrars could by reporting.

## When a newcomer may show an all-clear

A newcomer that held only its own crew's "open" would show a bridge as clear, though the state had closed it.

| Wait for | Outcome |
| --- | --- |
| An import point of every member | One that is cut off or dropped signs none, so the newcomer would be partial all through the storm. |
| A voucher for equal spans of each dropped member | It covers no member that is only cut off, and needs a holder with exactly the same. |
| All that its neighbours' inventories list | Chosen. It then knows what a hub knew, which is the most that anyone in reach does. |

A neighbour can leave something out, but it could withhold it as a relay anyway. The wait is for the whole history, so on a thin link a summary gives a newcomer its hazards early, and its all-clears no sooner.
A refusal to export is the existing pause, which relays already obey. It works both ways, so the member that refuses does not get the newcomer's closures either.
