# A stated time, with no wall clock in charge

## The problem

Four faults had one root: the stamp believed a single reading too much, or threw it away.

- A device fetched a token and then sent a six-hour-old "open". Its own readings said so, yet the token became the lower bound, and the report set aside a newer closure.
- An importing machine that was 40 minutes slow made an old row later than a closure.
- A gauge that dated its readings lost its token, and so its 180 cm lost to a 5 cm of the day before. Without the date it won.
- A radio message that was typed in late could only be stamped now.

## A date needs some wall clock

| Place it by | Wrong when |
| --- | --- |
| The sender's clock, as 0.1.0 did | The sender's clock is wrong |
| The era's labels | The stores' clocks were wrong at its founding |
| Neither, so no lower bound | Never, but no row of a file could replace an older one |
| **Both, covering the two places** | Both are wrong the same way |

With right clocks the last costs nothing. With one wrong by 40 minutes, stamps are 40 minutes wider, and facts get queued instead of misordered.

A sensor's date is weaker than a file's, for which a mapping states an accuracy. A sensor with a dead battery dates its flood 1970, and believing that
would set the flood aside. So `dated` never lowers `latest`, and only lowers `earliest` from what the undated report would have had.

`age_seconds` was first going to be a recipe: read the network's time, subtract, and state an accuracy. That fails in an agent with no link, and splits
batches. As a field it passes through outboxes unchanged.

## A wrong guess

The first version dropped the lower bound whenever `sent_at` less `observed_at` exceeded the token's age. The audit's copy of the documented example
batch then lost its bound: its fixed readings are 2 s apart and its token is fresh. A clock that steps forward before sending looks the same. Where the device says
when it got the token, that now decides, and the age of the report counts only where it does not.

## Slew

`CLOCK_MONOTONIC` follows a time daemon's slew, up to 8% under chrony, against the 200 ppm that stamps assume. Stores that share a daemon slew together,
so the median does not help. `CLOCK_MONOTONIC_RAW` is not slewed but stops in a suspend. The counter adds `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`, which
is the time in suspend. Those three system calls took 1.3 µs on a busy virtual machine. The test feeds it a kernel that slews and sleeps;
no real daemon was run.

## Across a power cut

Two ways to measure the gap were left unbuilt. A partner's clock may have run through it, but then a partner could age this network's closures until
something answered them. The machine's uptime survives a restart of the processes, which is all that `entente fault kill` does, so it would pass the test and do nothing in a real
power cut. The age is shown as unknown instead. It is known exactly when the eras are related in both directions.
