# Tests of real nodes run by themselves

**The problem.** CI refused three submissions of four, for seven different tests, though two of them had just passed it twice. Five of the seven ran real nodes. A model counted about 300 such tests, so nine runs in ten pass only if each fails less than once in 3,000. They ran beside the compiler, the simulation's seeds and the simulated tests, and shared the machine's loopback ports.

| Option | Outcome |
| --- | --- |
| Retry a test that fails | Not tried. It hides the product's races, and two of the seven were such. |
| Lower the priority of other work, and limit the clusters at once | In use already. Only three packages gave way, and the compiler did not. |
| A build tag for tests of real nodes | Not tried. They share files and helpers with simulated tests, and a test that nobody tagged would go unnoticed. |
| Read the skips from `go test -json` | Not tried. Tests that run in a process of their own, or in shards, pass their output on as text. |
| `TakeTurn` lists the test and skips it, and a script runs the list | Chosen. A test can be skipped only by being listed, and the script fails unless each line passed. |

Each listed test gets a process and a network namespace, so no port can clash, and a panic ends only that test. The rolling upgrade compiles a release and then times every call, so it runs alone.

**A wrong guess.** The last refusal was put down to load, or to a race in the console. It was [a race in the tests' own proxy](bugs/tests-proxy-cut-an-answer-short.md), which load only makes likelier. Its cause stood in CI's log, far from the failure's first line. CI now ends with each failure's first lines, and a browser test puts its failed requests there.

**Not done.** A turn does not weigh a test's processes or its browser. Some tests still sleep in place of awaiting a state, and some race a passing one. Small tests in real time that start no node still run beside the simulated ones.
