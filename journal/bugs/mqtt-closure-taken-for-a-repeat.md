# A closure was taken for a repeat

**What.** With Mosquitto 2.0.11, a sensor said closed, open, closed, and the network ended on "settled, open" in two ways. Through a bridge with
`try_private false`, closed and open were each held twice, and the replay was dated as new.

| Route | Cause | Fix |
| --- | --- | --- |
| The broker is killed between the last two messages | It goes back to its saved packet ids, so the new closure had the old one's id and content, and came in the backlog | An unflagged packet is a repeat only if its original may have been queued. One that was sent at once can be saved only as in flight, and comes back flagged |
| The closures are retained and the reopening is not | On the wire this is a bridge's replay, which was dropped for ever and in silence | It is kept aside as an error, and taken if the sensor still says it 10 minutes later |
| The bridge flags only its replays as retained | They were compared with the last retained message alone | They are compared with the topic's last of either kind |

**Not chosen.** The second could be settled by taking hazards and dropping all-clears, but a source may not read the treaty.
