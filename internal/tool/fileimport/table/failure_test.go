package table

import (
	"strings"
	"testing"
)

func TestAnErrorBesideAListShowsThatItIsNotWhole(t *testing.T) {
	const rows, lines = `"features": [{"id": "a", "state": "closed"}]}`, "id,state\na,closed\n"
	for text, want := range map[string]bool{
		`{"error": {"code": 500}, ` + rows: true, `{"success": false, ` + rows: true, `{"status": "error", ` + rows: true,
		`{"errors": [{"message": "late"}], ` + rows: true, `{"remark": "runtime error: out of memory", ` + rows: true, `{"_shards": {"failed": 1}, ` + rows: true,
		lines + "\nFatal error: out of time\n": true, lines + "(6 rows)\n": true, lines + "# truncated: limit of 3 rows reached\n": true,

		`{"error": null, "errors": [], "success": true, "status": "ok", "_shards": {"failed": 0}, ` + rows: false,
		`{"error": {"code": 0, "message": "Done"}, "errorMessage": "None", ` + rows:                        false,
		`{"status": "No errors", "hasErrors": "N", ` + rows:                                                false,
		lines + "(1 row)\n": false, lines + "Source: the county\n": false, lines + "# error corrected below\nb,open\n": false,
	} {
		about, err := ReadFrom(strings.NewReader(text), "list", Options{}, []Shape{{{Name: "id"}, {Name: "state"}}}, func(*Row) error { return nil })
		if err != nil || (about.Page != "") != want {
			t.Errorf("%s gives the mark %q, %v", text, about.Page, err)
		}
	}
}
