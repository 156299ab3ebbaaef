# Going on without a member

## The problem

A new version of a treaty needed the signature of every member of its parent, those who leave included. So one network that lost its root key froze the treaty for all, and the rest could not admit a new partner.

## Options

These were weighed on paper, and only the last was built.

| Option | Why it won or lost |
| --- | --- |
| A member that is left out need not sign | An ordinary leaver would then be dropped before it had agreed, and a slip in editing would expel someone. |
| Go on after a member has been silent for some time | No clock is trusted, and a cut is the normal state in a storm. |
| **Each member that stays names it in its own signature** | It is a function of the documents held, like the rest of the control state. One member cannot drop another while a third stays. |

The member that is left out is not bound. At home its old treaty stays in force, and the draft still waits for it.

A leaver's records are relayed to later joiners, since it signed that it was leaving. One that was left out agreed to nothing, so its records go only to the members of the last treaty that it signed.
The price is that a later joiner's picture lacks them, and its digests differ from the others'.

## A draft that all its signers have refused

It was shown as refused, yet came into force if the others had signed during a cut. A signature cannot be taken back, so the word changed and the rule did not: it is now *withdrawn*.
