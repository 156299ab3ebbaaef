package fieldagent

import (
	"context"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

const vocabularyKey = "vocabulary"

// fetchVocabulary brings the folder's copy of the treaty up to the network's.
func (a *Agent) fetchVocabulary(ctx context.Context, c *client.Client) error {
	var held client.Vocabulary
	if err := a.outbox.look(func(t *txn) error { t.getJSON(metaTable, vocabularyKey, &held); return nil }); err != nil {
		return err
	}
	v, err := c.Vocabulary(ctx, held.Digest)
	if err != nil || v.Treaty == "" {
		return err
	}
	return a.outbox.update(func(t *tables) error { t.putJSON(metaTable, vocabularyKey, v); return nil })
}

// treatyText returns the folder's copy, or nothing.
func (a *Agent) treatyText() string {
	var held client.Vocabulary
	_ = a.outbox.look(func(t *txn) error { t.getJSON(metaTable, vocabularyKey, &held); return nil }) // the flush meets the same failure
	return held.Treaty
}

// treaty returns the folder's copy, or nil.
func (t *txn) treaty() *treaty.Treaty {
	if t.terms == nil {
		var v client.Vocabulary
		t.getJSON(metaTable, vocabularyKey, &v)
		t.terms, _ = treaty.Parse([]byte(v.Treaty)) // with none, any value may be a warning
	}
	return t.terms
}

// isClear reports whether the folder has a treaty that reads a report as no warning, and as no restriction such as "restricted".
func (t *txn) isClear(o *client.Observation) bool {
	if t.treaty() == nil || o.Withdrawn {
		return false
	}
	rule := t.terms.Rule(record.KindOf(o.Thing), o.Attribute)
	read := rule.Read(o.Value)
	return !read.Sense.Warns() && !rule.IsListedRestriction(&read)
}

// isLimit reports whether an all-clear is a number of an attribute with no hazard_at, such as a load limit. It may be a restriction.
func (t *txn) isLimit(o *client.Observation) bool {
	if !t.isClear(o) {
		return false
	}
	rule := t.terms.Rule(record.KindOf(o.Thing), o.Attribute)
	return rule.HasLimits()
}
