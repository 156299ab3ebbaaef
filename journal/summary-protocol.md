# How a summary crosses a link

The rule and the codec showed that a ninth of a backlog's bytes give all of its verdicts. This is about the rest: who makes
a summary, of exactly what, and what a replica may claim for it.

## Breaking the plan before building it

The plan had the origin make a summary from its picture when a watch opens, send patches as its picture changes, and the importer
fetch a partition again whenever its exporter changed. Each fault below was thought through against that, and not run.

| What happens | What broke | What was done |
| --- | --- | --- |
| A write lands while rows are made | The picture has no exact frontier to name, so an honest origin's rows cannot be compared with its history. | Rows are made from the logs, at a stated cut. |
| The exporter dies midway | Its successor holds another frontier. On a thin link that flaps, a partition might never finish. | A piece is a function of its scope and the policy. Any replica makes the same bytes, and a fetch resumes at the byte. |
| The origin chooses the cut | An imported block cannot be cut, and news arrives in blocks that end wherever a bulletin did. No patch could be checked. | The importer chooses the cut, from the offers, so its blocks end there already. It costs one round trip. |
| The origin joins blocks after offering them | It sent a block whole if under 2% of it was not asked for, which reaches past the cut. | It never sends past the end of a span. |
| A patch overtakes its piece | Pushed patches need an order across streams and exporters. | Patches are pulled, one at a time for a partition, and name the state of the chain. |
| Two stores import one partition | Two chains, each right, mix into a wrong one. | A replica judges one chain, and replaces it only with a better one. |
| A replica refills, or lags | A point passed on from a peer claims what this replica does not hold. | No point is passed on alone. A replica works its own out from the pieces and records that it has. |
| The policy changes between two tiers | A thing moves from one tier to the other, and is in neither. | The chain then has no basis, and no point. Its replacement comes as one piece, so the old rows stand until then. |
| The origin loses part of the cut | The summary never retires. | It is given up once the import point passes its own. |
| A liar changes its policy after lying | The rows can no longer be made again. | A replica keeps the policy under which a chain matched. That does not outlast a restart. |
| Every thing has one report | The summary is as large as the history. | The request says how many bytes are too many. |

Once the importer chose the cut, the origin needed no state at all, and the check for lies became "make it again and compare".
