package answer

import (
	"encoding/json"
	"net/url"
	"strings"
	"time"

	"example.org/entente/internal/model/record"
)

// SelfIssuer is the issuer of a feed whose witness is the authority that loads it.
const SelfIssuer = "self"

// ExportFeed is the feed under which Entente's own exports are loaded back. Each source's is its own.
const ExportFeed = "entente-export"

// A FeedPage is what a feed says in one partition: a line of GET /v1/reported/feed.
// It tells of the lists of the feed's issuer, and of no other witness.
type FeedPage struct {
	Facts []Listed `json:"facts,omitempty"`
	// Lists are the newest that are cited there, of those who can hold the caller's back.
	Lists []List `json:"lists,omitempty"`
	// Places are where the feed last put its things, as longitude and latitude.
	Places map[string][2]float64 `json:"places,omitempty"`
	// Partial are the kinds that some partner does not share, so that its lists do not speak for them here. A lone slash stands for every kind.
	Partial []string `json:"partial,omitempty"`
	// Lost is when the network last lost data. The feed may have said more before then, which a partner can hand back.
	Lost time.Time `json:"lost,omitzero"`
	// Linked are those of the things that have links, in order. It passes only between stores.
	Linked []string `json:"-" cbor:"linked,omitempty"`
}

// Listed is what a feed says of one fact.
type Listed struct {
	Thing     string `json:"thing"`
	Attribute string `json:"attribute"`
	// Standing are the feed's claims that the verdict has not replaced, here or in a partner's picture.
	Standing []Listing `json:"standing,omitempty"`
	// Doubts are those of the feed's that none of its claims has ended.
	Doubts []Listing `json:"doubts,omitempty"`
	// Notices say that a list was about to lift the feed's word. It has not, and no report outranks what it may yet send.
	Notices []Listing `json:"notices,omitempty"`
	// Gaps say that a list has had no reading for the fact, since the feed last reported it.
	Gaps []Listing `json:"gaps,omitempty"`
	// Ended is the feed's last claim, if the verdict has replaced them all by something else.
	Ended *Listing `json:"ended,omitempty"`
	// Repeat is the caller's last repeat under the feed.
	Repeat   *Listing `json:"repeat,omitempty"`
	Revision uint64   `json:"revision,omitempty"`  // the highest that the feed's next report must pass, notices aside
	KeptHome bool     `json:"kept_home,omitempty"` // nothing that the feed has said on the fact leaves the network
	// Seen is the latest time of any of the feed's rows on the fact, standing or not. One with no time has its list's.
	Seen time.Time `json:"seen,omitzero"`
	// Abroad is the latest that any of the claims or doubts of other networks' loaders can be, standing or not.
	Abroad time.Time `json:"abroad,omitzero"`
	// Siblings are what the other feeds of the issuer, or of the caller's authority, still list.
	Siblings []record.Value `json:"siblings,omitempty"`
	// Left is the latest time at which the thing went from one of those, and was given a value for that.
	Left time.Time `json:"left,omitzero"`
	// Displaced says that the feed has a claim which the caller may not see.
	Displaced bool `json:"displaced,omitempty"`
	// Lapsed says that a ruling has passed its stated end since the feed's last claim, and LapsedAbroad that it is a shared one.
	Lapsed       bool `json:"lapsed,omitempty"`
	LapsedAbroad bool `json:"lapsed_abroad,omitempty"`
}

// A Listing is one claim of a feed, without its teller.
type Listing struct {
	Value      record.Value `json:"value"`
	Seq        uint64       `json:"seq,omitempty"`
	ObservedAt time.Time    `json:"observed_at,omitzero"`
	Redated    time.Time    `json:"redated,omitzero"`  // the time that an earlier release gave it in place of its row's, which is ObservedAt
	Earliest   time.Time    `json:"earliest,omitzero"` // of its stamp on this network's timeline, if it has no ObservedAt
	Latest     time.Time    `json:"latest,omitzero"`   // of that stamp
	Bulletin   string       `json:"bulletin,omitempty"`
	List       List         `json:"list,omitzero"` // with no time, if it cites none
	HomeOnly   bool         `json:"home_only,omitempty"`
	Doubt      bool         `json:"doubt,omitempty"`
	// Partners says that another network's source loaded it.
	Partners bool `json:"partners,omitempty"`
	// ID is its row's, if a crosswalk gave its thing that name.
	ID string `json:"id,omitempty"`
	// Export is when the export that it edits was made, if it says.
	Export string `json:"export,omitempty"`
	// Until is the end that it states.
	Until record.Until `json:"until,omitempty"`
	// Was is the harmless value whose place it took, if it has no reading.
	Was Earlier `json:"was,omitzero"`
	// OnlyAbroad says that a home-only report has replaced it here.
	OnlyAbroad bool `json:"only_abroad,omitempty"`
	// Unseen says that it does not count, since a partner's list that never saw it may be the newer.
	Unseen bool `json:"unseen,omitempty"`
	// Lesser says that its teller is of a lower class than the caller, and Weak that it is not credible either.
	Lesser bool `json:"lesser,omitempty"`
	Weak   bool `json:"weak,omitempty"`
	// Firm says that the caller's class is too low to replace it.
	Firm bool `json:"firm,omitempty"`
}

// HasGone reports whether the claim says that its thing has left the list. A summary's entry has only its name to show that.
func (l *Listing) HasGone() bool {
	return l.Seq&record.GoneBit != 0 || record.BasisOf(l.Bulletin) == record.NoRow
}

// An Earlier is a value that a feed has had, and the time at which it was reported.
type Earlier struct {
	Value record.Value `json:"value"`
	At    time.Time    `json:"at"`
}

// Cite returns it as an item of a report's cites, in JSON.
func (e Earlier) Cite() []byte {
	value, _ := e.Value.MarshalJSON() // no value or text fails
	item, _ := json.Marshal(wasCite + e.At.UTC().Format(time.RFC3339Nano) + " " + string(value))
	return item
}

func earlierOf(text string) (e Earlier) {
	at, value, _ := strings.Cut(text, " ")
	t, err := time.Parse(time.RFC3339Nano, at)
	if err != nil || json.Unmarshal([]byte(value), &e.Value) != nil {
		return Earlier{}
	}
	e.At = t
	return e
}

// A List is one file of a feed, as the reports that it made cite it.
type List struct {
	File string `json:"file,omitempty"` // its digest
	// At is the time that it states or, if Now, the label of the network's timeline just before it was read.
	At       time.Time     `json:"at,omitzero"`
	Now      bool          `json:"now,omitempty"`
	Day      bool          `json:"day,omitempty"`       // it states a date alone, of which At is the noon
	Ahead    time.Duration `json:"ahead,omitempty"`     // of the loader's clock, that label was
	Whole    bool          `json:"whole,omitempty"`     // it is a snapshot, and all that it changed has been saved
	Scope    string        `json:"scope,omitempty"`     // if it is whole, a digest of the facts that its mapping can speak of
	HomeOnly bool          `json:"home_only,omitempty"` // the report that cites it stays at home
	Mine     bool          `json:"mine,omitempty"`      // the caller loaded it
	Partners bool          `json:"partners,omitempty"`  // another network's source did
}

// What a report's cites can have.
const (
	TraceMark  = "#list"     // follows the file's digest in an observation that says only that the file was loaded
	NoticeCite = `"notice"`  // the item, as JSON, of a trace that is one of Listed.Notices
	GapCite    = `"gap"`     // and of one of Listed.Gaps
	IDCite     = "id="       // goes before the id that a crosswalk replaced
	ExportCite = "exported=" // goes before Listing.Export
)

const listCite, rowCite, wasCite = "list=", "updated=", "was="

// CiteIssuer returns the item of a trace's cites, as JSON, that says whose feed it is of. Feeds of two issuers may have one name.
func CiteIssuer(issuer string) string { return `"issuer=` + url.QueryEscape(issuer) + `"` }

// Cite returns the item of a report's cites that names the list, such as "list=2027-01-31T14:30:00Z whole=9f3a61c2".
func (l List) Cite() string {
	text := listCite + l.At.UTC().Format(time.RFC3339Nano)
	if l.Now {
		text += " now=" + l.Ahead.String()
	}
	if l.Day {
		text += " day"
	}
	if l.Whole {
		text += " whole=" + l.Scope
	}
	return text
}

// ReadCites takes from an import's report its list, which has no time if it cites none, and its row's time.
func (l *Listing) ReadCites(cites string) {
	items := appendItems(make([]string, 0, 8), cites)
	if len(items) == 0 {
		return
	}
	l.List, l.Until = listOf(items), record.UntilIn(cites)
	for _, item := range items {
		if id, cited := strings.CutPrefix(item, IDCite); cited {
			l.ID = id
		}
		if text, cited := strings.CutPrefix(item, wasCite); cited {
			l.Was = earlierOf(text)
		}
		if made, cited := strings.CutPrefix(item, ExportCite); cited {
			l.Export = made
		}
		if text, cited := strings.CutPrefix(item, rowCite); cited {
			if at, err := time.Parse(time.RFC3339Nano, text); err == nil {
				l.ObservedAt, l.Redated = at, l.ObservedAt
			}
		}
	}
}

// appendItems appends the members of a JSON list of texts, or nothing if it is no such list.
func appendItems(items []string, list string) []string {
	if texts, plain := record.AppendPlainTexts(items, list); plain {
		return texts
	}
	var all []string
	if json.Unmarshal([]byte(list), &all) != nil {
		return items
	}
	return append(items, all...)
}

func listOf(items []string) (l List) {
	l.File, _, _ = strings.Cut(items[0], "#")
	text, cited := strings.CutPrefix(items[len(items)-1], listCite)
	if !cited {
		return l
	}
	text, l.Scope, l.Whole = strings.Cut(text, " whole=")
	text, l.Day = strings.CutSuffix(text, " day")
	text, ahead, now := strings.Cut(text, " now=")
	// Any source can write these words, and what is malformed is then no time.
	l.At, _ = time.Parse(time.RFC3339Nano, text)
	l.Ahead, _ = time.ParseDuration(ahead)
	l.Now = now
	return l
}
