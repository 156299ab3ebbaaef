package inventory

import (
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
)

// Omit returns the notes that some kinds are left out.
func Omit(network string, omitted []sharing.Omission) (notes []frontier.Span) {
	for _, o := range slices.Compact(slices.Sorted(slices.Values(omitted))) {
		notes = append(notes, frontier.Span{Log: frontier.Log{Origin: network, Life: omissionLife}, Range: frontier.Range{From: uint64(o), To: uint64(o) + 1}})
	}
	return notes
}

func (v *Inventory) omissions() (all []sharing.Omission) {
	for _, s := range v.Spans {
		if s.Log.Life == omissionLife {
			all = append(all, sharing.Omission(s.Range.From))
		}
	}
	return all
}

// For returns the spans as a reader must take them. If they leave out a kind that it does not know to be withheld, every partition has a Silence.
func (v *Inventory) For(rules *sharing.Rules, reader string) []frontier.Span {
	omitted := v.omissions()
	if len(omitted) == 0 {
		return v.Spans
	}
	spans := slices.DeleteFunc(slices.Clone(v.Spans), func(s frontier.Span) bool { return s.Log.Life == omissionLife || s.Log.Life == partialLife })
	if !sharing.Covers(rules.Omissions(v.Subject.Network, reader), omitted) {
		for _, p := range record.AllPartitions() {
			spans = append(spans, Silence(v.Subject.Network, p))
		}
	}
	return spans
}

// MayPass reports whether the inventory shows a reader nothing of the kinds that are withheld from it.
func (v *Inventory) MayPass(rules *sharing.Rules, reader string) bool {
	return sharing.Covers(v.omissions(), rules.Omissions(v.Subject.Network, reader)) &&
		!slices.ContainsFunc(v.Spans, func(s frontier.Span) bool { return !rules.MayName(s.Log, reader) })
}
