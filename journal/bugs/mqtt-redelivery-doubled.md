# Killed agents doubled MQTT messages

**What.** After a kill, the field agent accepted some redelivered MQTT messages a second time.

**How found.** `TestMosquitto` queues 20,000 messages and drains them through agents that it keeps killing. On its first run,
message 54 arrived again after message 1,164.

**Cause.** The agent asks the broker for at most 256 unacknowledged messages, and so recognised a redelivery only among its
last 256. A probe showed that Mosquitto 2.0.11 keeps to that limit only until the first acknowledgement: with 10 messages
acknowledged it had sent 2,816.

**Fix.** The agent recognises a redelivery among its last 32,768 messages, half the range of packet ids, and no longer
depends on the broker's flow control.
