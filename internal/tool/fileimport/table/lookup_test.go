package table

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"
)

func TestANarrowedLookUpGivesTheSameResult(t *testing.T) {
	t.Parallel()
	values, changed := []any{nil, "a", "A", "b", "ab", "a*", "<>a", "é", "É", 1, "1", "01", 2.5, 7, "x y"}, 0
	for seed := range uint64(60) {
		random, book := rand.New(rand.NewPCG(seed, 0)), excelize.NewFile()
		_, err := book.NewSheet("Other list")
		for _, sheet := range book.GetSheetList() {
			for row := range 12 {
				err = errors.Join(err, book.SetSheetRow(sheet, address{row + 1, 0}.String(), &[]any{values[random.IntN(len(values))], 1 << row}))
			}
		}
		err = errors.Join(err, book.Write(io.Discard))
		inputs, bad := newPrecedents(book)
		if err = errors.Join(err, bad); err != nil {
			t.Fatal(err)
		}
		result := func(formula string) string {
			return fmt.Sprint(book.SetCellFormula("Sheet1", "D1", formula)) + fmt.Sprint(workOut(book, "Sheet1", address{1, 3}))
		}
		for range 40 {
			sheet, top, rows, shift := []string{"", "'Other list'!"}[random.IntN(2)], 1+random.IntN(5), random.IntN(12), random.IntN(2)
			area := func(from, to string, shift int) string {
				if rows == 0 {
					return sheet + from + ":" + to
				}
				return fmt.Sprintf("%s$%s$%d:%s%d", sheet, from, top+shift, to, top+rows+shift)
			}
			formula := strings.NewReplacer("key", address{1 + random.IntN(12), 0}.String(), "searched", area("A", "A", 0), "both", area("A", "B", 0), "beside", area("B", "B", shift)).Replace([]string{
				`COUNTIF(searched,key)&"COUNTIF(searched,key)"`, `SUMIF(searched,key,beside)`, `VLOOKUP(key,both,2,FALSE)`, `COUNTIF(both,key)`,
				`_xlfn.XLOOKUP(key,searched,beside,"none")`, `IFERROR(INDEX(beside,MATCH(key,searched,0)),"none")`,
			}[random.IntN(6)])
			narrow := inputs.narrowed("Sheet1", formula)
			if narrow != formula {
				changed++
			}
			if got, want := result(narrow), result(formula); got != want {
				t.Fatalf("seed %d: %s gives %s, but %s gives %s", seed, formula, want, narrow, got)
			}
		}
	}
	if changed < 1500 {
		t.Errorf("only %d formulas were narrowed", changed)
	}
}
