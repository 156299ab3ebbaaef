# Quick and steady tests

CI took 14 to 21 minutes on 32 cores, and had failed by chance. A review blamed the simulation, whose tests ran in a row.
I timed every package first, on four cores of a busy machine. Processor times are the figures to trust. Wall times are up to three times too long.

| Package, at `1d8e3fed` | CPU seconds | Longest serial path, before | After |
| --- | --- | --- | --- |
| `store` | 1,526 | Its longest test, 55 s | The same; its worlds are skipped under `-short` |
| `verdict` | 1,105 | **All of it: 872 s** | Its longest test, estimated at 60 s |
| `sim` | 506 (after) | All of it: 807 s in the review | Its longest story, 68 s |
| `drill` | 288 | All of it: 191 s | Its longest test, 63 s |
| `test/audit` | 191 | All of it: 116 s | The same |
| `cmd/entente` | 175, and now 98 | All of it: 345 s | Its longest test, 39 s |
| `api` | 127 | 93 s | Its longest test, 32 s |
| `console` | 98 | Its longest test, 56 s | The same |
| `query` | 57 | All of it: 68 s | Its longest test, 8 s |
| `test/compat` | 50 | All of it: 69 s, and longer with each release | Its longest test, 22 s |

So the longest path was in `verdict`, which nobody had timed. Its properties shared one global judge, on purpose, so that scratch left
from one fact would show in the next. Now each test reuses a judge of its own, over some 16,000 facts.
Two fifths of its time was the collector's. A sample took 40.2 and 38.7 CPU seconds with `GOGC=100`, 21.8 and 23.7 with 400, and 19.6 and 22.0 with 1000, which needs twice the memory. It uses 400.
The same setting gained nothing in `store` (31 s against 34 s, one run each). Its time goes to idle stores that compare their partitions in simulated time.

`go test -short` takes 584 CPU seconds, without linking. It draws a quarter of the verdict's facts. With a tenth, a property rightly complains that it never met its case.

A seed of `sim/run` takes 14 CPU seconds (the mean of 24), and not the 3 that the docs said. All of CI comes to about 8,000, which is an estimate: five minutes on 32 cores, and seventy on two.

## Thresholds

The simulation shrank thirteen constants by patching their text.

| Option | Outcome |
| --- | --- |
| Fields of `store.Config`, like the picture's limits | Not built. `SmallBlock` alone is read in about 20 files, some of them with no store at hand, and tests build stores from zero values. A new use of the constant would silently not shrink |
| Global variables | Not built. Parallel tests would race, and a node in service could be changed |
| **One package of constants, and a build tag** | Chosen. One line changed in each file. It costs a second build, as the patches did |

A mutation must stay a patch, or a node would carry a switch that turns a safeguard off. It no longer names a file, so moves and splits leave it alone. A rename still breaks it, and a short test says so.
A marker comment beside each safeguard would survive renames. But four of the eleven change more than a condition, so it would need a language of its own.
Each mutation used to build all four variants. Now the seeds of one variant come first, and `no-sync` and `no-drift` were each noticed within its first eleven seeds.

## Stories in processes

`cryptotest.SetGlobalRandom` forbids `t.Parallel`. Dropping it would take the keys out of a seed's control, so each story runs in a new process of the test binary.
The parent demands the child's own line of success, since a pattern that matches no test also exits with 0.

## Real deadlines

`go test` runs a package on each core, and in each a test for each core. With every test parallel, that could be hundreds of clusters.

| Option | Outcome |
| --- | --- |
| `-p` and `-parallel` in CI | Not built. The plain command would stay unsteady, and the tests that only compute would slow too |
| Wait until the load is low | Not built. Another program's load would stop the tests |
| **A lock on one of as many files as there are cores** | Chosen. It works across packages, and the kernel frees a dead process's |
| **A lower priority for `store`, `verdict` and `sim`** | Chosen too. They fill every core, and keep no real deadline |

Turns can deadlock in principle: a test holds one while its parallel subtests wait for places, and those are held by tests that wait for turns. So a test goes on without one after five minutes.
CI's simulation first had the lowest priority. But a seed counts as stuck after five real minutes, and at nice 19 it may get a seventieth of a core. It has 10.

Parallel tests bring a race of their own. Between fork and exec, a child has a copy of every descriptor of its parent. So a port that one test had probed and closed, or the lock of a lab
that it had closed, could still be held while another test started a node. Listeners are now shut down, and locks released, before they are closed. I found this by reading, from a like bug in the simulated link.

The old releases' ports are signed into their maps. Each such test now has a network namespace, and where the system refuses one they take turns as before.

## CI

`go build` links the program each time, for some seconds, and seventeen tests of the command each did so. `go run` keeps what it links, so `go run -exec cp` installs it.
A clone in a new folder shared no compiled package with the last, since the folder is part of the cache's key. `-trimpath` takes it out.

The review proposed to lint `journal/experiments` only when it has changed. But it imports about 25 of the product's packages, so almost any commit can break it, and a fresh clone does not know what passed last. It is always linted, beside the other quick checks.

## Left as it was

One test of the console sleeps for ten seconds, so that its reports are not sent as news. I found nothing to await that is sure to mean the same.
The audit's four labs run in a row and take no turn, so that the audit shares no code with the product.

## After release 0.4.0

A CI run failed on three tests, and none had a loose limit.

| Test | Cause | Remedy |
| --- | --- | --- |
| Two labs, in different packages | One stopped and resumed on the same ports, and the other took them meanwhile | A lab that resumes has a network namespace |
| A merge's estimate of its time | The product added up the stores' rates | [Mended](merges-from-checkpoints.md) |
| Calls of a read, 3 runs in 99 | The read had met a record that a store had just saved for itself, and rightly confirmed it. A stack printed at each such call showed this in one run of 100 | Calls about home logs are counted apart, and bounded |

The simulation's watchdog went by the wall clock. Under a load of 270 it ended a story that was about to finish. It now goes by processor time, and by whether any is still being used.

**The short tests** took 907 core-seconds, of which `verdict`, `query`, `picture` and `fieldagent` took 556. They now draw a quarter as many random facts as they did, and leave fourteen slow properties to the full run. Four of the simulation's stories join them, for 51 core-seconds.

**Mutations** each had a build of their own. A mutation is a piece of text, so it cannot simply be put behind a flag. Instead the function that has it begins with a changed copy of its own body, in a closure, and an environment variable chooses. One build now serves all of them. A trial starts with one seed and widens, since most mutations are noticed by their first.
Two mutations had been missing from CI's list; a mutation now names its own scenario, and CI runs all.

**Where the full run's time goes.** On a cold cache it took 1,005 s on 32 cores, which misses the aim of 15 minutes. The tests took 12,200 core-seconds: `store` 5,000, `fileimport` 1,900, `sim` 1,000 and `verdict` 700. The 100 seeds took 1,800 more. The tests begin only after 460 s, because they must not overlap the drills.

## A second run that failed by chance

The next CI run failed three other tests, on a commit that had passed an hour before. Each had a cause of its own, and one was in the product.

**A store took 60.1 s to start.** Its files showed that it did nothing for a minute, ignored a `SIGTERM` at 59.7 s, and then started in the usual half second. My first guess was huge pages, since the kernel compacts memory to find them. But a minute is exactly how long the Go runtime's monitor thread sleeps while the world is being stopped.
By `reentersyscall` in Go 1.26.8, a goroutine looks for a pending stop, and only then marks itself as in a system call. If a stop begins between the two, it waits for that goroutine, no signal is sent to it, and the monitor that would take its processor is asleep until the next timer. A lab's node started a blocking read of its standard input on the line before it set `GOMAXPROCS`, which stops the world, and it had no timer yet.
A small program did not hang in 24,000 starts. With that gap in the runtime widened to 100 microseconds it hung in 4 of 1,200, and in none once the pipe went through the poller. So the cause is inferred, and the remedy is shown against it. A node in service reads no standard input.

**"No majority confirms the time", in one run of three.** This was the product's, and came with [readings that cover all healthy clocks](covering-healthy-clocks.md). A store holds its callers back for a second while rounds are wide. On stores that were joined by 20 kB/s, rounds were wide and narrow by turns, every narrow one began that second anew, and a caller that missed the narrow ones was refused after two. I first blamed restarts, and then bulk calls that crowd the link; a log of each round showed that all had a majority. Each caller now counts its own second.

**The fault drill failed in 2 runs of 32.** One run had facts that disagreed with the queue, and the other had inputs that the model lacked. In the first, lost time was stated while the check was reading, so the two sides of the comparison had different policy versions. The second fits a late crossing, which I could not confirm afterwards. The check already ran again when the order of eras had changed, but only among hubs. It now does so always, and the queue is compared with facts of its own policy version. What the failed CI run had met is unknown, since its log was cut; the test now prints its problems first.

**A simulated seed failed once in three runs of a hundred.** A closure was overdue at once, with its due time at the zero of an era that had just begun. One report on that bridge had been sent for eight seconds, across the founding of that era, and the reader was in another network. By step 2 of the rule such a warning has an unknown wait until the two eras are related, which the check did not know. It now allows that for a warning or restriction that was being sent as an era began. The seed passed when run again, so the cause is inferred from its record, and no non-author has checked this change.

**Less contention.** Two hundred threads at nice 10 still take half of 32 cores from the tests that keep real deadlines, so the simulated ones now run at 19, which the watchdog can bear since it goes by processor time. A busy cluster takes about two cores, so there is a turn for every two. `SCHED_IDLE` was written and dropped, since under it a starved story could look stuck.
