# A store in parts

## The problem

`Store` had 447 methods, and nobody could change or test one part of it alone. It lay in `cluster` but imported `federation`, so the test of layers needed an exception.

## What was done

Each part became a package with its own state, in commits that changed no behaviour. A part is given the few functions that it needs, and never the store. `Store` now has 91 methods.

| Option | Outcome |
| --- | --- |
| Types inside `store` that each hold a `*Store` | Not chosen. The count falls, and every part can still reach everything. `store.Archives` is such a type, since its queries run where the data is. |
| Parts above the store, which call it | Chosen for `service/backup`, behind an interface. For the others the store would have had to export its insides. |
| **Parts below the store, which it assembles** | Chosen for the rest. |

The store then only joins `cluster` to `federation`, so it got a layer of its own above both, and the exception went.
The read barrier moved with it, as it waits for summaries too, and so did the hand-over, which uses the barrier's calls.

## What it cost

Some parts take ten functions or more, which shows where they are still entangled. Most are still tested only through whole stores.
`metadata.State` has 182 methods and the verdict's `hearing` 164, so the aim of 150 for every type is missed.

## The store's tests

In one process they took 357 to 440 s, and kept about five of 32 cores busy. We did not find what they waited for. Dealt out to eight processes of four cores, they take about 130 s.
