# A closure that was edited in a GIS never crossed

**What.** An export was edited as a GeoPackage and saved as CSV. Its closure was saved as home-only, and the partner's road stayed open.

**Found by** a model that tested the importer with GDAL.

**Cause.** GDAL writes `false` as `0`, and any `home_only` but `false` was taken for true.

**Fix.** The column is read as other booleans are. An edited row with any other word in it, such as `FALSCH`, is wrong.

**Test.** `TestAnEditsHomeOnlyIsReadOrRefused`.

**Cost.** Where a spreadsheet translates the column, it must be retyped in each edited row.
