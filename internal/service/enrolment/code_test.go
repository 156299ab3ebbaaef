package enrolment_test

import (
	"errors"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestACodeExpiresUnlessItHasBeenRedeemed(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	api := l.Operator("norvale")
	issue := func(name string) string {
		codes, err := api.Codes(t.Context(), []client.Enrolment{{Name: name, Role: "reader"}})
		if err != nil {
			t.Fatal(err)
		}
		return codes[0].Code
	}
	redeem := func(code string) error {
		_, err := api.Redeem(t.Context(), client.Redemption{Code: code, Secret: "0123456789abcdef"})
		return err
	}
	used, unused := issue("used"), issue("unused")
	l.Do("advance", "700h")
	if err := redeem(used); err != nil {
		t.Fatalf("after 29 days: %v", err)
	}
	l.Do("advance", "48h")
	if err := redeem(unused); !client.Refused(err) || !strings.Contains(err.Error(), "expired") {
		t.Errorf("after 31 days, a code gave %v", err)
	}
	if err := errors.Join(redeem(used), redeem(issue("unused"))); err != nil {
		t.Error(err)
	}
}
