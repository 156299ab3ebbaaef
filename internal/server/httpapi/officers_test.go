package httpapi_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestNobodyElseGetsAnOfficersToken(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	home := l.Networks["norvale"]
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	officer := func(name string) client.Enrolment {
		return client.Enrolment{Name: name, Role: "officer", Authority: "Works", Level: home.Levels[0]}
	}
	for _, c := range []struct {
		name, role, request string
		status              int
	}{
		{"berg", "officer", "", http.StatusOK}, {"berg", "officer", "", http.StatusConflict},
		{"dahl", "officer", "first", http.StatusOK}, {"dahl", "officer", "first", http.StatusOK}, {"dahl", "officer", "second", http.StatusConflict},
		{"gauge", "source", "", http.StatusOK}, {"gauge", "source", "", http.StatusOK},
		{"operator (operator, as x)", "officer", "", http.StatusOK}, {"operator (operator, as x)", "officer", "", http.StatusOK},
		{"lund (operator, as x)", "officer", "", http.StatusForbidden}, {"lund (operator, as x)", "source", "", http.StatusForbidden},
	} {
		body := fmt.Sprintf(`{"name":%q,"role":%q,"authority":"Works","level":%q,"request":%q}`, c.name, c.role, home.Levels[0], c.request)
		if status, text := s.call(t, "POST /v1/sources", s.token, body); status != c.status {
			t.Errorf("%s gave %s, want %d", body, text, c.status)
		}
	}
	if results, err := s.operator.EnrolEach(t.Context(), []client.Enrolment{officer("berg"), officer("moe")}); err != nil || results[0].Token != "" || results[1].Token == "" {
		t.Errorf("in bulk: %+v, %v", results, err)
	}
	codes, err := s.operator.Codes(t.Context(), []client.Enrolment{officer("berg"), officer("vik"), officer("aas")})
	if must(t, err); codes[0].Code != "" {
		t.Errorf("an officer who has a token got the code %+v", codes[0])
	}
	redeem := func(code client.Code) error {
		_, err := s.operator.Redeem(t.Context(), client.Redemption{Code: code.Code, Secret: strings.Repeat("s", 16)})
		return err
	}
	must(t, redeem(codes[1]), redeem(codes[1]))
	if _, err := s.operator.Enrol(t.Context(), officer("vik")); err == nil {
		t.Error("an officer who has redeemed a code was enrolled again")
	}
	if _, err = s.operator.Enrol(t.Context(), officer("aas")); err != nil || redeem(codes[2]) == nil {
		t.Errorf("a name had its token both at once and by a code: %v", err)
	}
}
