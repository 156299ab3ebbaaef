package capalert

import "testing"

func TestAnErrorInThePlaceOfAlertsIsMissing(t *testing.T) {
	for text, want := range map[string]int{"<alerts><error>Invalid PIN</error></alerts>": 1, "<alerts></alerts>": 0, "<feed><title>a</title></feed>": 0} {
		if f, err := Parse([]byte(text)); err != nil || len(f.Missing) != want {
			t.Errorf("%s gives %+v, %v", text, f, err)
		}
	}
}
