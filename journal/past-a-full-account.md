# Warnings pass a full account

**The problem.** 350,000 meters that home had room for filled an equal partner's account when they crossed behind a summary, and a crew's closure then waited with everything else.
On real processes, the partner stopped at 930,759 of 1,050,000 reports, and the closure had not crossed after 30 s. There were two causes.

## Names were charged twice

A summary names a witness with no boot, and its records name it again with one.

| Option | Outcome |
| --- | --- |
| Give an entry the teller of its witness's records | No. The summary comes first, and replicas would label one row differently. |
| Charge nothing for a summary's names | No. A partner could then fill memory through summaries alone. |
| Charge the larger of the two sets | Chosen. The sweep that frees silent names still counts both, so memory is bounded as before. |

## A full account stopped every report

| Option | Outcome |
| --- | --- |
| Let only the urgent lane pass | No. A road's closure is in the bulk lane. |
| Have the origin write warnings to the urgent lane | No. It would split most facts' histories over two logs and crowd the bridges, and a partner on 0.4.0 would not do it. |
| Fetch the summary's tier of hazards | No. It costs the very names that are short, and that tier cannot be patched by itself. |
| Save the warnings of a refused block as doubts | No. They would count as home's reports, and outlast the records. |
| Fetch, skim and store the blocks that warn | Chosen. It needs no change to the link, and what passes is the origin's signed record. |

A block is stored whole or not at all, and a closure from a cut may lie among 65,536 readings. So the importer asks for such a block again in eighths, which the origin already signs on request.
A relay cannot cut a block, so its large ones pass whole under an allowance of their own.

**What failed.** `TestWarningsAndUrgentKindsPassAFullAccount` draws a direct link, a full relay or a full member beyond one, cuts, summaries, and up to 3,000 readings around each warning.
With the same savings for a relay's large blocks as for warnings, one seed of twelve kept a closure waiting for over a minute, so those now save up sixteen times as much.
In a flood, nothing at all passed for five minutes after the first 1,100 reports. A block that a bulletin had enclosed took a turn in the queue, and then another when it was fetched. Only a fetch takes one now.

**Cost.** While an account is full, each of that origin's bytes crosses the link once to be skimmed, and again when there is room. Finding one warning in a block of 65,536 records has its origin cut that block 32 times.
A partner that floods can add 16 records a second of each of three sorts, or about 2 GB a day of large ones, past its share at each importing store. That stops at the last twentieth of the disk.

**Left.** A carried file is still refused at a full account. A relay's block of over 65,536 records does not pass, and a limit on an attribute with no `hazard_at` is no warning, since meters' readings look the same.
