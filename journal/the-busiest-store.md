# The busiest store

On 499 machines, [ten storms had not merged after 600 s](a-thousand-machines.md#why-ten-storms-did-not-merge). The importer of the busiest partition had all but stopped.
One store's share of that merge, on one machine, stops in the same way once it has taken a summary. Each read of a busy fact then fetched 10,000 inputs, and threw them away.
