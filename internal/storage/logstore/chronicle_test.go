package logstore

import (
	"fmt"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestAChronicleOutlastsItsTellers(t *testing.T) {
	const boots = 1000
	var a account
	a.begin(1)
	tell := func(from int) {
		record.Sweep()
		record.Sweep()
		for i := from; i < from+boots; i++ {
			a.add(&record.Record{
				Teller: record.Intern("a", t.Name(), fmt.Sprint(i), "roads", "crew"),
				Seq:    1, Value: record.TextValue("closed"), Stamp: record.Stamp{Latest: int32(i)},
			})
		}
	}
	tell(0)
	tell(boots)
	if newest := a.newest(1)[0].Teller.Boot; a.copies.count != 2*boots || newest != fmt.Sprint(2*boots-1) {
		t.Errorf("after new boots it counts %d, and the newest is of boot %s", a.copies.count, newest)
	}
	if tell(0); a.copies.count != 2*boots {
		t.Errorf("after reading the old ones again it counts %d", a.copies.count)
	}
}
