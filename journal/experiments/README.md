# Experiments

These are trials that the journal's entries refer to. They are a record, and are not kept building.

The folders all built and passed the linter at `df37a1cc`, so check that commit out to run one. A patch inside a folder belongs to the commit that added it. Each patch applies to the commit beside it. That is where it was added, or else the nearest before that takes it.

| Patch | Applies to |
| --- | --- |
| `audit-lines-together.patch` | `566e4e53` |
| `breathing.patch` | `0d6466e0` |
| `claims-in-whole-bytes.patch` | `53753752` |
| `eras-parted-by-gaps.patch` | `b8c3c24e` |
| `fence-the-tail-in-a-merge.patch` | `022c743a` |
| `first-replica-first.patch` | `c948d7e4` |
| `head-without-strings.patch` | `22d3ca39` |
| `hold-early-repeats.patch` | `86e5f985` |
| `idle-cores.patch` | `92acd741` |
| `judging-in-stages.patch` | `b1c29a27` |
| `kernels.patch` | `d618f9a3` |
| `lapse-behind-a-crowd.patch` | `ef412895` |
| `mirror-passes.patch` | `5216c1e9` |
| `mirrors-ahead.patch` | `28472cfd` |
| `nice-bulk-work.patch` | `1b56cfda` |
| `no-judging-in-a-rush.patch` | `69f1528c` |
| `one-stores-share.patch` | `0d6466e0` |
| `recent-tellers.patch` | `6db260e3` |
| `relations-in-one-object.patch` | `c01d3ca2` |
| `repair-beside-a-queue.patch` | `f94557d3` |
| `shorter-decoding-loops.patch` | `b927ba32` |
| `slower-beat.patch` | `236e91e3` |
| `small-joins-in-a-rush.patch` | `f1bc7427` |
| `status-as-bulk-work.patch` | `b8c2ff80` |
| `vouching-for-a-gap.patch` | `28edad10` |
