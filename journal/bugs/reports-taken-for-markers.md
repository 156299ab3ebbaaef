# Reports were taken for markers

**What.** The field agent acknowledged and dropped, with no log line, every MQTT message on a topic under `entente/field/`. That is a natural
place for a sensor to publish. Found by reading; see `TestAReportOnATopicBesideTheMarkersIsKept`.

**Cause.** A filter such as `#` brings other agents' markers, which were logged as bad reports. The cure for that went by the topic alone.

**Fix.** A message there is a marker only if it cannot be a JSON object.
