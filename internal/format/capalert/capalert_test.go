package capalert

import (
	"strings"
	"testing"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"
	"golang.org/x/text/encoding/unicode"
)

const update = `<c:alert xmlns:c="urn:oasis:names:tc:emergency:cap:1.2"><c:identifier>3</c:identifier><c:sender>w@x</c:sender>
<c:sent>2027-01-02T03:00:00-05:00</c:sent><c:status>Actual</c:status><c:msgType>Update</c:msgType><c:scope>Public</c:scope>
<c:references>w@x,2,2027-01-02T02:00:00-05:00 other@y,9,2027-01-02T02:00:00Z w@x,3,2027-01-02T02:00:00Z</c:references>
<c:info><c:event>Crue</c:event><c:severity>Minor</c:severity><c:responseType>AllClear</c:responseType><c:expires>2027-01-02T12:00:00Z</c:expires>
<c:area><c:polygon>60,10 60,11 61,11 60,10</c:polygon></c:area></c:info>
<c:info><c:event>Flood</c:event><c:severity>Severe</c:severity><c:expires>2027-01-02T10:00:00Z</c:expires>
<c:area><c:polygon>60,10 60,11 61,11 60,10</c:polygon><c:polygon/><c:circle>50,5 10</c:circle></c:area></c:info></c:alert>`

func TestAMessageIsAsGraveAndAsLongAsAnyOfItsParts(t *testing.T) {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(`<?xml version="1.0" encoding="UTF-16"?>` + update)
	for _, text := range []string{update, "\ufeff" + update, wide, `<feed><entry><content>` + update + `</content></entry></feed>`} {
		file, err := Parse([]byte(text))
		if err != nil || !Is([]byte(text)) || len(file.Messages) != 1 {
			t.Fatalf("%.40q gives %v, %v", text, file, err)
		}
		m := file.Messages[0]
		if !m.Actual || !m.Public || m.AllClear || m.Event != "Flood" || m.Sent.Hour() != 8 || m.Expires.Hour() != 12 || strings.Join(m.References, " ") != "2" {
			t.Errorf("the message is %+v", m)
		}
		if len(m.Area) != 2 || m.Area[0][0][0] != (orb.Point{10, 60}) || !planar.PolygonContains(m.Area[1], orb.Point{5, 50.089}) || planar.PolygonContains(m.Area[1], orb.Point{5, 50.1}) {
			t.Errorf("its area is %v", m.Area)
		}
	}
}

func TestADamagedMessageIsRefusedOrLosesOnlyWhatIsDamaged(t *testing.T) {
	for cut := range len(update) {
		if _, err := Parse([]byte(update[:cut])); err == nil {
			t.Fatalf("its first %d bytes are read", cut)
		}
	}
	for _, text := range []string{update + update, strings.Replace(update, "-05:00", "", 1), strings.Replace(update, "Actual", "Real", 1), strings.Replace(update, "cap:1.2", "x", 1)} {
		if _, err := Parse([]byte(text)); err == nil {
			t.Errorf("%s is read", text)
		}
	}
	file, err := Parse([]byte(strings.NewReplacer("61,11", "91,11", "10:00:00Z", "noon").Replace(update)))
	if err != nil || file.Messages[0].Unplaced == nil || !file.Messages[0].Expires.IsZero() {
		t.Errorf("with a wrong place and end it is %+v, %v", file, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(update)
	f.Add(`<rss><channel><item><link>a.xml</link></item></channel></rss>`)
	f.Fuzz(func(t *testing.T, text string) {
		file, _ := Parse([]byte(text))
		for _, m := range file.Messages {
			if m.Sender == "" || m.Identifier == "" || m.Sent.IsZero() {
				t.Errorf("the message is %+v", m)
			}
		}
	})
}
