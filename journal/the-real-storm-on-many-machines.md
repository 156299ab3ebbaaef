# The real storm, with a machine for each store

## Questions

On one machine of 32 cores, six stores, their gateways and the field nodes share the cores, and [the stores mostly compute or wait for one](where-the-time-goes.md). So that machine cannot tell whose work is whose. It leaves these questions about the full real storm, which is `--workload field --linked 1` under traffic.

1. When each store has eight cores of its own, and its calls cross a real network, how far is the merge from the wire's time, and do the stores still compute, or do they wait for each other?
2. What grows faster than the storm, and so does not show in an eighth of it?
3. Does it keep within `--memory 2GiB`?

Seventeen machines are the fewest on which the drill gives each node its own.
