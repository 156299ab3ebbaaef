# A crew's phone

The console refused a source's token, had no form, and did not load offline. A crew with only a phone could not report.

## A clock in a browser

A browser has a date, which may be anything, and a monotonic timer that starts again with each page and may stop in sleep.
A `steady` batch needs only that its clock never runs ahead of true time.

| Option | Outcome |
| --- | --- |
| The date, not marked steady | A date that steps back drops the stamp's lower bound. Reasoned only. |
| The timer, with a new boot for each page | True, but a crew's "closed" and later "open" fall in two boots with overlapping stamps, so nothing orders them. Each reload also costs every store a name. Reasoned only. |
| A stored reading, with each tab taking the greater of that and its own | Wrong. A tab that opens behind an idle one reads a minute low, and the next reading by the other leaps that minute. Found on paper. |
| A stored reading that advances only between two readings by one page | Chosen. It stands still across reloads and between tabs, which only widens stamps. One boot lasts for the life of the phone's storage. |

The cost is width. A phone that slept for ten hours on either side of a report gives it a stamp of twenty. The date could narrow that, but only by being believed.

## Who may find things

A name and a place are facts, and a source may read none. Letting every source list them would have given each sensor's token the map of substations.
Enrolling crews as officers would have put home-only reports on every phone. So there is a role between the two, and `/v1/places` answers it as a partner's store would.

## Smaller choices

- Tabs take no lock to send. A frozen tab could hold one for hours, and a second sending is harmless.
- The treaty's values and the list of things were first in `localStorage`. A browser may write that lazily, and a phone that was killed soon after enrolling could have had an outbox and no values to tap. They are in IndexedDB, and the page says when it is ready.
- A QR code needs a tap after it is scanned. A preview of its link would otherwise use it up.
- The page does not share the console's chunks, so that it builds for older phones and stays small: 32 kB of script.

No real phone was tried, nor Safari. The worker asks for Background Sync where there is one, and no test shows that firing with the page closed.
