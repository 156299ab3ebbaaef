// Package capalert reads the Common Alerting Protocol, versions 1.1 and 1.2, and the Atom or RSS feeds that list its messages.
package capalert

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geo"
	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A Message is one alert, update or cancellation.
type Message struct {
	Sender, Identifier string
	Sent               time.Time
	// Actual is false of a test, an exercise, a draft, an acknowledgement and an error.
	Actual     bool
	Public     bool
	Cancels    bool
	AllClear   bool     // each of its parts says that the danger is over
	References []string // the identifiers of its sender's earlier messages that it replaces

	// These are of its most severe part, in the first language.
	Event, Headline, Severity, Text string

	Expires  time.Time        // of its last part; zero if some has no end
	Area     orb.MultiPolygon // of all its parts
	Unplaced error            // why Area is empty, though it gave shapes
}

// A Link leads from a feed to a message.
type Link struct{ URL, Updated string }

// A File is a message, or a feed of them.
type File struct {
	Messages []Message
	Links    []Link
}

var start = regexp.MustCompile(`(?s)^\s*(<\?.*?\?>\s*|<!.*?>\s*)*<(\w+:)?(alert|feed|rss)[\s>]`)

// Is reports whether a file begins as a message or a feed does.
func Is(file []byte) bool { return start.Match(decoded(file[:min(len(file), 8192)])) }

// decoded heeds a byte order mark.
func decoded(file []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), file) // what it could not decode fails as XML
	return text
}

type alert struct {
	XMLName    xml.Name
	Identifier string `xml:"identifier"`
	Sender     string `xml:"sender"`
	Sent       string `xml:"sent"`
	Status     string `xml:"status"`
	Type       string `xml:"msgType"`
	Scope      string `xml:"scope"`
	References string `xml:"references"`
	Infos      []info `xml:"info"`
}

type info struct {
	Event       string   `xml:"event"`
	Responses   []string `xml:"responseType"`
	Severity    string   `xml:"severity"`
	Expires     string   `xml:"expires"`
	Headline    string   `xml:"headline"`
	Description string   `xml:"description"`
	Instruction string   `xml:"instruction"`
	Places      []string `xml:"area>areaDesc"`
	Polygons    []string `xml:"area>polygon"`
	Circles     []string `xml:"area>circle"`
}

type entry struct {
	Alert   *alert `xml:"content>alert"`
	Updated string `xml:"updated"`
	Date    string `xml:"pubDate"`
	Links   []struct {
		Type string `xml:"type,attr"`
		Href string `xml:"href,attr"`
		Text string `xml:",chardata"`
	} `xml:"link"`
}

// Parse reads a whole file.
func Parse(file []byte) (f File, _ error) {
	text := decoded(file)
	in := xml.NewDecoder(bytes.NewReader(text))
	in.CharsetReader = func(label string, r io.Reader) (io.Reader, error) {
		if len(text) != len(file) { // its mark has overruled the label
			return r, nil
		}
		return charset.NewReaderLabel(label, r)
	}
	var root struct {
		XMLName xml.Name
		alert
		Entries []entry `xml:"entry"`
		Items   []entry `xml:"channel>item"`
	}
	if err := in.Decode(&root); err != nil {
		return f, fmt.Errorf("it is not whole XML: %w", err)
	}
	for {
		token, err := in.Token()
		if _, more := token.(xml.StartElement); more {
			return f, errors.New("it has several documents, one after another: give each its own file")
		} else if err != nil {
			break
		}
	}
	entries := slices.Concat(root.Entries, root.Items)
	if root.alert.XMLName = root.XMLName; root.XMLName.Local == "alert" {
		entries = []entry{{Alert: &root.alert}}
	}
	for i, e := range entries {
		if e.Alert != nil {
			m, err := e.Alert.message()
			if err != nil {
				return File{}, err
			}
			f.Messages = append(f.Messages, m)
		} else if link := e.link(); link != "" {
			f.Links = append(f.Links, Link{link, e.Updated + e.Date})
		} else {
			return File{}, fmt.Errorf("its entry %d has neither a CAP message nor a link", i+1)
		}
	}
	return f, nil
}

// link prefers one that says that it leads to CAP.
func (e *entry) link() (first string) {
	for _, l := range e.Links {
		address := strings.TrimSpace(cmp.Or(l.Href, l.Text))
		if strings.Contains(l.Type, "cap+xml") || strings.Contains(l.Type, "common-alerting-protocol") {
			return address
		}
		first = cmp.Or(first, address)
	}
	return first
}

var severities = []string{"minor", "unknown", "moderate", "severe", "extreme"}

func word(text string) string { return strings.ToLower(strings.TrimSpace(text)) }

func line(text string) string { return strings.Join(strings.Fields(text), " ") }

// timeOf needs an offset, as the standard does.
func timeOf(name, text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, strings.TrimSpace(text))
	if err != nil || t.Year() < 2000 || t.Year() > 2100 {
		return t, fmt.Errorf("<%s> is %.40q, and must be a time with its offset, such as 2027-01-31T14:30:00-05:00", name, text)
	}
	return t.UTC(), nil
}

func (a *alert) message() (m Message, err error) {
	m = Message{Sender: strings.TrimSpace(a.Sender), Identifier: strings.TrimSpace(a.Identifier), Public: word(a.Scope) == "public"}
	status, kind := word(a.Status), word(a.Type)
	switch {
	case !strings.HasPrefix(a.XMLName.Space, "urn:oasis:names:tc:emergency:cap:1."):
		return m, fmt.Errorf("its namespace is %.80q, and not that of CAP 1.1 or 1.2", a.XMLName.Space)
	case m.Sender == "" || m.Identifier == "":
		return m, errors.New("it has no <sender>, or no <identifier>")
	case !slices.Contains([]string{"actual", "exercise", "system", "test", "draft"}, status):
		return m, fmt.Errorf("<status> is %.40q, and must be Actual, Exercise, System, Test or Draft", a.Status)
	case !slices.Contains([]string{"alert", "update", "cancel", "ack", "error"}, kind):
		return m, fmt.Errorf("<msgType> is %.40q, and must be Alert, Update, Cancel, Ack or Error", a.Type)
	}
	if m.Sent, err = timeOf("sent", a.Sent); err != nil {
		return m, err
	}
	m.Actual, m.Cancels = status == "actual" && kind != "ack" && kind != "error", kind == "cancel"
	for reference := range strings.FieldsSeq(a.References) {
		// Only an update or a cancellation replaces anything, and only its own sender's.
		if parts := strings.Split(reference, ","); kind != "alert" && len(parts) >= 2 && parts[0] == m.Sender && parts[1] != m.Identifier {
			m.References = append(m.References, parts[1])
		}
	}
	if len(a.Infos) == 0 {
		return m, nil
	}
	lead := slices.MaxFunc(a.Infos, func(x, y info) int {
		return slices.Index(severities, word(x.Severity)) - slices.Index(severities, word(y.Severity))
	})
	m.Event, m.Headline, m.Severity = line(lead.Event), line(lead.Headline), word(lead.Severity)
	m.Text = line(strings.Join(lead.Places, "; ") + ". " + lead.Description + " " + lead.Instruction)
	m.AllClear = !slices.ContainsFunc(a.Infos, func(i info) bool {
		return !slices.ContainsFunc(i.Responses, func(r string) bool { return word(r) == "allclear" })
	})
	m.Area, m.Unplaced = areaOf(a.Infos)
	for _, i := range a.Infos {
		expires, err := timeOf("expires", i.Expires)
		if err != nil { // an end that cannot be read is none, and is no reason to lose the warning
			m.Expires = time.Time{}
			break
		} else if expires.After(m.Expires) {
			m.Expires = expires
		}
	}
	return m, nil
}

// areaOf has each shape once, though every language repeats it.
func areaOf(infos []info) (area orb.MultiPolygon, _ error) {
	seen := map[string]bool{"": true}
	for _, i := range infos {
		for n, text := range slices.Concat(i.Polygons, i.Circles) {
			if text = line(text); seen[text] {
				continue
			}
			read := polygon
			if n >= len(i.Polygons) {
				read = circle
			}
			ring, err := read(text)
			if err != nil {
				return nil, err
			}
			seen[text], area = true, append(area, orb.Polygon{ring})
		}
	}
	return area, nil
}

// point reads latitude first.
func point(text string) (orb.Point, error) {
	first, second, _ := strings.Cut(text, ",")
	lat, err := strconv.ParseFloat(first, 64)
	lon, again := strconv.ParseFloat(second, 64)
	if err != nil || again != nil || !(lat >= -90 && lat <= 90 && lon >= -180 && lon <= 180) {
		return orb.Point{}, fmt.Errorf("%.40q is no latitude and longitude", text)
	}
	return orb.Point{lon, lat}, nil
}

func polygon(text string) (ring orb.Ring, _ error) {
	for pair := range strings.FieldsSeq(text) {
		p, err := point(pair)
		if err != nil {
			return nil, err
		}
		ring = append(ring, p)
	}
	if ring[0] != ring[len(ring)-1] {
		ring = append(ring, ring[0])
	}
	if len(ring) < 4 {
		return nil, errors.New("a polygon has fewer than three corners")
	}
	return ring, nil
}

// circle returns a polygon that contains it. One of no radius gets a metre.
func circle(text string) (ring orb.Ring, _ error) {
	const corners, outward = 32, 1.005
	pair, radius, _ := strings.Cut(text, " ")
	centre, err := point(pair)
	km, again := strconv.ParseFloat(radius, 64)
	if err != nil || again != nil || !(km >= 0 && km <= 5000) {
		return nil, fmt.Errorf("%.60q is no circle", text)
	}
	for corner := range corners {
		p := geo.PointAtBearingAndDistance(centre, -360*float64(corner)/corners, max(1000*km, 1)*outward)
		ring = append(ring, orb.Round(p, 1e6).(orb.Point))
	}
	return append(ring, ring[0]), nil
}
