# Layers that ArcGIS reads whole

## The problem

A model opened the layers with Esri's own JavaScript client, `@arcgis/core` 5.2. An overdue road looked exactly like a clear one, and with one polygon first, `things` showed none of ten closed bridges.

That client's source says why. It reads five features, and ignores the layer's schema. A property becomes a column only if it is a string or a number in one of the five, so `hazard` and `clear` never do. The layer takes the type of the first geometry, and every feature of another type is skipped with no warning. If all five geometries are null, every feature that has one is skipped.

## Options

| For | Option | Outcome |
| --- | --- | --- |
| Geometry | Recognise the client by `User-Agent`, as was done for QGIS | Impossible: it runs in a browser. |
| Geometry | A parameter that asks for mixed shapes | Not built. GDAL repeats a query on every request, so all resources would have to take it. |
| Geometry | **Points for every client, and one more collection, `shapes`** | Chosen. It deletes the test of the `User-Agent`. A GDAL script that wants shapes changes one word, and a kind's layer must now be joined with `lines` or `areas` for them. |
| Flags | Send `hazard` and `clear` as 0 and 1 | It would break every filter on them. |
| Flags | A text column named `condition` | Bridge inventories have an attribute of that name, whose column would have become `condition_`. |
| Flags | **A text column `safety`** | Chosen. It has three values, so that a style cannot miss one. The reasons are in the columns of doubts, which are now empty text in place of null. |

With the real client, both faults showed before and are gone. It has its own licence, so the project's test holds the layers to those rules of inference in its place. ArcGIS Pro and Online were not tried.
