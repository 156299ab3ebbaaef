package record

import (
	"reflect"
	"testing"
)

func TestASaltedRecord(t *testing.T) {
	for _, extra := range []*Extra{nil, {Note: "by the gate"}} {
		plain := Record{Thing: "refuge/1", Attribute: "status", Teller: Intern("norvale", "crew", "b1", "roads", "2"), Value: TextValue("closed"), Extra: extra}
		key, other := SaltKey{1}, SaltKey{2}
		kept := key.Kept(plain)
		if !kept.ID().IsSalted() || plain.ID().IsSalted() || kept.In(Unsalted).ID().IsSalted() {
			t.Errorf("only %s should have the mark", kept.ID())
		}
		if new(other.Kept(plain)).ID() == kept.ID() || new(key.Salted(other.Kept(plain))).ID() != kept.ID() {
			t.Error("the id does not follow from the key")
		}
		if !reflect.DeepEqual(kept.Shareable(), plain) || !reflect.DeepEqual(key.Salted(plain), plain) {
			t.Errorf("its shareable form is %+v", kept.Shareable())
		}
		if read, err := ReadRows("norvale", AppendRow(nil, nil, &kept), 1); err != nil || !reflect.DeepEqual(read[0], kept) {
			t.Errorf("its row reads as %+v, %v", read, err)
		}
		kept.HomeOnly = false
		if _, err := ReadRows("norvale", AppendRow(nil, nil, &kept), 1); err == nil {
			t.Error("a shareable row may have a salt")
		}
	}
}
