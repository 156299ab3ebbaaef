package nodefolder

import (
	"testing"
	"time"
)

func TestRepairAfterNeedsAUnitAndBounds(t *testing.T) {
	const store = "format = 1\nnetwork = 'norvale'\nnode = 's'\nrole = 'store'\nlisten = ':1'\ndata = 'd'\nrepair_after = "
	if c, err := ParseConfig([]byte(store + `"2h"`)); err != nil || c.RepairTime() != 2*time.Hour {
		t.Errorf("two hours are read as %v, %v", c.RepairAfter, err)
	}
	for _, bad := range []string{`0`, `900`, `"900"`, `"1s"`, `"-1h"`, `"never"`, `"9000h"`, `true`} {
		if _, err := ParseConfig([]byte(store + bad)); err == nil {
			t.Errorf("repair_after = %s is taken", bad)
		}
	}
}
