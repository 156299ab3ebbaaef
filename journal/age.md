# Age is applied when a fact is read

**Problem.** An all-clear from before a storm stayed `clear` for ever. It must lapse on every route, while replicas and partners still agree on digests, and no clock may end a hazard.

| Option | Why not |
| --- | --- |
| Judge again when a time passes | A verdict would depend on the clock, so digests would differ between stores, and an idle network would work. |
| Write a record when a fact lapses | Millions of writes for no news, and none without a majority. |
| **The rule gives a due time, and each read compares it** | The verdict and its digest stay pure. Time can only take `clear` away. |

Where nothing proves that the due time is still to come, the fact is overdue. That includes a gap of unknown length, so after all stores were down together, every all-clear of the network's own is overdue.
It is safe and noisy. Letting an operator vouch for the gap's length would mend it.

**`until` travels in `cites`.** A new field in the row would need a new seal version, and a partner on the last release would then refuse the block, with its hazards. As a citation, it is only shown there.

**A wrong guess.** In a summary, a spare bit beside the confidence looked free for "has an end". It was not, so the unused lineage 7 is an escape instead. Summaries without `until` are unchanged byte for byte.
