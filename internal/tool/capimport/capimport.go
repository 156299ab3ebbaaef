// Package capimport reports CAP alerts.
//
// Each message is a thing of its own. Its status is a hazard until a later edition of the same bulletin says that it is
// superseded, cancelled or expired. An update need name only the message before it, so a thing for a whole chain would
// depend on the order of arrival. Editions do not: any order, and any number of loaders, give the same picture.
package capimport

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/paulmach/orb/geojson"

	"example.org/entente/client"
	"example.org/entente/internal/format/capalert"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

const (
	kind, boot = record.AlertKind, "cap"
	// inForce is a hazard under the example treaty's default rule. None of the endings is an all-clear.
	inForce                               = "unsafe"
	superseded, cancelled, expired, ended = record.AlertSuperseded, record.AlertCancelled, record.AlertExpired, record.AlertEnded
	// accuracy is how far a sender's clock may be off.
	accuracy = time.Minute
)

// A Loader reports as one source. It asks anew at each Plan what that has said, since the network may have lost some.
type Loader struct {
	Source *client.Client // nil if nothing is sent, and nothing is known
	Issuer string         // the start of its bulletins' names

	said     map[fact]said
	unsaved  map[fact]client.Observation // the endings that are held back, since their messages may leave the feed meanwhile
	Warnings []string                    // of the last Plan and Send
}

type fact struct{ thing, attribute string }

// said is a source's last report on a fact.
type said struct {
	seq      uint64
	value    client.Value
	homeOnly bool
}

// sent returns when its message was.
func (s said) sent() time.Time { return time.Unix(int64(s.seq/8), 0) }

// recall asks the network what the source has said, and checks that the treaty will read it as it is meant.
func (l *Loader) recall(ctx context.Context) error {
	all := map[fact]said{}
	if l.Source == nil {
		l.said = all
		return nil
	}
	vocabulary, err := l.Source.Vocabulary(ctx, "")
	if err != nil {
		return err
	}
	if terms, err := treaty.Parse([]byte(vocabulary.Treaty)); err == nil {
		rule := terms.Rule(kind, "status")
		isClear := func(word string) bool { return !rule.Sense(client.Text(word)).Warns() }
		if rule.Sense(client.Text(inForce)) != treaty.Hazard || slices.ContainsFunc([]string{superseded, cancelled, expired, ended}, isClear) {
			return fmt.Errorf("the treaty must list %q among the hazards of an alert's status, and no ending of one as clear", inForce)
		}
	}
	err = l.Source.Reported(ctx, boot, 0, record.Partitions-1, func(run []client.Record) error {
		for _, r := range run {
			if r.Value.Text = strings.Clone(r.Value.Text); r.Extra == nil {
				all[fact{strings.Clone(r.Thing), strings.Clone(r.Attribute)}] = said{r.Seq, r.Value, r.HomeOnly}
			}
		}
		return nil
	})
	if err == nil {
		l.said = all
	}
	return err
}

// senderKey is short, and has none of the marks that divide a bulletin's name.
func senderKey(sender string) string { return fmt.Sprintf("%.5x", sha256.Sum256([]byte(sender))) }

// thingOf begins with the sender, since an identifier is unique only among its own.
func thingOf(sender, identifier string) string {
	return kind + "/" + senderKey(sender) + "/" + identifier
}

// edition returns a report as of a time. An ending outranks a warning of the same second.
func (l *Loader) edition(thing, attribute, value string, at time.Time, homeOnly bool) client.Observation {
	o := client.Observation{Thing: thing, Attribute: attribute, Value: client.Text(value), Seq: uint64(at.Unix()) * 8, ObservedAt: at, HomeOnly: homeOnly}
	o.Bulletin = l.Issuer + "cap-" + strings.Split(thing, "/")[1] + ":" + at.UTC().Format("20060102T150405Z")
	if rank := 1 + slices.Index([]string{ended, expired, superseded, cancelled}, value); attribute == "status" && rank > 0 {
		o.Seq, o.Bulletin = o.Seq+uint64(rank), fmt.Sprint(o.Bulletin, "-", rank)
	}
	return o
}

// reportsOf returns all that an actual message says.
func (l *Loader) reportsOf(m *capalert.Message) (all []client.Observation) {
	thing, status, ending := thingOf(m.Sender, m.Identifier), inForce, superseded
	if m.Cancels {
		ending = cancelled
	} else {
		if m.AllClear {
			status = ended
		}
		o := l.edition(thing, "status", status, m.Sent, !m.Public)
		if o.Note = fmt.Sprintf("%.4000s", "From "+m.Sender+". "+m.Text); status == inForce {
			o.Until = cmp.Or(m.Due, m.Expires)
		}
		name := l.edition(thing, "name", fmt.Sprintf("%.200s", cmp.Or(m.Headline, m.Event, "Alert")), m.Sent, !m.Public)
		unplaced := m.Unplaced
		if m.Area != nil { // the name lasts, and so keeps the thing's place
			name.Location, _ = geojson.NewGeometry(m.Area).MarshalJSON() // its numbers are finite
			if unplaced = name.Check(); unplaced != nil {
				name.Location = nil
			}
		}
		if unplaced != nil {
			l.Warnings = append(l.Warnings, fmt.Sprintf("%.200s has no place: %v", m.Identifier, unplaced))
		}
		if m.Endless != nil {
			l.Warnings = append(l.Warnings, fmt.Sprintf("%.200s stands until it is updated or cancelled: %v", m.Identifier, m.Endless))
		}
		all = append(all, o, name, l.edition(thing, "event_type", fmt.Sprintf("%.200s (%.20s)", m.Event, cmp.Or(m.Severity, "unknown")), m.Sent, !m.Public))
		if !m.Expires.IsZero() {
			all = append(all, l.edition(thing, "ends", m.Expires.Format(time.RFC3339), m.Sent, !m.Public))
		}
	}
	for _, earlier := range m.References {
		all = append(all, l.edition(thingOf(m.Sender, earlier), "status", ending, m.Sent, !m.Public))
	}
	return all
}

// Plan returns what some messages add, and the end of each of the source's alerts that has expired by now.
// For that, now must be the earliest that it can be; and latest is the latest. It ends no alert that a missing message may carry on.
func (l *Loader) Plan(ctx context.Context, messages []capalert.Message, now, latest time.Time, missing ...capalert.Missing) ([]client.Observation, error) {
	l.Warnings = nil
	if err := l.recall(ctx); err != nil {
		return nil, err
	}
	next := map[fact]client.Observation{}
	last := func(f fact) said {
		if o, planned := next[f]; planned {
			return said{o.Seq, o.Value, o.HomeOnly}
		}
		return l.said[f]
	}
	add := func(o client.Observation) {
		if f := (fact{o.Thing, o.Attribute}); o.Seq > last(f).seq {
			next[f] = o
		}
	}
	var endings []client.Observation
	stated := map[string]time.Time{} // the ends that the messages in hand give, which an earlier release may have read as sooner
	for i := range messages {
		m := messages[i]
		if !m.Actual {
			continue
		} else if m.Sent.After(latest.Add(accuracy)) && m.References != nil {
			l.Warnings, m.References = append(l.Warnings, fmt.Sprintf("%.200s is dated in the future, so it replaces nothing yet", m.Identifier)), nil
		}
		for _, o := range l.reportsOf(&m) {
			if o.Seq%8 > 0 {
				endings = append(endings, o)
			} else if add(o); o.Attribute == "status" && last(fact{o.Thing, "status"}).seq == o.Seq {
				stated[o.Thing] = m.Expires
			}
		}
	}
	endings = l.withUnsaved(endings)
	for _, f := range slices.Concat(slices.Collect(maps.Keys(l.said)), slices.Collect(maps.Keys(next))) {
		status, ends := last(f), last(fact{f.thing, "ends"})
		if f.attribute != "status" || status.value != client.Text(inForce) || strings.Count(f.thing, "/") < 2 {
			continue
		}
		end, inHand := stated[f.thing]
		if !inHand && ends.seq >= status.seq { // an earlier message of the same identifier gives this one no end
			end, _ = time.Parse(time.RFC3339, ends.value.Text)
		}
		if !end.IsZero() && end.Before(now) {
			// It is of its warning's own edition, so that a loader who never saw the update does not outrank that.
			o := l.edition(f.thing, "status", expired, status.sent(), status.homeOnly)
			o.ObservedAt = slices.MaxFunc([]time.Time{end, o.ObservedAt}, time.Time.Compare)
			endings = append(endings, o)
		}
	}
	endings = slices.DeleteFunc(endings, func(o client.Observation) bool {
		status := last(fact{o.Thing, o.Attribute})
		return slices.ContainsFunc(missing, func(m capalert.Missing) bool { return mayCarryOn(m, o.Thing, status.sent()) })
	})
	for _, o := range endings {
		add(o)
		delete(l.unsaved, fact{o.Thing, o.Attribute})
	}
	// Warnings go first, so that an update which is cut short leaves two and not none.
	return slices.SortedFunc(maps.Values(next), func(a, b client.Observation) int {
		return cmp.Or(cmp.Compare(a.Seq%8, b.Seq%8), cmp.Compare(a.Thing, b.Thing), cmp.Compare(a.Attribute, b.Attribute))
	}), nil
}

// withUnsaved returns the newest ending of each fact, of these and of those that were held back, that the network lacks.
func (l *Loader) withUnsaved(endings []client.Observation) []client.Observation {
	all := slices.AppendSeq(endings, maps.Values(l.unsaved))
	l.unsaved = map[fact]client.Observation{}
	for _, o := range all {
		if f := (fact{o.Thing, o.Attribute}); o.Seq > max(l.said[f].seq, l.unsaved[f].Seq) {
			l.unsaved[f] = o
		}
	}
	return slices.Collect(maps.Values(l.unsaved))
}

// mayCarryOn reports whether a missing message may be an update of an alert.
func mayCarryOn(m capalert.Missing, thing string, sent time.Time) bool {
	if m.Behind {
		return m.Sent.After(sent)
	}
	return !m.Test && (m.Sender == "" || strings.HasPrefix(thing, thingOf(m.Sender, ""))) && (m.Sent.IsZero() || !m.Sent.Add(accuracy).Before(sent))
}

// Send saves a plan. It ends nothing unless every warning has been saved.
func (l *Loader) Send(ctx context.Context, plan []client.Observation) (err error) {
	endings := len(plan)
	if i := slices.IndexFunc(plan, func(o client.Observation) bool { return o.Seq%8 > 0 }); i >= 0 {
		endings = i
	}
	for _, part := range [][]client.Observation{plan[:endings], plan[endings:]} {
		const atOnce = 24 // so many of the largest places fit in a request
		for some := range slices.Chunk(part, atOnce) {
			err = cmp.Or(err, l.send(ctx, some))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Loader) send(ctx context.Context, some []client.Observation) error {
	batch := &client.Batch{Observations: some}
	batch.Boot, batch.SentAt, batch.Accuracy, batch.Exact = boot, time.Now(), accuracy.Seconds(), true
	receipt, err := l.Source.Report(ctx, batch)
	if err != nil {
		return err
	}
	for i, result := range receipt.Results {
		if o := &some[i]; !result.Saved() {
			err = errors.Join(err, fmt.Errorf("%.200s: %s", o.Thing, result.Error))
		}
	}
	return err
}
