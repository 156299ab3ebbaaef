package fileimport_test

import (
	"fmt"
	"testing"

	"example.org/entente/internal/tool/fileimport"
)

func TestLostZerosAreNoticedBehindACrosswalk(t *testing.T) {
	f := newRoom(t).feed(t, outside).with(partial...)
	f.unvouched = true
	naming := func(id string) feed {
		return f.with("[time]", fmt.Sprintf("crosswalk = %q\n[time]", write(f, id+".csv", "id,thing\n"+id+","+f.thing("E6")+"\n")))
	}
	naming("007").fails(fileimport.ErrLostZeros, f.day, monday, "7,closed", "100,open")
	naming("007").load(f.day, monday, "007,open", "100,open")
	naming("007").fails(fileimport.ErrLostZeros, f.day, tuesday, "7,closed", "100,open")
	naming("7").fails(fileimport.ErrLostZeros, f.day, tuesday, "007,closed", "100,open")
	naming("007").load(f.day, tuesday, "007,closed", "7,open", "100,open")
	f.shows("E6,closed,-", "7,open,-")
}
