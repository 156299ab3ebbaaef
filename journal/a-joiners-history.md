# A joiner's history

A network that has had treaties of its own, and then joins others, has two pasts. The rule read only the ancestors of the treaty in force, so the joiner's rulings of hazard lost their mandate and its former partners
were no longer members. A model acting as tester showed both. None of the options below was measured.

| Option | Outcome |
| --- | --- |
| Refuse such a join | A network needs a treaty before any report counts, so nobody who had run alone could join |
| Every member takes the joiner's treaties into its history | One policy for all, but the joiner alone wrote those texts. One that calls "open" a hazard would make its all-clears outlast every mandate |
| Name them in the joining treaty | Safe, but the drafter has only the joiner's key, and it changes the treaty's format |
| **Each network keeps what was complete with its own signature** | Chosen. Nothing at home changes in silence, and nobody gains a power abroad |

At the other members such a ruling has no mandate, so it would leave a road settled open that the joiner shows closed. It therefore queues the fact there, until a steward names it. That gives the joiner no more
than a report of the hazard would.

The price is that the joiner's policy version is not the others', and says so. It was first thought that summaries between them would not be used. They were, with no picture point. They are now made and checked without the joiner's own treaties where those
weigh reports as a common one does and add no network. One version for both would need the joiner to give up its rulings of hazard, or the version to hide a real difference, so it stays open (`TestNetworksThatRanAloneComeToOnePolicy`). Its former partners' records are withheld from the new members, who do not know their keys.
