# Two maps of one version

Two copies of a network's folder can each sign map 2. Release 0.1.0 kept whichever a store saw first, and fenced by number, so the two passed each other's fence.
A model of four stores had compared three rules: by number gave two winners of one name; by digest left the stores split for good; *the highest is in force, and
copies from a majority of every map since the last settled one* was safe. It had run nowhere else, so I tried to break it before building it.

| Attack | Result |
| --- | --- |
| The lower rival takes writes, and the higher never hears of it | Holds. Each must fence a majority of the settled map, those share a store, and a witness hands over its documents before it is counted |
| The lower one settles, or even has a successor, first | Holds, by the same shared store |
| **The word of a rival comes with the witness** | **Broke the first reading.** The model learns and concludes in one step. A real round of repair fixes its layout first, and the map in force is the same afterwards, so it would conclude without the rival. A round is now void unless the whole list of maps is unchanged |
| **A `settled` of 0.1.0, which has no digest** | **Broke it.** Read as "any map of that version", a late, higher rival is in force and settled at once, with nothing copied. It is read as the lowest, so stores copy from too many at worst |
| Rivals that differ only in gateways or addresses | The digest covers only where partitions are, so they are one map to the fence, and a partner's roster has the same id |
| **The higher rival names stores that are dead** | **Safe, but it can stop writes,** and a third map must copy from it too. So a known rival is refused when published, and withdrawn from its folder. If one gets in by a node's folder, it now [never begins](maps-that-wait.md) |
| A store's `Copied` is a version | It became the ordered id, version then digest in one integer, so the comparisons stayed as they were |

These were reasoned from the code. The scenario `TestRivalMapsLoseNothing` then ran the rule under load, with one store cut from most others and
the second map arriving from 0 to 5 s after the first. It passed 100 seeds, but so did 58 of 60 with the copying from rivals taken out
(the other two met a fault of the harness). Rivals that each replace one store overlap too much, and the lower settles within moments. So it proves little about that step.
`TestAMapCopiesWhatWasSavedUnderItsRival` replaces two stores, and cuts the network between the lower map's fence and its settling. It loses a saved report without the step.

## New addresses are not a map

`node move` was first planned as the next map, with the same placement. But a map waits until the last is settled, and stores at unknown addresses settle nothing:
a site that is evacuated during a move would be stuck. Addresses are a document of their own, laid over every map.
