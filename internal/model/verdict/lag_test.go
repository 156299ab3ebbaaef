package verdict_test

import (
	"fmt"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

func TestWhatIsPlainlySupersededIsSuperseded(t *testing.T) {
	t.Parallel()
	spotted := false
	eachWorld(t, func(_ *world, records []record.Record) error {
		for i := range records {
			for k := range records {
				if y, x := verdict.ClaimOf(&records[i]), &records[k]; y.PlainlySpares(x) {
					if spotted = true; !verdict.Spares(&y, new(verdict.ClaimOf(x))) {
						return fmt.Errorf("record %d does not supersede %d", i, k)
					}
				}
			}
		}
		return nil
	})
	if !spotted {
		t.Error("no record was plainly superseded")
	}
}
