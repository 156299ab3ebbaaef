package fileimport_test

import (
	"io"
	"net/http"
	"strings"

	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/fileimport"
)

// A snapshot that changes nothing still makes an older one late, whoever loads that.
func testQuietSnapshot(d *desk, l labtest.Lab) {
	night := enrol(d, l, "norvale", "late shift")
	for _, d := range []*desk{d, newDesk(d.T, l, "norvale", "own-quiet", "self")} {
		d.load("monday.json", list(0, 2), ago(5), 2)
		d.load("wednesday.json", list(0, 2), ago(3), 0)
		for range 2 {
			if s := d.load("tuesday.json", list(1, 3), ago(4), 0); !s.Late {
				d.Errorf("a late snapshot gave %+v", s)
			}
			d.source = night
		}
		d.expect("000", "status", "settled open")
	}
}

func testNextShiftOfOwnList(d *desk, l labtest.Lab) {
	d = newDesk(d.T, l, "norvale", "our-shift", "self")
	day, night, depot := d.source, enrol(d, l, "norvale", "second shift"), enrol(d, l, "norvale", "depot")
	d.load("1.json", strings.Replace(list(0, 3), `"open"`, `"open", "people": 4`, 1), ago(90), 4)
	d.source = night
	if s := d.load("2.json", list(1, 3), ago(80), 2); s.Gone != 2 || s.Stranded != 0 {
		d.Errorf("the next shift's list gave %+v", s)
	}
	d.expect("000", "status", "settled closed")
	d.load("2.json", list(1, 3), ago(70), 0)
	d.source = day
	d.load("3.json", list(0, 3), ago(60), 1)
	d.expect("000", "status", "settled open")
	d.source = night
	d.load("4.json", list(1, 3), ago(50), 1)
	d.expect("000", "status", "settled closed")

	d.expect("000", "people", "unknown")

	// Another list under the same name closes nothing of this one.
	d.source = depot
	d.refuse("depot.json", list(50, 55), ago(4), fileimport.ErrOtherList)
	d.expect("001", "status", "settled open")
}

func testCutCell(d *desk, _ labtest.Lab) {
	const whole = "id,status,people\n1,open,120"
	if f := open(d, write(d, "1.csv", whole), fileimport.Options{Mapping: d.options.Mapping, AsOf: ago(9)}); f.Unended != `row 2, people: "120"` {
		d.Errorf("the last cell is given as %q", f.Unended)
	}
	d.load("1.csv", whole, ago(9), 2)
	for cut := 1; cut <= 3; cut++ {
		d.refuse("cut.csv", whole[:len(whole)-cut], ago(8), fileimport.ErrCutCell)
	}
	d.load("2.csv", "id,status,people\r\n1,open,12\r\n", ago(7), 1)
	d.options.Whole = true
	d.load("3.csv", "id,status,people\n1,open,1", ago(6), 1)
	d.expect("1", "people", "settled 1")
}

func testEditedLines(d *desk, l labtest.Lab) {
	d = newDesk(d.T, l, "norvale", "ndjson", "self")
	d.load("1.csv", "id,status,people\n1,open,5\n", ago(9), 2)
	network := l.Networks["norvale"]
	request, _ := http.NewRequestWithContext(d.Context(), http.MethodGet, network.URLs[0]+"/v1/observations?thing=ndjson/1", nil)
	request.Header.Set("Authorization", "Bearer "+network.OperatorToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		d.Fatal(err)
	}
	defer response.Body.Close()
	lines, err := io.ReadAll(response.Body)
	if err != nil {
		d.Fatal(err)
	}
	d.source, d.options.Mapping = enrol(d, l, "norvale", "editor"), nil
	d.load("all.ndjson", string(lines), "", 2)
	d.load("all.ndjson", strings.Replace(string(lines), `"open"`, `"closed"`, 1), fileimport.Now, 1)
	d.expect("1", "status", "contested closed") // it has no known age
}
