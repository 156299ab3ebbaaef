package table

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// spreadsheetError matches #REF!, #N/A and their like, in any language, and a cell that was too narrow for its number.
var spreadsheetError = regexp.MustCompile(`^(#¡?¿?\p{Lu}[\p{Lu}0-9/_. ]*[!?]|#\p{Lu}/\p{Lu}|#NV|#{3,}|Err:\d{3})$`)

// month matches the short names of months in the larger languages that have Latin letters.
const month = `((?i:jan|janv|ene|gen|feb|f[eé]vr?|mar|mars|mär|mrz|mrt|apr|avr|abr|may|ma[ij]|mag|mei|jun|juin|giu|jul|juil|lug|aug|août|ago|sept?|set|o[ck]t|ott|out|nov|d[eé][czs]|dic)\.?)`

var (
	// rewritten matches what spreadsheets make of an id that they take for a number.
	rewritten = regexp.MustCompile(`^(\d+\.0+|\d([.,]\d+[eE]\+?|[eE]\+)\d+|[1-9]\d{0,2}(,\d{3})+)$`)
	// dated matches what spreadsheets make of an id like 3-12. Only English puts the month first: GEN-01 is an id.
	dated = regexp.MustCompile(`^(\d\d?(-|\. )` + month + `([- ]\d\d)?|(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)-\d\d|\d\d?[./]\d\d?[./](19|20)\d\d)$`)
	// placeholder matches what people and programs write where they have no id.
	placeholder = regexp.MustCompile(`(?i)^([^\pL\pN]+|0|-1|\\N|[(<\[]?(n[./]?[ad]\.?|nan|nat|null|nil|none|no|false|undefined|tb[acd]|unknown|missing|blank|empty|unmatched|no match|not found)[)>\]]?)$`)
	// namelike matches those of them that are, so spelt, more often a name or a region's code.
	namelike = regexp.MustCompile(`^(Na[nt]?|Nil|N[DO])$`)
)

// Fault fails if a cell shows a spreadsheet's error.
func (c Cell) Fault() error {
	if (strings.HasPrefix(c.Text, "#") || strings.HasPrefix(c.Text, "Err:")) && spreadsheetError.MatchString(c.Text) {
		return fmt.Errorf("%s is a spreadsheet's error, not a value", c.Text)
	}
	return nil
}

// IsPlaceholder reports whether a cell that should have an id says that there is none, as NA and TBD do.
func (c Cell) IsPlaceholder() bool {
	return placeholder.MatchString(c.Text) && !namelike.MatchString(c.Text)
}

// RoundedID fails if an id's cell shows another number than it holds.
func (c Cell) RoundedID() error {
	if c.Number == "" || c.Number == c.Text {
		return nil
	}
	held, _ := strconv.ParseFloat(c.Number, 64)
	if shown, err := strconv.ParseFloat(c.Text, 64); err == nil && shown != held {
		return fmt.Errorf("it shows %.40q, but holds %s: give the column the Text format, and check its ids", c.Text, c.Number)
	}
	return nil
}

// RewrittenID fails if a cell looks like an id that a spreadsheet has taken for a date or a number.
func (c Cell) RewrittenID() error {
	switch {
	case !c.Date.IsZero() || strings.ContainsAny(c.Text, "-./") && dated.MatchString(c.Text):
		return fmt.Errorf("%.40q looks like an id that a spreadsheet has rewritten as a date", c.Text)
	case strings.ContainsAny(c.Text, ".,+") && rewritten.MatchString(c.Text):
		return fmt.Errorf("%.40q looks like an id that a spreadsheet has rewritten as a number", c.Text)
	}
	return nil
}

// Name checks a cell of a crosswalk, which names a thing with or without its kind. It reports whether the cell names any.
// A program may have put the kind before whatever it found, so the rest is checked too.
func (c Cell) Name() (named bool, _ error) {
	_, rest, hasKind := strings.Cut(c.Text, "/")
	id := Cell{Text: rest}
	if err := cmp.Or(c.Fault(), id.Fault(), c.RoundedID(), c.RewrittenID()); err != nil {
		return false, err
	}
	return c.Text != "" && (!hasKind || rest != "") && !placeholder.MatchString(c.Text) && (!id.IsPlaceholder() || rest == "0"), nil // things may be numbered from 0
}
