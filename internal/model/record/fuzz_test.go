package record

import "testing"

// FuzzTexts gives any text to all that reads a part of a report.
func FuzzTexts(f *testing.F) {
	for _, text := range []string{
		"-1.50e3", " Road/Ａ1\u200b", "nws:flood#12", "fema/shelters@2026-10-02T14:30:00Z", `[{"network":"a","source":"b","boot":"c","seq":1},"x"]`, NewRulingUnder(2, []ID{{1}}, 1e10),
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if v, err := ParseNumber(text); err == nil {
			if again, err := ParseNumber(v.String()); !v.Canonical() || err != nil || again != v {
				t.Fatalf("%+v is read back as %+v, %v", v, again, err)
			}
		}
		if v, ok := ReadNumber(text); ok && !v.Canonical() {
			t.Fatalf("the number is %+v", v)
		}
		if e, ok := EditionOf(text); ok && e.Revises(e) {
			t.Fatalf("%+v revises itself", e)
		}
		_ = new(Value).UnmarshalJSON([]byte(text))
		Fold(text)
		FoldThing(text)
		SerialOf(text)
		IsLoaded(text)
		References([]byte(text))
		if _, readable := Weighed(text); readable {
			Lasts(text)
			MadeUnder(text)
		}
	})
}
