package query

import (
	"context"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"

	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A term is one part of a filter, taken alone.
type term struct {
	Filter  picture.Filter
	Name    string // of its parameter
	Warning string // if no fact passes it; none for a list that is read as one word
}

func termsOf(f picture.Filter) (terms []term) {
	for _, field := range fields {
		list := *field.of(&f)
		add := func(word, warning string) {
			t := term{picture.Filter{Whole: true}, field.name, warning}
			*field.of(&t.Filter) = word
			terms = append(terms, t)
		}
		items := picture.Items(list)
		if len(items) == 0 && list != "" {
			items = []string{list}
		} else if len(items) > 1 {
			add(list, "")
		}
		for _, item := range items {
			add(item, fmt.Sprintf("%s: %s %+.100q", field.name, field.lack, item))
		}
	}
	if f.Text != "" {
		terms = append(terms, term{picture.Filter{Text: f.Text}, "text", fmt.Sprintf("text: no thing's name has %+.100q", f.Text)})
	}
	if f.Box != nil {
		terms = append(terms, term{picture.Filter{Box: f.Box}, "bbox", "bbox: no thing is in this box; longitude comes before latitude"})
	}
	return terms
}

func onlySearches(f picture.Filter) bool {
	return f.Text != "" && reflect.DeepEqual(f, picture.Filter{Text: f.Text, Unplaced: f.Unplaced})
}

// warnings names each part of a filter that no fact at all passes, such as a misspelt
// kind, so that an empty list is not taken for good news. They are in ASCII, to fit a header.
func (r *Reader) warnings(ctx context.Context, f picture.Filter, found, stale bool) ([]string, error) {
	return r.warnOf(ctx, doubtedTerms(f, found), stale)
}

// doubtedTerms returns the terms of a filter that no fact may pass, given whether some fact passed the whole.
func doubtedTerms(f picture.Filter, found bool) []term {
	terms := termsOf(f)
	if found { // so every part is passed, but perhaps not every item of a list
		terms = slices.DeleteFunc(terms, func(t term) bool {
			return !slices.ContainsFunc(fields, func(l field) bool { return l.name == t.Name && strings.Contains(*l.of(&f), ",") })
		})
	}
	return terms
}

func (r *Reader) warnOf(ctx context.Context, terms []term, stale bool) ([]string, error) {
	if len(terms) == 0 {
		return nil, nil
	}
	matched, _, err := matchedQuery.ask(ctx, r, nil, stale, terms)
	return matched.warnings(terms), err
}

// warnings returns those of the terms that nothing passed.
func (matched matches) warnings(terms []term) (warnings []string) {
	oneWord := map[string]bool{}
	for i, t := range terms {
		switch {
		case t.Warning == "":
			oneWord[t.Name] = matched[i] != unmatched
		case matched[i] == unmatched && !oneWord[t.Name]:
			warnings = append(warnings, t.Warning)
		}
	}
	return warnings
}

// A match says what passes a term.
type match int

const (
	unmatched     match = iota
	matchedAtHome       // only facts that rest on home-only reports
	matchedOpenly
)

type matches []match

// matchedQuery says which terms some fact passes.
var matchedQuery = newSurvey("matched",
	func(terms []term, shards iter.Seq[store.Shard]) (matches, error) {
		matched := make(matches, len(terms))
		for shard := range shards {
			for i, t := range terms {
				if matched[i] == matchedOpenly {
					continue
				}
				shard.Picture.Read(func(v picture.View) {
					for row := range v.Facts(t.Filter) {
						if matched[i] = matchedAtHome; row.Shared() {
							matched[i] = matchedOpenly
							break
						}
					}
				})
			}
		}
		return matched, nil
	},
	func(terms []term, parts []matches) matches {
		matched := make(matches, len(terms))
		for _, part := range parts {
			for i := range part {
				matched[i] = max(matched[i], part[i])
			}
		}
		return matched
	})
