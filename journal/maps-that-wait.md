# A map waits for its stores

A new store's folder exists only once its map is signed, and the map was in force at once. Adding three stores to three left half of the partitions with no majority.

| Option | Outcome |
| --- | --- |
| Refuse a map whose majorities need new stores | Not built. One store could never grow to three |
| Make the folders with one command, and publish with another | Not built. It breaks scripts, and a map also gets in by a new store's folder |
| **The map waits until a store has found majorities that answer and can write** | Chosen |

That store signs a `settled` document with `begun` in place of `map`. So it spreads, is budgeted and is signed again like the rest, and a partner on an earlier release passes over it.
Maps that earlier releases signed have no `waits`, and keep their old rule.

To call off stores that never come, a later map may begin in place of one that cannot. Two stores might begin both at once. They are then [rivals](rival-maps.md) in all but version:
the higher is in force, and copies from a majority of the other. A rival that names dead stores now never begins.
