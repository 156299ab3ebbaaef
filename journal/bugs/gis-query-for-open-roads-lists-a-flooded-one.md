# A GIS filter for open roads listed a flooded one

**Found by** a model acting as tester, on real processes.

**How it showed.** With `value = 'open'`, GDAL showed as open a road that the same layer had under 120 cm of water. `stale = 1` gave every row.

**Cause.** GDAL hands a filter on a column to the parameter of that name. That was applied before the fact of a thing was chosen.

**Fix.** The layers choose first, and filter after. The definition lists `allow_stale` in place of `stale`, which is still taken.

**Test.** `ogc` `TestAFilterChangesNoFeature`.

**Cost.** A filtered layer of things has fewer features. For every closure, filter `facts`.
