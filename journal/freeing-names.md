# Freeing the names of silent boots

## The problem

Each boot of each witness is a *teller* of about 280 bytes, which stayed until a restart. A partner's imports wait once its tellers take two fifths of the heap, which at 1 GiB is 1.4 million.
Two thousand devices that reboot every four hours reach that in four months.

[An earlier attempt](bounding-facts-and-names.md#tellers-that-are-freed) failed twice over. Cached tables of runs kept every teller alive, and numbers that were used again met stale entries, which gave a wrong verdict.

## Options

| Option | |
| --- | --- |
| Keep each teller's numbers for good, and drop its names | Not built. No number goes stale, but some 50 bytes stay, so the limit only comes later. |
| Never use a number again | Not built. The tables that they index would grow with every scan. |
| A weak pointer to each teller, all the time | The earlier attempt. It costs memory and collection time even in a store with room to spare. |
| **Two generations, and a sweep that asks the collector** | Chosen. A store with room never sweeps. |

A look-up brings a teller's slab of 64 into the current generation. A sweep drops the generation before, runs a collection, and numbers afresh round whatever survived. So a teller that anything points to keeps its identity.
Only what keeps a *number* with no pointer needed care:

| Keeper | Now |
| --- | --- |
| A run's table of tellers | The cached one is void in the next generation. A cursor holds its generation, which puts off the sweep. |
| A policy's standings, and a revocation's witnesses | They are forgotten in the next generation. |
| A busy place, a fact's sessions, and a count in progress | They hold their tellers. |
| A long history's table of copies, and an audit's digest | They hash names. Both were missed at first, since they kept only a hash of a number or of an address. A history then took a new boot's report for a copy. |

The accounts have [since changed](more-names-than-fit.md). A store sweeps every five minutes while names take an eighth of its heap. Past 45%, making a teller sweeps at once, since a new treaty reads every name in seconds.

## The bound against a partner

We first thought that the account could simply follow what is in memory. But merging or judging a partition holds all of its tellers at once. A partner could then put ten minutes' worth in one partition, over and over, until that killed the store.
So each sweep counts the boots in the fullest partitions, one for each core that packs, and the account never falls below those. **Boots that each report on most partitions are therefore still bounded for good**, as in the drill's `field` workload. Sensors and crews, which report on a few things, are not.
To lift that, a later boot must spend an earlier one's claims. That changes lists of inputs, so it needs every member to upgrade.

The account of boots counted all that a partner had ever had. It now counts those of ten minutes, so a start no longer reads partners' surveys.

## Checks

A hub of 100 sensors was refused at about its 70th boot, and now makes 240 with none refused (`TestBootsThatFallSilentLeaveRoomForNewOnes`).
With slabs of one teller and a sweep running a third of the time, the short tests of `picture`, `logstore` and `run` passed, and so did a drill of two `field` storms and a new treaty. The simulation was too slow that way to finish.

## What still lasts

| Limit | Why |
| --- | --- |
| A partner's share of the disk | Nothing saved may be dropped. |
| Budgets of documents, and of statements about a partner | Every node holds them all, and a partner on release 0.2.0 would call a network that went past them overdrawn. |

## Eras are renewed

A partner could have 4,096 eras in all, or 11 years of daily restarts. Each era's newest stamp is checked again after every crossing, so it seemed that renewal would let a partner make that work endless.
But an Order relates only a network's last 2,048 eras, and a stamp of an unrelated era cannot be ahead. The check now passes over those, so an old era costs only its entry of about 16 bytes.

| Option | |
| --- | --- |
| Forget the eras that the Order has dropped | Not built. A rotation can void later crossings, and the old eras are then related again, with stamps that nobody checks. A partner could also drop eras as fast as it can sign. |
| **Keep every entry, and renew the limit evenly over each year that the store runs** | Chosen. That is 11 eras a day, and a flood gains 64 KiB a year. Unused room is not saved up, and a restart renews nothing. |

Two more renewals were thought through, and not built.

- **Budgets of documents** could grow by the least number of yearly statements that any member has signed. That reads no clock in a check, and a member on an earlier release would hold it at zero.
  But a member can void its own statements by a rotation. The budget would then fall, and it could make an honest network overdrawn. A lasting kind of document needs the root key, and so an operator, which is what `budget_scale` is.
- **The disk's share** could grow with time. But what it gains is home's own half, which could never be taken back. It does follow the disk's size, so a larger disk renews it with no command.
