package codesheet

import (
	"strings"
	"testing"

	"example.org/entente/client"
)

func TestThePagesAddressAsPeopleTypeIt(t *testing.T) {
	for typed, want := range map[string]string{
		"https://eoc.example":                "https://eoc.example/field/",
		"https://eoc.example/entente/field/": "https://eoc.example/entente/field/",
		"http://127.0.0.1:7400/":             "http://127.0.0.1:7400/field/",
		"http://eoc.example":                 "", "eoc.example": "", "https://eoc.example/#token=x": "",
	} {
		if got, err := PageAt(typed); got != want || (err != nil) != (want == "") {
			t.Errorf("%s gave %q, %v", typed, got, err)
		}
	}
}

func TestASheetHasASlipForEachCode(t *testing.T) {
	var sheet strings.Builder
	err := Write(&sheet, "https://eoc.example/field/", []client.Code{{Name: "<Crew 7>", Code: "AAAA-BBBB"}, {Name: "crew-8", Error: "refused"}})
	if got := sheet.String(); err != nil || strings.Count(got, `src="data:image/png`) != 1 || !strings.Contains(got, "&lt;Crew 7&gt;") || !strings.Contains(got, "AAAA-BBBB") {
		t.Errorf("%v: %s", err, got)
	}
}
