# A vertex at 0, 0 put a road in the Atlantic

**What.** A road in Florida was found in mid-Atlantic.

**Found by** a model acting as a tester, on running programs.

**Cause.** Only a line that lay wholly at 0, 0 was no place.

**Fix.** In a file, a line or ring with such a vertex, and another over a degree away, is a wrong location. The vertex is not dropped, since nothing says where it was. Reports sent through the API are as before.

**Test.** `TestAVertexWithNoFixIsAWrongLocation`.

**Cost.** The row is refused, unless the mapping has `wrong = "omit"`.
