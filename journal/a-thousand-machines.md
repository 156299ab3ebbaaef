# A thousand machines

## Questions

One machine of 32 cores gives each of 512 stores a sixteenth of a core, and [no merge ended there](many-stores.md#the-rehearsal). It leaves these questions.

For a tenth of the machines, with 32 stores a side and each store's load as in the large runs:

1. What does a store with a whole core, and real packets, spend it on in a merge? Which stores are last, and why?
2. Do uploads in two hops keep their rate to the end of a storm?
3. How long do the drill's own steps take? The large run must be planned from them.

That run passed, but cannot show what is particular to 256 stores. The fewest machines that hold them and their field nodes are 597, with one storm:

4. Does a merge among 256 end, and what does it wait for? Each store then calls 255 others over connections, and tunnels, that are not yet open.

No more than 500 machines could be had. So that question goes to 299, with 128 stores a side and half a storm.

Only then, for 999 machines, [the five questions](many-stores.md#questions-for-many-machines) about 256 stores.
