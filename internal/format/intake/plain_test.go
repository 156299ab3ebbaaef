package intake

import "testing"

func FuzzPlainSpellingsPassTheGeneralChecks(f *testing.F) {
	for _, pair := range []string{"-77.04,38.91", "1e2,0", "1.50,2", "-0,1", "0.0000001,1", "181,0", "0,91", "+1,2", "01,2", "1.,2", "NaN,0", "0x1p2,0", "1_0,2", "1, 2", "1,2,3", "1"} {
		f.Add([]byte(`{"type":"Point","coordinates":[` + pair + `]}`))
	}
	for _, cites := range []string{`["a b.csv#row=2"]`, `[""]`, `["]`, `["a\"]`, `["a",1,"b"]`, "[\"\xff\"]"} {
		f.Add([]byte(cites))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if got, err := compactJSON("location", raw, MaxLocation, checkLocation); plainPoint(raw) && (err != nil || canonical(got) != string(raw)) {
			t.Errorf("point %q became %q, %v", raw, got, err)
		}
		if got, err := compactJSON("cites", raw, MaxText, checkCites); plainCites(raw) && (err != nil || canonical(got) != string(raw)) {
			t.Errorf("cites %q became %q, %v", raw, got, err)
		}
	})
}
