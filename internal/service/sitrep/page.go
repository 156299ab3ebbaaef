package sitrep

import (
	"cmp"
	"crypto/sha256"
	_ "embed" // the page
	"encoding/base64"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

//go:embed page.html
var source string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"count": humanize.Comma, "sum": humanize.Commaf, "plain": plain, "reasons": reasons, "progress": progress,
}).Parse(source))

// Time spells a time in the report's zone, which it names.
func (r *Report) Time(t time.Time) string {
	return t.In(cmp.Or(r.Zone, time.UTC)).Format("2 Jan 2006 15:04 MST")
}

// Headline spells a sum for its heading. It never gives the settled part as the whole.
func (r *Report) Headline(t answer.Totals) string {
	var rest []string
	add := func(what string, tallies ...answer.Tally) {
		var all answer.Tally
		for _, one := range tallies {
			all.Things, all.Sum, all.Unsummed = all.Things+one.Things, all.Sum+one.Sum, all.Unsummed+one.Unsummed
		}
		if all.Things > 0 {
			rest = append(rest, all.SpellSum(humanize.Commaf(all.Sum))+" "+what)
		}
	}
	add("contested", t.All.Contested)
	add("overdue", t.All.Overdue)
	for _, g := range t.Groups {
		if r.Area != "" && g.Place == answer.PlaceUnplaced { // which All leaves out
			add("with no place, which may be here", g.Settled, g.Contested, g.Overdue, g.Unknown)
		}
	}
	settled := t.All.Settled
	if unknown := t.All.Unknown.Things + settled.Unsummed; unknown > 0 {
		rest = append(rest, "unknown at "+humanize.Comma(unknown))
	}
	lead := humanize.Commaf(settled.Sum)
	if settled.Things == settled.Unsummed {
		lead = "not known"
	} else if len(rest) > 0 {
		lead = "at least " + lead
	}
	if len(rest) == 0 {
		return lead
	}
	return lead + " (" + strings.Join(rest, "; ") + ")"
}

// A list is some facts, with the report that spells their times.
type list struct {
	*Report
	Facts []answer.Summary
}

// List gives the page's table of facts what it needs.
func (r *Report) List(p answer.Page) any { return list{r, p.Facts} }

// Withheld returns the kinds that a partner's import point leaves out, but for those that this network has itself declined.
func (r *Report) Withheld(point answer.Import) []string {
	return slices.DeleteFunc(slices.Clone(point.Partial), func(kind string) bool {
		return slices.ContainsFunc(r.NotHeld, func(declined string) bool { return record.FoldName(declined) == record.FoldName(kind) })
	})
}

// WriteHTML writes the report as a page that needs no other file, and has no script.
func (r *Report) WriteHTML(w io.Writer) error { return page.Execute(w, r) }

// StyleSource returns what a Content-Security-Policy needs to allow the page's styles.
func StyleSource() string {
	_, style, _ := strings.Cut(source, "<style>")
	style, _, _ = strings.Cut(style, "</style>")
	sum := sha256.Sum256([]byte(style))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

// plain cuts a long text, and shows the marks that reorder text as their numbers.
func plain(v any) string {
	const longest = 120
	var b strings.Builder
	for i, r := range []rune(fmt.Sprintf("%.*s", longest+1, v)) {
		switch {
		case i == longest:
			b.WriteRune('…')
		case unicode.Is(unicode.Bidi_Control, r):
			fmt.Fprintf(&b, "‹%U›", r)
		default:
			b.WriteRune(r)
		}
	}
	return b.String()
}

// progress goes on from the state of a partner's link. A link that is up may bring nothing, which is no merge.
func progress(p answer.Partner) string {
	switch {
	case !p.Merging:
		return ""
	case p.Stalled == answer.StalledHome:
		return ", but this network's own stores cannot take its reports in"
	case p.Stalled == answer.StalledBacklog:
		return ", but the reports that it has offered have stopped coming"
	case p.Stalled == "" && (p.Backlog > 0 || p.ToCome != nil && *p.ToCome > 0):
		return ", and a merge is under way"
	case p.Stalled == answer.StalledPartner && p.LeastAge != nil && *p.LeastAge >= 120:
		return fmt.Sprintf(", but it has sent nothing for at least %s minutes", humanize.Comma(int64(*p.LeastAge/60)))
	}
	return ", but nothing is coming from it just now"
}

func reasons(s answer.Summary) string {
	var all []string
	for _, reason := range s.Reasons {
		if reason == verdict.Contested.String() {
			reason = s.Rule
		}
		all = append(all, answer.Words.Reasons[reason])
	}
	return strings.Join(all, ". ")
}
