# Jitter was taken for a full link

**Found by** `TestBacklogFillsALinkOfLongRoundTrips`, which wants 80% of the link and failed 2 times in 48. Most runs got 83 to 84%, and the worst seen 70%.

**Cause.** A trace of every echo showed the slow runs stepping back at 420 kB/s on a link of 625, for a queue of 15 to 17 ms that was not there. That link has 20 ms of jitter, and two or three
soundings in a row are now and then late by chance. Each false queue also made the pacer surer of its ceiling, so it crept more slowly, and met the next one before it had got away. One run took 50 s to find the rate.
The pacer's own test missed it: it had no jitter under 45 ms, and measured only the second minute.

**Mend.** A cut takes a round trip to show, so the next few soundings left at the old rate. A real queue would hold those up too. If one of them meets none, the cut is taken back.
That is done only for a queue of up to twice the aim. Asking for more late soundings in a row was not tried, since it would answer every real queue later.

| | Before | After |
| --- | --- | --- |
| The test: failures; share | 2 in 48; 74.4–84.5% | none in 112; 82.5–84.3% |
| Modelled starts under 90% in their second 10 s, of 100, with jitter of 15, 20, 30, 45 and 80 ms | 1, 19, 37, 32, 15 | 0, 0, 3, 3, 6 |
| Real packets, `satellite`, 12 runs of 60 s: share; dropped; the trickle's 99th percentile | 74–89%; 0.5–8.0%; 1.2–6.1 s | 85–90%; 1.2–7.7%; 1.3–6.0 s |
| The same on `thin` | 45–81%; 3.1–8.4%; 2.0–5.0 s | 56–80%; 3.4–9.4%; 2.6–6.4 s |

Real packets show no clear change. The five slow `satellite` runs before were all in one process, and started slowly, so the machine may be to blame. `thin` averaged 70% both ways,
and in one run after the mend a message had not come 8 s after the end. No whole merge has been timed with it.

`TestJitterDoesNotEndAStartEarly` holds the mend. With more jitter a few starts are still slow, and the worst had 26% of the link.
