package record

import "testing"

func TestFoldedValues(t *testing.T) {
	for text, want := range map[string]Value{
		"closed": TextValue("closed"), " Closed\t": TextValue("closed"), "ＣＬＯＳＥＤ": TextValue("closed"),
		"\ufeffclo\u200bsed\u00a0": TextValue("closed"), "washed  out": TextValue("washed out"),
		"PEN\u0303A": TextValue("pe\u00f1a"), "STRASSE": TextValue("strasse"), "Straße": TextValue("strasse"), "": TextValue(""),
		"80": NumberValue(80, 0), " ８０ ": NumberValue(80, 0), "+080.": NumberValue(80, 0), "8E1": NumberValue(80, 0),
		"−.5": NumberValue(-5, -1), "00": NumberValue(0, 0), "TRUE": BoolValue(true),
		"1,200": TextValue("1,200"), "80 cm": TextValue("80 cm"), ".": TextValue("."), "-": TextValue("-"),
		"--1": TextValue("--1"), "1.2.": TextValue("1.2."), "e5": TextValue("e5"),
	} {
		if got := TextValue(text).Folded(); got != want {
			t.Errorf("%q folds to %#v, want %#v", text, got, want)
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
