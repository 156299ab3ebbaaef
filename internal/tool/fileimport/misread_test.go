package fileimport_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/tool/fileimport"
)

func TestNoRowOrColumnIsLostInSilence(t *testing.T) {
	t.Parallel()
	const top = `format = 1
feed = "f"
issuer = "self"
missing = "gone"
thing = { id = "id" }
time = { zone = "UTC", accuracy = "1m" }
attribute = [{ name = "status", column = "status", values = ["closed", "open"]%s }]
`
	plain, ending := fmt.Sprintf(top, ""), fmt.Sprintf(top, `, until = "until"`)
	optional := fmt.Sprintf(top, ` }, { name = "lanes", column = "lanes", type = "text", optional = true, until = "until"`)
	dated := plain + `period = { attributes = ["status"], start = "p.start", end = "p.end" }`
	periods := func(none string) string {
		return fmt.Sprintf(`[{"id": "a", "status": "closed", "p": [{%s"end": %q}, {"start": %q}]}, {"id": "b", "status": "open"}]`, none, ago(-24), ago(-170))
	}
	for _, c := range []struct{ mapping, file, want string }{
		{plain, "id,status,county,note\na,closed,Kent,\"\nb,,Kent,\"\n", "takes line 3"},
		{plain, "id,status,county,note\na,closed,Kent,\"\nb,closed,\"\n", "takes line 3"},
		{plain, "id,status,county,note\na,closed,\",wet\nb,shut,\",dry\n", "takes line 3"},
		{plain, "id,status,county,note\na,closed,Kent,\"wet\nand, I hear, deep\"\n", "a status=closed"},
		{plain, "id,status,county,note\na,closed,Kent,\"\nb,shut,Kent,at 6\"\n", "takes line 3"},
		{plain, "id,status,county,note\na,closed,Kent,\"roof\nb,,Kent,\"\n", "takes line 3"},
		{plain, "id,status,county,note\na,closed,Kent,\"roof\nb,closed,\"\n", "takes line 3"},
		{plain, "id, status, county, note\na, closed, Kent, \"\nb, , Kent, \"\n", "takes line 3"},
		{plain, "id,status,note\na,closed,\"\nTree down, crew called\"\n", "a status=closed"},
		{plain, "id,status,note\na,closed,\"\nTree down, wires too, crew called\n\"\n", "a status=closed"},
		{plain, "id,note,status\na,\"\nTree down, crew called\",closed\n", "a status=closed"},
		{plain, "id,address,status,note\na,\"12 Main St,\nSpringfield,\",closed,wet\n", "a status=closed"},
		{plain, "id,status,address\na,closed,\"12 Main St,\nSpringfield,\"\n", "a status=closed"},
		{optional, "id,status\na,closed\n", "a status=closed"},
		{optional, "id,status,lanes\na,closed,one\n", "has [until]"},
		{dated, "id,status,p.start,finish\na,open,,2020-01-01\n", "has [p.end]"},
		{dated, periods(""), "a status=closed"},
		{dated, periods(`"start": null, `), "a status=closed"},
		{ending, "id,status,open until\na,open,2020-01-01\n", "has [until]"},
		{ending, "id,status,until\na,open,2090-01-01\na,open,2020-01-01\n", "row 3 is also"},
	} {
		if got := reading(t, c.mapping, c.file); !strings.Contains(got, c.want) {
			t.Errorf("%q gave %q, want %q", c.file, got, c.want)
		}
	}
}

func TestANumberThatIsAddedToAnExportIsReported(t *testing.T) {
	t.Parallel()
	const file = "thing,attribute,network,source,boot,seq,value,number\nroad/2,water_depth_cm,,,,,,180\n"
	if got := said(t, write(t, "export.csv", file), fileimport.Options{AsOf: fileimport.Now}); !strings.Contains(got, "water_depth_cm=180") {
		t.Errorf("it gave %q", got)
	}
}
