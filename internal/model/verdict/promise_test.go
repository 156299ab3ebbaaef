package verdict_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// These are the promises of internal/model/verdict/README.md, in its order. live_test.go has the tenth.

func gist(v verdict.Verdict) string {
	return fmt.Sprintf("%v by %v, %d against %d", v.Value, v.Rule, v.Support, v.Opposition)
}

// eachClaim runs a property on the claims that it applies to, and fails if there were none.
func eachClaim(t *testing.T, property func(w *world, v verdict.Verdict, i int, records []record.Record) (applies, holds bool)) {
	tried := 0
	eachWorld(t, func(w *world, records []record.Record) error {
		v := w.decide(records)
		for i := range records {
			if applies, holds := property(w, v, i, records); applies && !holds {
				return fmt.Errorf("it fails for claim %d", i)
			} else if applies {
				tried++
			}
		}
		return nil
	})
	if tried == 0 {
		t.Error("the property applied to no claim")
	}
}

// unanswered reports whether x is a credible report that no other witness's report, and no ruling, can have answered.
func (w *world) unanswered(v verdict.Verdict, x *record.Record, records []record.Record) bool {
	class := w.credibleAs(x)
	if class < 0 || lineage(x) != verdict.FirstHand {
		return false
	}
	if w.rule().AnyClassAnswers {
		class = min(class, w.policy.Treaty.CredibleClass)
	}
	return !w.overtaken(x, class, records) && !ruledOn(v, x, records)
}

func TestACredibleHazardHoldsUntilItIsAnswered(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, v verdict.Verdict, i int, records []record.Record) (bool, bool) {
		x := &records[i]
		return w.sense(x) == treaty.Hazard && alone(x, records) && w.unanswered(v, x, records), v.Hazard
	})
}

func TestAHazardOutlastsANextReportThatItsDeviceDatesEarlier(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, _ verdict.Verdict, i int, records []record.Record) (bool, bool) {
		if x := &records[i]; w.sense(x) != treaty.Hazard || !alone(x, records) || x.ObservedAt == record.NoReading || isListing(x) {
			return false, false
		}
		next := records[i]
		next.Seq, next.ObservedAt, next.Value = next.Seq+1, next.ObservedAt-1, w.value()
		records = append(slices.Clip(records), next)
		v := w.decide(records)
		return w.unanswered(v, &records[i], records), v.Hazard
	})
}

func TestAHazardOutlastsBackdatedReportsThatAreNotProvablyLater(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, _ verdict.Verdict, i int, records []record.Record) (bool, bool) {
		x := records[i]
		if w.sense(&x) != treaty.Hazard || !alone(&records[i], records) || record.IsBackdated(x.Confidence) || isListing(&x) || x.Stamp.Earliest > x.Stamp.Latest {
			return false, false
		}
		records = slices.Clip(records)
		for n := range uint64(1 + w.IntN(3)) {
			note := x
			note.Seq, note.Value, note.Confidence = x.Seq+1+n, pick(w, x.Value, w.value()), x.Confidence|record.Backdated
			note.Stamp = w.stamp()
			note.Stamp.Era, note.Stamp.Earliest = x.Stamp.Era, min(note.Stamp.Earliest, x.Stamp.Latest)
			if note.Stamp.Earliest > note.Stamp.Latest {
				return false, false
			}
			records = append(records, note)
		}
		v := w.decide(records)
		return w.unanswered(v, &records[i], records), v.Hazard
	})
}

func TestAnAllClearNeedsFourTimesTheHazards(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, v verdict.Verdict, i int, records []record.Record) (bool, bool) {
		in := v.Inputs[i]
		return v.Status == verdict.Settled && v.Rule != verdict.Ruled && !v.Hazard && in.Role.Counted() && w.sense(&records[i]) == treaty.Hazard,
			in.Role == verdict.RoleOpposes && v.Support >= 4*in.Weight
	})
}

func (w *world) fullWeight(r *record.Record, in verdict.Input) int64 {
	confidence := int64(record.Percent(r.Confidence))
	if confidence == 0 || lineage(r) == verdict.Bulletin {
		confidence = 100
	}
	return w.policy.Treaty.Classes[in.Class].Weight * confidence * 10
}

// mayBeOlder reports whether a telling's name has two values, and its own has been told in another era too. That may be the first.
func (w *world) mayBeOlder(x *record.Record, records []record.Record) bool {
	told := func(y *record.Record, same bool) bool {
		return lineage(x) == verdict.Bulletin && lineage(y) == verdict.Bulletin && y.Extra.Bulletin == x.Extra.Bulletin && (y.Value == x.Value) == same
	}
	return some(records, func(y *record.Record) bool { return told(y, false) }) &&
		some(records, func(y *record.Record) bool { return told(y, true) && eraOf(y) != eraOf(x) })
}

// leadOfEveryTry is how far a report provably follows another, whichever of its earlier copies was the sighting.
// A first-hand warning that follows a higher number may be the retry of a copy that is gone.
func (w *world) leadOfEveryTry(y, x *record.Record, in verdict.Input, records []record.Record) time.Duration {
	lead := w.lead(y, x)
	if lineage(y) != verdict.FirstHand {
		return lead
	}
	if in.Flags&verdict.Renumbered != 0 && w.sense(y).Warns() {
		return 0
	}
	for i := range records {
		if first := &records[i]; first.ID() == y.ID() && y.Stamp.Follows(first.Stamp) {
			if lead = min(lead, w.lead(first, x)); first.Stamp.Era != y.Stamp.Era {
				return 0
			}
		}
	}
	return lead
}

func TestANumberFadesFastBehindAMoreCautiousOne(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, v verdict.Verdict, i int, records []record.Record) (bool, bool) {
		var behind time.Duration
		x := w.rule().Read(records[i].Value)
		for k := range records {
			y := w.rule().Read(records[k].Value)
			if v.Inputs[k].Role.Counted() && x.IsNumber() && y.IsNumber() && y.Compare(&x) < 0 && !w.rule().Agrees(&x, &y) && !w.mayBeOlder(&records[k], records) {
				behind = max(behind, w.leadOfEveryTry(&records[k], &records[i], v.Inputs[k], records))
			}
		}
		applies := w.eras <= 4 && v.Inputs[i].Role.Counted() && behind >= 10*time.Minute
		return applies, applies && v.Inputs[i].Weight <= w.fullWeight(&records[i], v.Inputs[i])>>(behind/(10*time.Minute))
	})
}

func TestAnUnlistedValueIsNoVoteForTheAllClear(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, v verdict.Verdict, i int, records []record.Record) (bool, bool) {
		x := &records[i]
		return w.sense(x) == treaty.Unlisted && alone(x, records) && w.unanswered(v, x, records), w.rule().Sense(v.Value).Warns()
	})
}

func TestSpellingChangesNothing(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		want := w.decide(records)
		claims, idOf := claimsOf(records)
		for i, c := range claims {
			spelt := c.Value.Kind != record.Number || w.rule().Numeric // other rules read no text as a number
			if sense := w.sense(&records[i]); spelt && c.Lineage != verdict.Bulletin && (sense == treaty.Hazard || sense == treaty.Clear) {
				claims[i].Value = record.TextValue(pick(w, "", " ", "\ufeff") + strings.ToUpper(c.Value.String()) + pick(w, "", "\u00a0"))
			}
		}
		if got := w.judge().Decide(w.policy, w.thing, w.attribute, claims, idOf); gist(got) != gist(want) || got.Rank < want.Rank && len(w.policy.Earlier) == 0 {
			return fmt.Errorf("respelt, it is %s with rank %d", gist(got), got.Rank)
		}
		return nil
	})
}

func TestARulingOverrulesOnlyWhatItNames(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, v verdict.Verdict, i int, records []record.Record) (bool, bool) {
		role := v.Inputs[i].Role
		if role == verdict.RoleOverruled {
			return true, some(records, func(r *record.Record) bool { return names(r, &records[i]) && !w.overdrawn(r) && !w.revoked(r) })
		}
		return v.Rule == verdict.Ruled && role == verdict.RoleOpposes, ruledOn(v, &records[i], records)
	})
}

// standsUnder reports whether x is a ruling of hazard, under some treaty, that nothing can have ended.
func (w *world) standsUnder(t *treaty.Treaty, v verdict.Verdict, x *record.Record, records []record.Record) bool {
	if lineage(x) != verdict.Ruling || w.sense(x) != treaty.Hazard || w.revoked(x) || !t.MayRule(record.KindOf(w.thing), x.Teller.Network, x.Teller.Level) {
		return false
	}
	lasts, _ := record.Lasts(x.Extra.Ruling)
	for i := range records {
		y := &records[i]
		withdraws := lineage(y) == verdict.Ruling && y.Teller.Session == x.Teller.Session && y.Seq > x.Seq && y.Value.Kind == record.Withdrawn
		copied := y != x && y.ID() == x.ID()
		if (names(y, x) || withdraws) && !w.overdrawn(y) || copied || lasts > 0 && v.Inputs[i].Role.Counted() && (!w.sense(y).Warns() || w.policy.Rule(w.thing, w.attribute).Sense(v.Value).Warns()) && w.lead(y, x) > lasts {
			return false
		}
	}
	return true
}

func TestARulingOfHazardStandsUntilItIsEnded(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, v verdict.Verdict, i int, records []record.Record) (bool, bool) {
		for _, terms := range append(slices.Clip(w.policy.Earlier), w.policy.Treaty) {
			if w.standsUnder(terms, v, &records[i], records) {
				return true, v.Hazard || v.Rank > 0 && terms.Mandate(record.KindOf(w.thing)).Together
			}
		}
		return false, false
	})
}

func TestARevocationOpensNothingInSilence(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, v verdict.Verdict, i int, records []record.Record) (bool, bool) {
		x := &records[i]
		distrusted := w.revoked(x) || w.overdrawn(x) && v.Inputs[i].Role == verdict.RoleOverdrawn
		return distrusted && v.Inputs[i].Role.IsInput() && lineage(x) != verdict.Repeat && w.tellerClass(x) >= w.rule().CredibleClass &&
			!w.overtaken(x, w.tellerClass(x), records) && !ruledOn(v, x, records), v.Hazard || v.Rank > 0
	})
}

func TestUnknownAgeIsNotYouth(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, v verdict.Verdict, i int, records []record.Record) (bool, bool) {
		hazard := &records[i]
		if w.eras > 4 || v.Rank > 0 || v.Hazard || v.Rule == verdict.Ruled || w.sense(hazard) != treaty.Hazard || v.Inputs[i].Weight == 0 {
			return false, false
		}
		_, to, _, ends := w.bounds(hazard)
		var rest int64
		for k := range records {
			x := &records[k]
			from, _, starts, _ := w.bounds(x)
			if floor, related := w.policy.Order.Floor(eraOf(x), from, eraOf(hazard)); v.Inputs[k].Role.Counted() && w.sense(x) != treaty.Hazard && starts && ends && related {
				rest += w.fullWeight(x, v.Inputs[k]) >> (max(to-floor, 0) / w.rule().HalfLife.Milliseconds())
			}
		}
		return true, rest > v.Inputs[i].Weight
	})
}

func TestSayingItAgainChangesNothing(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		records = without(records, verdict.Ruling, verdict.Repeat, verdict.Unreadable) // a ruling has not weighed what is said again
		want, x := w.decide(records), &records[w.IntN(len(records))]
		again := *x
		switch {
		case x.Stamp.Earliest > x.Stamp.Latest || x.Stamp.Latest == record.NoLatest || len(w.evidence.Caps) > 0:
			return nil
		case lineage(x) == verdict.Bulletin: // told again later, by anyone of its level
			again.Teller = record.Intern(x.Teller.Network, "another", "a", "test", x.Teller.Level)
			again.Stamp.Earliest, again.Stamp.Latest = pick(w, record.NoEarliest, x.Stamp.Latest), x.Stamp.Latest+1+w.Int32N(9000)
			if w.revoked(x) || !want.Inputs[slices.IndexFunc(records, func(r record.Record) bool { return r == *x })].Role.IsInput() {
				return nil
			}
		case lineage(x) == verdict.Doubt && want.Inputs[slices.IndexFunc(records, func(r record.Record) bool { return r == *x })].Role != verdict.RoleDoubt && some(records, func(y *record.Record) bool {
			return y.Teller.Witness == x.Teller.Witness && lineage(y) == verdict.FirstHand
		}):
			return nil // after its witness's next word, the same doubt is news
		case alone(x, records) && !isListing(x): // less surely, or without its token, or after a reboot
			again.Teller = record.Intern(x.Teller.Network, x.Teller.Source, pick(w, x.Teller.Boot, "next"), "test", x.Teller.Level)
			again.Seq, again.Confidence, again.Stamp.Earliest = x.Seq+1, pick(w, x.Confidence, 1), pick(w, x.Stamp.Earliest, record.NoEarliest)
			if lineage(x) == verdict.Doubt {
				again = doubtOf(again)
			}
		default:
			return nil
		}
		if got := w.decide(append(records, again)); gist(got) != gist(want) {
			return fmt.Errorf("%s became %s with %+v", gist(want), gist(got), again)
		}
		return nil
	})
}

func TestOnlyAsHighATellerReplacesABulletin(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, v verdict.Verdict, i int, records []record.Record) (bool, bool) {
		x := &records[i]
		if lineage(x) != verdict.Bulletin || v.Inputs[i].Role != verdict.RoleReplaced {
			return false, false
		}
		body, _ := w.policy.Treaty.IssuerOf(x.Extra.Bulletin)
		edition, _ := record.EditionOf(x.Extra.Bulletin)
		mine, flagged := w.rule().Read(x.Value), v.Inputs[i].Flags&verdict.ArrivedLater != 0
		tells := func(y, told *record.Record) bool {
			return lineage(y) == verdict.Bulletin && y.Extra.Bulletin == told.Extra.Bulletin && w.rule().Read(y.Value).Value == w.rule().Read(told.Value).Value && !w.revoked(y)
		}
		// What is retold is no bulletin. Its first telling is, and the property is asked of that.
		if v.Inputs[i].Flags&(verdict.ArrivedLater|verdict.ReadsLater) != 0 && int(v.Inputs[i].Class) == w.tellerClass(x) && some(records, func(y *record.Record) bool {
			return y != x && tells(y, x)
		}) && some(records, func(y *record.Record) bool {
			return lineage(y) == verdict.Bulletin && y.Extra.Bulletin == x.Extra.Bulletin && !tells(y, x) && !w.revoked(y)
		}) {
			return false, false
		}
		vouched := func(told *record.Record) bool {
			return some(records, func(y *record.Record) bool { return tells(y, told) && w.tellerClass(y) >= w.rule().CredibleClass })
		}
		// An overlap stands for the other network's list. It ends no warning, and nothing that this network has told too.
		unseen := !mine.Sense.Warns() && slices.ContainsFunc(w.policy.Overlaps, func(o verdict.Overlap) bool {
			hidden := o.Series == edition.Series && o.From < edition.Stated && edition.Stated < o.Until
			toldBy := func(network string) bool {
				return some(records, func(y *record.Record) bool {
					return tells(y, x) && y.Teller.Network == network && !w.overdrawn(y) && w.tellerClass(y) >= 0
				})
			}
			return hidden && toldBy(o.Teller) && !toldBy(o.Other) && (o.Whole || some(records, func(y *record.Record) bool {
				return lineage(y) == verdict.Bulletin && strings.HasPrefix(y.Extra.Bulletin, o.Series) && new(w.rule().Read(y.Value)).Graver(&mine)
			}))
		})
		ofItsIssuer := func(y *record.Record) bool {
			if lineage(y) != verdict.Bulletin {
				return false
			}
			other, _ := w.policy.Treaty.IssuerOf(y.Extra.Bulletin)
			return other == body
		}
		graver := func(y *record.Record) bool {
			limits := w.rule().Graded() && w.sense(y) == treaty.Clear && !w.rule().AllClear(y.Value) // so a withdrawal lifts it
			if w.rule().HazardAt != nil && new(w.rule().Read(y.Value)).IsNumber() {                  // a harmless depth outlasts only its own series' older withdrawal
				limits = limits && !mayBeNewer(x.Extra.Bulletin, y.Extra.Bulletin)
			}
			return w.sense(y) != treaty.NoValue && new(w.rule().Read(y.Value)).Graver(&mine) && !mine.Sense.Warns() || limits && mine.Sense == treaty.NoValue
		}
		// Anyone's graver word, under x's name or outside its series, leaves x's name no proof that it is the newest.
		disputed := some(records, func(z *record.Record) bool {
			return ofItsIssuer(z) && !w.revoked(z) && graver(z) && mayBeNewer(z.Extra.Bulletin, x.Extra.Bulletin)
		})
		// A list's null has no vote to lose. Beside anyone's clear listing of the same edition, which it does not end, it is only kept in sight.
		stranded := flagged && v.Rank > 0 && mine.Sense == treaty.NoValue && strings.Contains(x.Extra.Bulletin, "@") && some(records, func(y *record.Record) bool {
			return ofItsIssuer(y) && y.Extra.Bulletin == x.Extra.Bulletin && w.sense(y) == treaty.Clear && !w.revoked(y)
		})
		return true, unseen || stranded || some(records, func(y *record.Record) bool {
			if !ofItsIssuer(y) || y.Extra.Bulletin == x.Extra.Bulletin && y.Value == x.Value {
				return false
			}
			credibleList := strings.Contains(y.Extra.Bulletin, "@") && w.tellerClass(y) >= w.rule().CredibleClass
			// A lower teller's word must be credible and more cautious. It sets aside no warning, and leaves x in sight unless that is the older, by name or by proof.
			newer := mayBeNewer(y.Extra.Bulletin, x.Extra.Bulletin) && !mayBeNewer(x.Extra.Bulletin, y.Extra.Bulletin)
			return w.tellerClass(y) >= w.tellerClass(x) || credibleList || graver(y) && vouched(y) && (newer || w.startsAfter(y, x) || flagged && (disputed || !w.startsAfter(x, y)))
		})
	})
}

// startsAfter reports whether y is provably later than x, by their exact stamps.
func (w *world) startsAfter(y, x *record.Record) bool {
	ms := func(r *record.Record, tick int32) int64 {
		if limit, capped := w.policy.Order.Cap(eraOf(r)); capped {
			return min(250*int64(tick), limit)
		}
		return 250 * int64(tick)
	}
	floor, related := w.policy.Order.Floor(eraOf(y), ms(y, y.Stamp.Earliest), eraOf(x))
	end := ms(x, x.Stamp.Latest)
	bounded := x.Stamp.Earliest <= x.Stamp.Latest && y.Stamp.Earliest <= y.Stamp.Latest
	return related && bounded && y.Stamp.Earliest != record.NoEarliest && floor > end
}

// mayBeNewer reports whether one bulletin's name is not earlier in another's series.
func mayBeNewer(y, x string) bool {
	edition, dated := record.EditionOf(x)
	other, otherDated := record.EditionOf(y)
	if dated || otherDated {
		return !dated || !otherDated || !edition.Revises(other)
	}
	series, serial, numbered := record.SerialOf(x)
	otherSeries, otherSerial, ok := record.SerialOf(y)
	return !numbered || !ok || otherSeries != series || otherSerial >= serial
}

func TestARepeatChangesNoValueAndQueuesAnUnheardHazard(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		if records[0].Extra = nil; lineage(&records[0]) == verdict.Doubt {
			records[0].Confidence = 0 // it takes a report to keep the fact from being hearsay
		}
		want, repeat := w.decide(records), w.record(nil)
		original := record.Record{Teller: record.Intern("tessaly", "far-away", "a", "test", "customer"), Seq: 7}
		repeat.Teller, repeat.Extra = record.Intern("norvale", "desk", "a", "test", "public"), repeatOf(&original)
		// The desk goes on to pass on someone else's word.
		next := repeat
		next.Seq, next.Value, next.Extra = repeat.Seq+1, w.value(), repeatOf(&records[0])
		got := w.decide(append(records, repeat, next))
		if gist(got) != gist(want) || got.Rank < want.Rank || w.sense(&repeat) == treaty.Hazard && got.Reasons&verdict.ReasonRepeatedHazard == 0 {
			return fmt.Errorf("with a repeat of %v it is %s, queued for %v", repeat.Value, gist(got), got.Reasons.Names())
		}
		if w.sense(&repeat) != treaty.Hazard || w.decide(append(records, next)).Reasons&verdict.ReasonRepeatedHazard != 0 {
			return nil
		}
		later := w.record(nil)
		later.Teller, later.Seq, later.Extra = original.Teller, original.Seq+w.Uint64N(2), nil
		if later.Seq == original.Seq {
			later.Value = repeat.Value
		}
		records = without(records, verdict.Repeat)
		if w.decide(append(records, repeat, later)).Reasons&verdict.ReasonRepeatedHazard != 0 {
			return errors.New("the repeat still queues the fact after its original came")
		}
		return nil
	})
}

func TestWitnessesOfOneSourceAreAsSeparateSources(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		if w.lists {
			return nil // a feed is one witness, whichever sources load it
		}
		records = without(records, verdict.Repeat, verdict.Bulletin) // whose tellers break ties by name
		p := w.with(func(b *verdict.Basis) { b.Revoked = nil })
		want := decide(w.judge(), p, records)
		claims, idOf := claimsOf(records)
		for i, c := range claims {
			claims[i].Teller = record.Intern(c.Teller.Network, "agent", record.JoinBoot(c.Teller.Boot, c.Teller.Source), "test", c.Teller.Level)
		}
		if got := w.judge().Decide(p, w.thing, w.attribute, claims, idOf); gist(got) != gist(want) || got.Rank != want.Rank {
			return fmt.Errorf("as topics of one agent it is %s with rank %d", gist(got), got.Rank)
		}
		return nil
	})
}

func TestDeviceClocksChangeNoWeightAndOpenNothing(t *testing.T) {
	t.Parallel()
	escalations := 0
	eachWorld(t, func(w *world, records []record.Record) error {
		records = w.asStored(records)
		with := w.decide(records)
		for clocks, got := range w.withoutReadings(records, with) {
			sameWeight := func(a, b verdict.Input) bool { return a.Weight == b.Weight }
			byItsDate := false // a backdated report counts that would not if it had only an age
			for i, in := range with.Inputs {
				byItsDate = byItsDate || clocks == "taken away" && record.IsBackdated(records[i].Confidence) && in.Role.Counted() && !got.Inputs[i].Role.Counted()
			}
			if !byItsDate && !slices.EqualFunc(got.Inputs, with.Inputs, sameWeight) || with.Rank == 0 && got.Value != with.Value {
				return fmt.Errorf("with the clocks %s it is %+v", clocks, got)
			}
			if got.Rank == 0 && with.Rank > 0 {
				escalations++
			}
		}
		return nil
	})
	if escalations == 0 {
		t.Error("no reading escalated a fact")
	}
}

func TestANewTreatyOpensNothingInSilence(t *testing.T) {
	t.Parallel()
	eachClaim(t, func(w *world, v verdict.Verdict, i int, records []record.Record) (bool, bool) {
		if x := &records[i]; alone(x, records) && !ruledOn(v, x, records) {
			for n, terms := range w.policy.Earlier {
				then := *w
				then.policy = w.with(func(b *verdict.Basis) { b.Treaty, b.Earlier = terms, b.Earlier[:n] })
				if then.sense(x) == treaty.Hazard && then.unanswered(then.decide(records), x, records) {
					return true, v.Hazard || v.Rank > 0
				}
			}
		}
		return false, false
	})
}

func TestJoiningAndLeavingChangeNoReportsWeight(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		records = without(records, verdict.Ruling)
		both, one := w.policy.Treaty, *w.policy.Treaty
		one.Members = pick(w, both.Members[:1], both.Members[1:])
		w.policy = w.with(func(b *verdict.Basis) { b.Earlier = nil })
		left := w.with(func(b *verdict.Basis) { b.Treaty, b.Earlier = &one, []*treaty.Treaty{both} })
		joined := w.with(func(b *verdict.Basis) { b.Earlier = []*treaty.Treaty{&one} })
		return errors.Join(w.sameOutcome(records, left, records), w.sameOutcome(records, joined, records))
	})
}

// Whatever has queued a fact, the members' rulings clear it if they name the
// counted inputs, the other rulings, and the inputs that are flagged unanswered.
func TestRulingsCanClearAnyQueue(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		w.policy = w.with(func(b *verdict.Basis) { b.Overdrawn = nil })
		var weighed []record.ID
		for i, in := range w.decide(records).Inputs {
			if in.Role.Counted() || in.Flags&verdict.Unanswered != 0 || lineage(&records[i]) == verdict.Ruling {
				weighed = append(weighed, records[i].ID())
			}
		}
		value := pick(w, record.TextValue("open"), record.NumberValue(5, 0))
		for _, network := range networks {
			level := treaty.ExampleLevel(network, 4)
			ruling := record.NewRulingUnder(w.policy.VersionToState(w.thing, network, level), weighed, 0) // as a store makes it
			records = append(records, record.Record{Thing: w.thing, Attribute: w.attribute, Value: value,
				Teller: record.Intern(network, "chief", record.RulingBoot, "test", level),
				Stamp:  record.Stamp{Era: 1, Latest: record.NoLatest}, Extra: &record.Extra{Ruling: ruling}})
		}
		if v := w.decide(records); v.Rule != verdict.Ruled || v.Rank > 0 {
			return fmt.Errorf("after the rulings it is %s, queued for %v", gist(v), v.Reasons.Names())
		}
		return nil
	})
}

func TestAnOverdrawnPartnersRevocationsAndAllClearsCountForNothing(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		w.policy = w.with(func(b *verdict.Basis) { b.Overdrawn = []string{"tessaly"} })
		for i, in := range w.decide(records).Inputs {
			if r := &records[i]; w.overdrawn(r) && w.sense(r) != treaty.Hazard && (in.Role.Counted() || in.Role == verdict.RoleRuling) {
				return fmt.Errorf("claim %d is %v", i, in.Role)
			}
		}
		return w.sameOutcome(records, w.with(func(b *verdict.Basis) { b.Revoked = nil }), records)
	})
}
