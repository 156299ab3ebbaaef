# Two histories in one bulletin both got in

**What.** A partner that sent two overlapping blocks of one log together had both applied, with no alarm and no evidence. The larger replaced the
smaller on disk, whose records stayed in the counts and the picture until a restart.

**How it was found.** By reading `admit`. `TestTwoHistoriesOfOneLog` fails without the fix.

**Cause.** Each block was checked against what was held, and neither was held yet. Concurrent fetches had the same gap.

**Fix.** A block claims its lacking positions from check to storage, and one that overlaps waits its turn.

The same test then showed 16 fetches of the second history in two minutes, as each offer of it backed off separately. A known fork now goes
straight to the longest wait.
