package capalert

import (
	"strings"
	"testing"
	"time"
)

func flood(status, sent, info string) string {
	return `<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>1</identifier><sender>w</sender><sent>2027-01-02T03:00:00` + sent +
		`</sent><status>` + status + `</status><msgType>Alert</msgType><scope>Public</scope><info>` + info + `</info></alert>`
}

func only(t *testing.T, info string) Message {
	t.Helper()
	file, err := Parse([]byte(flood("Actual", "Z", info)))
	if err != nil {
		t.Fatal(err)
	}
	return file.Messages[0]
}

func TestAnAlertStandsUntilItsEventEnds(t *testing.T) {
	const expires = "<expires>2027-01-02T09:00:00Z</expires>"
	parameter := func(name, value string) string {
		return "<parameter><valueName>" + name + "</valueName><value>" + value + "</value></parameter>"
	}
	for info, want := range map[string]string{
		expires: "02T09",
		expires + parameter("eventEndingTime", "2027-01-04T06:00:00Z"):                  "04T06",
		expires + parameter("eventEndingTime", "2027-01-02T05:00:00Z"):                  "02T09",
		expires + parameter("VTEC", "/O.CON.KAAA.FL.W.0007.000000T0000Z-270105T1200Z/"): "05T12",
		expires + parameter("VTEC", "/O.CAN.KAAA.FL.W.0007.000000T0000Z-270105T1200Z/"): "02T09",
		expires + parameter("VTEC", "/O.NEW.KAAA.FL.W.0007.270102T0300Z-000000T0000Z/"): "none",
		"": "none",
		"<expires>2026-11-20T09:00:00Z</expires>":       "named",
		"<onset>2027-01-03T00:00:00Z</onset>" + expires: "named",
	} {
		m := only(t, info)
		got := m.Expires.Format("02T15")
		if m.Expires.IsZero() {
			got = map[bool]string{false: "none", true: "named"}[m.Endless != nil]
		}
		if due := strings.Contains(info, expires); got != want || due != m.Due.Equal(time.Date(2027, 1, 2, 9, 0, 0, 0, time.UTC)) {
			t.Errorf("%s ends %s, want %s, and is due at %v", info, got, want, m.Due)
		}
	}
}

func TestTheShapesOfOnlySomeAreasAreNoPlace(t *testing.T) {
	const kent = "<area><areaDesc>Kent</areaDesc><polygon>60,10 60,11 61,11 60,10</polygon></area>"
	for _, other := range []string{"<geocode/>", "<circle>0,0 0</circle>"} {
		if m := only(t, kent+"<area><areaDesc>Sussex</areaDesc>"+other+"</area>"); m.Area != nil || m.Unplaced == nil {
			t.Errorf("with %s its area is %v", other, m.Area)
		}
	}
	if m := only(t, kent+kent); len(m.Area) != 1 {
		t.Errorf("its area is %v, %v", m.Area, m.Unplaced)
	}
}

func TestAWrongEntryKeepsOutNoOther(t *testing.T) {
	all := []string{flood("Test", "", ""), flood("Actual", "Z", ""), flood("Actual", "", "")}
	for _, text := range []string{
		`<n:alerts xmlns:n="urn:x">` + strings.Join(all, "") + `</n:alerts>`,
		`<feed><entry><content>` + strings.Join(all, "</content></entry><entry><content>") + `</content></entry></feed>`,
	} {
		file, err := Parse([]byte(text))
		if err != nil || !Is([]byte(text)) || len(file.Messages) != 1 || len(file.Missing) != 2 || !file.Missing[0].Test || file.Missing[1].Test || file.Missing[1].Sender != "w" {
			t.Errorf("%.20s gives %+v, %v", text, file, err)
		}
	}
}
