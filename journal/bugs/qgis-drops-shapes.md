# QGIS dropped closures from the mixed layers

**What.** On `things` it drew a bridge and not a closed road. On `facts` it drew nothing if the first facts had no place.

**Found by** a model, with QGIS 3.22; and again with 3.44, which rendered the layers to an image.

**Cause.** QGIS draws only the type of geometry of its first features. It draws no GeometryCollection either, which was tried.

**Fix.** A request from QGIS gets those layers as points, and an empty point for no place.

**Test.** `TestQGISGetsOneTypeOfShapeInEachLayer`.

**Cost.** The answer varies by `User-Agent`. QGIS logs a warning for each empty point. It can still type `number` as text, except on `numbers`.
