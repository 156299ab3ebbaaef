# A feature's own id or type filled in for a property

**What.** A GeoJSON row that omitted the property `id` was given the feature's own, often a row number, and so reported on another thing. One that omitted `type` read as `Feature`.

**Found by** a model, reading the code.

**Cause.** Each row fell back by itself from its properties to its members.

**Fix.** Once a feature has had a property `id` that is not its own, a row that omits it has no id. If such a row came first, the file is refused. `Feature` is read only by an attribute whose `values` list it.

**Test.** `TestAFeaturesOwnMemberFillsInNoProperty`.

**Cost.** That refusal, as a file is read once; `properties.id` avoids it. A file in which every row omits the property still gives the features' own ids.
