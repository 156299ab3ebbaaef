# An operator vouches for a gap

**Problem.** No clock survives when all stores stop, so the next era is only "later". Every own all-clear is then overdue, and an upgrade of five minutes turned the whole map grey until each road was inspected again.

| Evidence of the gap's length | Why not |
| --- | --- |
| The stores' wall clocks | A power cut is just when they fail together, and one that resumes from its last saved time shows a short gap. That would give a false all-clear with nobody asked. |
| A partner's clock | A partner could then make this network's all-clears fresh, and there may be no link. |
| A field agent's steady clock | Any source's token could do the same. |
| The machines' own counters, if they did not reboot | Sound, and needs no person. But released stores saved no counter, so it cannot help the upgrade at hand, nor any power cut. Worth adding. |
| **An operator's word, which the wall clocks must not contradict** | It takes a command. |

The word is an ordinary home crossing whose round trip is as long as the bound. So no format, rule or reader changed, and a partner on release 0.2.0 reads it as any other.
A wrong answer takes both a wrong word and wall clocks that are wrong the same way. The check also stops an operator who restores last week's backup and vouches for this morning's outage.

Several stores can tell of one gap, from different eras. Only the narrowest account is offered. A request names its gap, or a retry would vouch for the one before.

**It was taken out before any release.** A crossing orders reports as well as ageing them, and cannot be taken back. Wall clocks that resume from their last saved time are common after a power cut, and then nothing checks the word.
Six hours, given as thirty minutes, made an all-clear from before the outage provably later than a partner's closure during it, if no crossing joined those two eras already. With such a crossing the order was only lost.
A sound version needs a statement of its own, which counts for ageing alone and which older partners ignore. [The patch](experiments/vouching-for-a-gap.patch) has the command, the routes and their tests.
