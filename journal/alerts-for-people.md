# Alerts for people

**The problem.** In a trial, a chat got "bridge/nbi-11/0032·TO KEY BR· status is closed", with no name, area, reporter or link, and nothing said that the link was down. A model reasoned through these options, and built only the chosen ones.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where a letter comes from | The finished message for programs, so the rules for home-only reports have one place. Only names are looked up, under the same rule | A second query for people |
| How a source's words are made harmless | They go only where a chat reads no markup: Slack's `plain_text`, and an Adaptive Card's `TextRun` | The dots of the field `text`, which spoil "St. Mary's" |
| How e-mail leaves | As a transport for `smtp:` URLs, so that a rehearsal's fence, the timeout and the retries all apply | A sender of its own, which would have mailed from a rehearsal |
| How a cut is told | By a loop of its own, with its own record | As cases in the account of facts, which waits for the hook's interval of up to a day, and for a merge |
| Who is told of cuts | Only hooks for people | Every hook. A program that follows the released manual knows two types of message |

Microsoft's own parser checks the cards in the tests. Nothing checks the Slack blocks but a reading of Block Kit's rules, and neither was tried against the real service.
