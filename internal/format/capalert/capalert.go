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
	"strings"
	"time"

	"github.com/paulmach/orb"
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

	Due      time.Time        // when its last part's text expires; zero if some has no such time
	Expires  time.Time        // the later of that and its event's stated end; zero if some part has no end
	Endless  error            // why Expires is zero, though it gave an end
	Area     orb.MultiPolygon // of all its parts
	Unplaced error            // why Area is empty, though it gave some shapes
}

// A Link leads from a feed to a message.
type Link struct{ URL, Updated string }

// A Missing is a message that could not be had or read. A field that is zero may be anything.
type Missing struct {
	Why    error
	Sender string
	Sent   time.Time // at the latest
	Behind bool      // the feed goes from new to old, and has it behind a message of that time
	Test   bool      // it says that it is not actual
}

// Missed returns what is known of a link's message.
func (l Link) Missed(why error) Missing { return Missing{Why: why, Sent: entryTime(l.Updated)} }

// entryTime reads the time of an entry in Atom or RSS, or gives zero. A zone's name may be misread, so it must be GMT or an offset.
func entryTime(text string) time.Time {
	for _, layout := range []string{time.RFC3339, time.RFC1123Z, "Mon, 02 Jan 2006 15:04:05 GMT"} {
		if t, err := time.Parse(layout, strings.TrimSpace(text)); err == nil && t.Year() >= 2000 {
			return t
		}
	}
	return time.Time{}
}

// A File is a message, or a feed of them.
type File struct {
	Messages []Message
	Links    []Link
	Missing  []Missing // its entries that are wrong
	Next     string    // the address of its next page
}

var start = regexp.MustCompile(`(?s)^\s*(<\?.*?\?>\s*|<!.*?>\s*)*<(\w+:)?(alerts?|feed|rss)[\s>]`)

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
	Onset       string   `xml:"onset"`
	Expires     string   `xml:"expires"`
	Headline    string   `xml:"headline"`
	Description string   `xml:"description"`
	Instruction string   `xml:"instruction"`
	Parameters  []struct {
		Name  string `xml:"valueName"`
		Value string `xml:"value"`
	} `xml:"parameter"`
	Areas []area `xml:"area"`
}

type area struct {
	Name     string   `xml:"areaDesc"`
	Polygons []string `xml:"polygon"`
	Circles  []string `xml:"circle"`
}

type entry struct {
	Alert   *alert `xml:"content>alert"`
	Updated string `xml:"updated"`
	Date    string `xml:"pubDate"`
	Links   []link `xml:"link"`
}

type link struct {
	Rel  string `xml:"rel,attr"`
	Type string `xml:"type,attr"`
	Href string `xml:"href,attr"`
	Text string `xml:",chardata"`
}

// Parse reads a whole file. A feed's wrong entry keeps out no other.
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
		Entries []entry                      `xml:"entry"`
		Items   []entry                      `xml:"channel>item"`
		Alerts  []alert                      `xml:"alert"` // as IPAWS lists them
		Links   []link                       `xml:"link"`
		RSS     []link                       `xml:"channel>link"`
		Others  []struct{ XMLName xml.Name } `xml:",any"`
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
	if root.alert.XMLName = root.XMLName; root.XMLName.Local == "alert" {
		m, err := root.message()
		if err != nil {
			return f, err
		}
		return File{Messages: []Message{m}}, nil
	}
	entries := slices.Concat(root.Entries, root.Items)
	for i := range root.Alerts {
		entries = append(entries, entry{Alert: &root.Alerts[i]})
	}
	for i, e := range entries {
		f.add(i+1, &e)
	}
	if root.XMLName.Local == "alerts" && len(root.Others) > 0 {
		f.Missing = append(f.Missing, Missing{Why: fmt.Errorf("its <alerts> has <%.40s>, which is no CAP message", root.Others[0].XMLName.Local)})
	}
	for _, l := range slices.Concat(root.Links, root.RSS) {
		if word(l.Rel) == "next" {
			f.Next = strings.TrimSpace(l.Href)
		}
	}
	return f, nil
}

func (f *File) add(number int, e *entry) {
	to := Link{e.link(), cmp.Or(e.Updated, e.Date)}
	if e.Alert == nil && to.URL == "" {
		f.Missing = append(f.Missing, to.Missed(fmt.Errorf("its entry %d has neither a CAP message nor a link", number)))
	} else if e.Alert == nil {
		f.Links = append(f.Links, to)
	} else if m, err := e.Alert.message(); err == nil {
		f.Messages = append(f.Messages, m)
	} else {
		missing := to.Missed(fmt.Errorf("its entry %d, %.100q, is wrong: %w", number, m.Identifier, err))
		missing.Sender, missing.Test = m.Sender, slices.Contains(rehearsals, word(e.Alert.Status))
		f.Missing = append(f.Missing, missing)
	}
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

var (
	severities = []string{"minor", "unknown", "moderate", "severe", "extreme"}
	rehearsals = []string{"exercise", "system", "test", "draft"}
)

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
	case status != "actual" && !slices.Contains(rehearsals, status):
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
		if parts := strings.Split(reference, ","); kind != "alert" && len(parts) >= 2 && parts[0] == m.Sender && (parts[1] != m.Identifier || m.Cancels) {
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
	var places []string
	for _, a := range lead.Areas {
		places = append(places, a.Name)
	}
	m.Text = line(strings.Join(places, "; ") + ". " + lead.Description + " " + lead.Instruction)
	m.AllClear = !slices.ContainsFunc(a.Infos, func(i info) bool {
		return !slices.ContainsFunc(i.Responses, func(r string) bool { return word(r) == "allclear" })
	})
	m.Area, m.Unplaced = areaOf(a.Infos)
	m.Due, m.Expires, m.Endless = endsOf(a.Infos, m.Sent)
	return m, nil
}
