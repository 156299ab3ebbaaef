# A thousand machines

## Questions

One machine of 32 cores gives each of 512 stores a sixteenth of a core, and [no merge ended there](many-stores.md#the-rehearsal). It leaves these questions.

For a tenth of the machines, with 32 stores a side and each store's load as in the large runs:

1. What does a store with a whole core, and real packets, spend it on in a merge? Which stores are last, and why?
2. Do uploads in two hops keep their rate to the end of a storm?
3. How long do the drill's own steps take? The large run must be planned from them.

Only then, for 999 machines, [the five questions](many-stores.md#questions-for-many-machines) about 256 stores.
