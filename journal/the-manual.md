# A manual apart from the specifications

## The problem

The docs had grown to about 92,000 words on 41 pages, because each fix had added its sentence to the page of its mechanism. A model that tried the product from the docs alone, as a new user would, could deploy it.
But it found no glossary, no page for a duty officer, and nothing on how two agencies should name things. It could not follow "The newest list wins", and had to piece the recovery of a lost site together from two pages. No real user was asked.

## Options

| Option | Outcome |
| --- | --- |
| Shorten each page | Not tried again. Earlier shortening had kept every fact and dropped the connecting words, which is how the pages became hard to read. |
| Delete the exact rules, and let the code say them | Rejected. The drill's model and the audit are written from those pages, and programs rely on the limits in them. |
| Keep one folder, with an introduction on each page | Rejected. Pages would still be divided by mechanism, and a duty officer's job touches eight of them. |
| Write a new manual by role, and move the exact text beside its code | Chosen. |

The manual is about 22,000 words, leaving out the pages of figures and known issues. Look-up tables are in `docs/reference`. The whole is longer than before: the gain is in how little a newcomer must read. The specifications were moved and not rewritten, so they are as dense as they were.

## Keeping it true

- Tests run the tutorial and the runbooks. The tutorial's printed output is checked too. A runbook's test causes the accident, such as a killed store, before the block whose first line names it.
- Five references are generated by the tests that check them, so there is no second program to keep in step. The metrics come from a real scrape, which gives their types and labels. Some appear only in trouble, so the test causes that trouble, and waits for every name that the source declares.
- The alarms' meanings are in one TOML file. Putting them in each `Declare` would keep them nearer their cause, but would add text to the program that only the docs read.
- Every command and flag that a page names is checked against the parser. The treaty's examples are scenarios of the verdict's tests, though nothing compares the page's table with them.

## What running the pages showed

The deployment's rehearsal first paused a partner and resumed it at once, and then waited for ever for the merge to be listed. The cut had lasted 0.2 s, and stores look at their links once a second. The page now waits, and says why.

Even with that wait, the merge went unlisted in 2 runs of 30, and in 5 of 100 with logging. That was a bug in the product. If a store's first look found the link down, and the link then came up within a quarter of a second, two merges were saved with one beginning, and the empty one hid the other.

The tutorial failed in 1 run of 30, which was the page's fault. It read the changes while the merge was still going on, and got one of two linked ids. It now waits for the end.
After that it failed once more in 30 runs, with a merge that had ended and lacked the bridge's closure. That is not explained. It did not recur in 90 more runs, or in 126 short cuts of unlinked things.

The runbook for a power cut first picked the outage to vouch for with `tail`, which gave the oldest, and then with `head`, which failed in 1 run of 30, probably because the newest was not yet listed. That step could not be undone, and its command has since been taken out.
