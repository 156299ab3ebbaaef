package record

import "testing"

func TestFold(t *testing.T) {
	for text, want := range map[string]string{
		"closed": "closed", " Closed\t": "closed", "ＣＬＯＳＥＤ": "closed", "\ufeffclo\u200bsed\u00a0": "closed",
		"washed  out": "washed out", "PEN\u0303A": "pe\u00f1a", "STRASSE": "strasse", "Straße": "strasse", "": "",
	} {
		if got := Fold(text); got != want {
			t.Errorf("%q folds to %q, want %q", text, got, want)
		}
	}
}

func TestReadNumber(t *testing.T) {
	for text, want := range map[string]string{
		"80": "80", "+080.": "80", "8E1": "80", "−.5": "-0.5", "00": "0",
		"1,200": "", "80 cm": "", ".": "", "-": "", "--1": "", "1.2.": "", "e5": "", "": "",
	} {
		if got, ok := ReadNumber(text); ok != (want != "") || ok && got.String() != want {
			t.Errorf("%q reads as %v, %v, want %q", text, got, ok, want)
		}
	}
}

func TestWitnessesDifferInTheRecord(t *testing.T) {
	teller := func(boot, witness string) *Teller { return Intern("n", "agent", JoinBoot(boot, witness), "a", "l") }
	own, a, b, rebooted := teller("b1", ""), teller("b1", "a"), teller("b1", "b"), teller("b2", "a")
	if a.Session == b.Session || a.Witness == b.Witness || a.Witness == own.Witness || a.Witness != rebooted.Witness {
		t.Error("a witness is not its own session, or does not outlast a boot")
	}
	if a.SourceIndex != b.SourceIndex || a.SourceIndex != own.SourceIndex || a.Boot != "b1" || a.WitnessName != "a" {
		t.Errorf("a witness lost its source or its names: %+v", a)
	}
	records := []Record{{Thing: "t", Attribute: "a", Teller: a}, {Thing: "t", Attribute: "a", Teller: b}}
	read, err := ReadRows("n", AppendRows(nil, records), 2)
	if err != nil || read[0].Teller != a || read[1].Teller != b || read[0].ID() == read[1].ID() {
		t.Errorf("two witnesses' reports came back as %v, %v", read, err)
	}
}
