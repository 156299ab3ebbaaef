# The end of a rotation

A rotation names what the old root had signed. Maps, moves, retirements and sharing rules that it leaves out still count, because an offline folder may not know of them, and voiding a map loses data.
So two histories gave the stores the same documents: a map was in use before a rotation from behind; or a thief signed it afterwards, and handed it to a store that was cut off.

| Option | Outcome |
| --- | --- |
| Take nothing from the root without a majority | Done for all but maps, moves and credentials, which are how a majority is restored. It does not stop a thief who poses as a store |
| A store that holds the rotation refuses such documents from its peers | [Tried earlier](keys-and-losses-left-open.md). Honest stores differed for good, since the outcome rested on the order of arrival |
| A rotation that was signed online spares nothing | Not built. It leaves a network with an offline root key open, and that is the one that takes most care |
| Spare a map that a store has begun or settled | Not built. The cut-off store would say so for the thief, who can also accept a loss there |
| **The store that publishes a rotation then lists what a majority holds of the old root** | Chosen. The two histories now have different documents, so the state is still a function of the set, and the store that was deceived recovers by itself |

The list is signed only after a majority has acknowledged the rotation. A store that holds a rival does not acknowledge, so at most one rival gets an end, and the others give way to it.
An end from a folder or a backup is dropped unless it voids nothing here, since a test copy has the same keys and may know fewer maps. An earlier release's rotation gets its end from the next command that publishes the folder.

Three things stay open. A thief who poses as a store to one that is cut off can still leave a pause or a revocation there, which that store signs again; or a signature of a treaty, which binds once a partner has it.
A rotation from behind that enters through an empty store's folder still shuts out the nodes that it does not know. And a rotation that is only copied into the nodes' folders has no end until `sync` or `publish`.
