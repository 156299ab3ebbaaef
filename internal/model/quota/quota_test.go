package quota_test

import (
	"errors"
	"strings"
	"testing"

	"example.org/entente/internal/model/quota"
)

func TestAnAccountWarnsAtHalfTheStricterLimitAndWaitsAtIt(t *testing.T) {
	t.Parallel()
	limits := quota.Amount{Bytes: 100}.Stricter(quota.Amount{Bytes: 200, Statements: 10}).Or(quota.Defaults(1000))
	for used, want := range map[int64]struct{ warns, waits bool }{49: {}, 50: {warns: true}, 99: {warns: true}, 100: {true, true}} {
		a := quota.Account{Origin: "tessaly", Used: quota.Amount{Bytes: used}, Limits: limits}
		if strings.Contains(a.Warning(), "tessaly --gib") != want.warns || errors.Is(a.Check(), quota.ErrFull) != want.waits {
			t.Errorf("with %d bytes of 100 it says %q and %v", used, a.Warning(), a.Check())
		}
	}
}
