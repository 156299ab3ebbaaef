# A witness is stored inside the boot

## The problem

Two sensors behind one MQTT agent were one source and one boot, so the second's "open" superseded the first's "flooded", and the fact had
one input. Pruning reads no policy and runs as records arrive, so the difference has to be in the record.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Enrol a source for each topic | The agent would need an operator's rights, and revoking it would not cover them. |
| A longer source name, `agent/topic` | Any such name may already be enrolled, and every check of revocation would need to split it. |
| A new field in the record's extras | A new row format, block format and seal. Sessions are numbered by teller, so every reader of them would have to look at the extras too. |
| A boot for each topic, by convention | A source's later boot replaces its earlier one, and any convention may already be someone's boot. |
| **The boot, the byte 0xff, and the witness** | 0.1.0 refused a boot that is not UTF-8, so no stored boot has that byte. |

No stored format changed, and a report with no witness has the id that it always had. Only five places rebuild or compare a teller's stored
names; they use `Teller.JoinedBoot`. Everything else sees a plain `Boot`.

The witness is a field of the observation, not of the batch. An agent with a thousand topics would otherwise send a thousand batches.

## Weight

A token can name any number of witnesses. They are all of its network and class, so the treaty's `cap` already holds them to 1.5 times one report
in the example, which is below its margin. Weighing them as one was considered, and not needed.
