# When an import mends a file, and when it refuses

Each of these was read wrongly, or refused, by 0.1.0. The test was the same each time: is there exactly one thing that the file can mean?

## Coordinate systems

0.1.0 ignored a file's `crs`. Metres were refused without a reason, and degrees on the Tokyo datum landed some 450 m off.
PROJ needs cgo. We compared `github.com/wroge/wgs84` with `gdaltransform` on up to 23 points of each system's area (for UTM on
WGS 84, six zones):

| Systems | Worst error |
| --- | --- |
| Web Mercator, Lambert conics, EPSG:3035 | 0.5 m |
| German Gauss-Krüger | 3.7 m |
| UTM | 8 m |
| Austrian and British transverse Mercator | 38 m and 43 m |
| California Albers | No number at all, so it is left out |

The library's inverse transverse Mercator raises a term to `3/2`, which in Go is 1. That explained these errors, and
[it is now allowed for](bugs/grids-land-45-m-off.md). Any other system is refused by name.

JSON may name its system after its rows, so such a file is read twice. Converting later, from the working file, would have split the checking of a location in two.

## Lost signs

A point is a stray if it lies 15° outside Tukey's fences of the file's points. A nearer limit would take Brest for a lost sign in
a list that is mostly around Lyon. A stray is moved only if exactly one change of sign or swap puts it within a degree or two of another row.

Over 14 agency files, nothing was moved and ten points were listed. One is a real mistake, a Washington bridge at latitude 0.65. Nine are
shelters in Idaho, Alaska and Samoa, in lists that are mostly Florida. That is why a stray with no mirror image is reported where it is, and not left out.

## Totals

A name does not settle it: "Total Wine" and "All Saints" can be shelters. A row with such a name is passed over only if it has no place and each
of its numbers is the sum of the other rows, or of those since the last total.

## Formulas

Programs that write workbooks leave a formula's result empty, or, as XlsxWriter does, 0. The second was imported as no free beds.
The workbook library can calculate, but it lacks functions, and `NOW()` would become the time of the import. Its result is used only to confirm
a blank or a 0. Otherwise the row is refused.

## Edited exports

An edit to an export became a repeat, which weighs nothing. The importer cannot look the original up, as a source may not read the
picture, and a fact's value need not be its leading input's. So each exported row has a checksum, and a row that fails it is the loader's own word.

## Other ways of saving a file

We wrote 313 variants of six CSV, GeoJSON, JSON and XLSX samples, as people and programs save them. None was misread in silence. One
refusal was needless, of a status typed in full-width letters, and words are now folded as the rest of the product folds them.
