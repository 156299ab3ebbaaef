# A location with a null member would have crashed every replica

**What.** Applying a report whose location was `{"type":"GeometryCollection","geometries":[null]}` panicked. A stored
record is applied again at every start, so one such report from a partner would have kept a partition's stores down.

**How found.** A table of malformed geometries in `TestAThingIsWhereItsBestReportSays`, before the code was first committed.

**Cause.** `paulmach/orb/geojson` v0.14.0 dereferences the members of a collection while it unmarshals them.

**Fix.** The picture needs only one point of a geometry, so it reads plain JSON lists and checks each step.
