# What the fixes after 0.4.0 cost the merge

They put calls between networks in encrypted envelopes, salt home-only ids, change the verdict rule, and make merges from checkpoints. They were timed only together.

`drill --scale 0.03 --seed 4417 --link fibre` ran on 32 idle AMD EPYC cores, with the two builds in turn. Every check passed.

| Build | Merge, s | Link, MB | Write p99, ms | Read p99, ms | Core-seconds of the whole drill |
| --- | --- | --- | --- | --- | --- |
| `df37a1cc` | 1.74, 1.90, 1.79 | 28.57, 28.58, 28.58 | 97, 69, 66 | 67, 36, 49 | 1,355, 1,292, 1,309 |
| `6c622b31` | 1.77, 1.86, 1.56 | 28.52, 28.62, 28.65 | 73, 72, 26 | 52, 46, 15 | 1,317, 1,323, 1,296 |

No cost shows, but three runs of a merge that is this short cannot show one of under a tenth. The full storm, slow links, linked ids and many networks were not timed. The envelopes would show first where the link is not the limit.
