# Formulas are checked by an evaluator of our own

## The problem

A workbook's stored results are compared with what its formulas give, since a program may have changed the inputs. Excelize did the working out, and its agreement was taken for proof.
But its `IF` is true only for exactly 1, an empty criterion matches no blank, a range compared with a value gives 0, and a function that it lacks is an error that `IFERROR` catches.
Each of those falls to the last branch, which is usually the old "open". Of 100 everyday formulas that a model tried, it also refused 22 right results.

## Options

| Option | Why not |
| --- | --- |
| Respell more forms for the library, and allow a list of functions | Two respellings were there already, and one took cells' formats away. The faults lie in operators and coercions, which no list of functions keeps out. Not built. |
| Refuse every formula | Workbooks that load today would stop. Not built. |
| **Evaluate a known subset, and refuse the rest** | Chosen. Only our own code can make "I do not know" an outcome that no formula catches. |

## What was built

Package `formula` has the operators and about 60 functions. Its test puts 15 awkward cells, such as a blank, `"12"`, `""` and `#N/A`, into each place of about 150 forms.
LibreOffice 7.4 worked out those 11,248 formulas, and its results are kept in `testdata`. Each must come out the same, or be refused. About 85% are worked out.

The first build disagreed with LibreOffice on over 200, most of them on which of two errors wins. The others were `SWITCH` across types, wildcards against what is no text, and a text that finds a number.
All became refusals, or an error of no stated sort. Excel was not at hand: where it is believed to differ from LibreOffice, as on whether TRUE equals 1, the formula is refused too.

## Cost

A formula with any other function, which Excelize may have had right, now needs its workbook saved as CSV. The package has about 1,600 lines, and replaced about 350.
