# Names are no dispute

**Problem.** A model acting as a state agency linked two registers of bridges, and 221 of 229 were queued, because one agency writes "Street" and the other "St". With the lists loaded hours apart, the later name set the other agency's aside.
A seeded property on random facts of names failed at its first seed: a doubt made the name `hazard-held`. A model reasoned through the options, and built the chosen ones.

| Question | Option | Why not, or why |
| --- | --- | --- |
| Which attributes | Any with no hazards, unasked | A `severity` has none, and its values do conflict. It would also change what a signed treaty means. |
| | **Those that say `descriptive`, and state `hazards = []` and `clear = []`** | Chosen. If the key emptied the inherited lists by itself, one line would make "closed" harmless in silence. |
| Keeping each text | An endless window | Nothing would go cold, so a network could not rename its own bridge. |
| | **Skip step 5, and keep the test for cold entries** | Chosen. That test reads only one network's claims, so rows still give the whole merge's verdict. |
| Which text is the value | The newest, by the usual halving | A caller's name would beat a register's after three hours. |
| | **The heaviest with no halving; ties in byte order** | Chosen. |
| Showing one's own | Another verdict in each network | It breaks the promise that equal reports give equal verdicts. |
| | **The stored row lists each network's text among its aliases, and a read picks its own** | Chosen. Rows stay equal everywhere, and search already reads the aliases. |
| An older partner | Raise every draft's format | A partner on 0.4.0 could then sign no amendment at all. |
| | **Only the new settings need format 3** | Chosen. Release 0.4.0 already answers a higher format with "upgrade it", and signing is refused until each partner has stated its upgrade. |

A revoked or unmapped source still queues a name, since that is about the source. An earlier treaty's hazard still does too, so making an attribute descriptive opens nothing in silence.

**What failed.** The drill's model read a number under `type = "text"` as a number, where the product reads it as unlisted. No earlier property had drawn that, and the model was wrong.

**Cost.** A name on which networks differ stores each other text twice in its row. A new network's example treaty cannot be signed by a partner on 0.4.0 until the new settings are taken out.
