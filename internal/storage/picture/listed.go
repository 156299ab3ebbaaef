package picture

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Listed returns what a feed says in the partition. The recall's teller has the boot under which it would import.
// Which claims stand is the verdict's to say, so that an import leaves out only what the picture already shows.
func (p *Partition) Listed(ask Recall) answer.FeedPage {
	b := takeWorkspace()
	defer workspaces.GiveBack(b)
	r := newFeedRecall(ask, p.Policy(), b)
	leads := func(l *layer) (bool, error) {
		// A summary's entries have no boots, but its bulletins have their names.
		return l.HasTeller(func(t *record.Teller) bool { return r.loads(t) || r.series != "" && t.Boot == "" })
	}
	p.note(p.facts(&b.entry, walk{leads: leads, places: true}, func() bool {
		if !b.entry.Key.Fact {
			r.listPlace()
		} else if slices.ContainsFunc(b.entry.Claims, func(c run.Claim) bool { return r.loads(c.Teller) || r.isFeeds(&c) }) {
			b.entry.Claims = run.PruneClaims(b.entry.Claims)
			r.listFact()
		}
		return true
	}))
	r.page.Lists = newestLists(r.lists)
	for k, f := range r.page.Facts {
		if (k == 0 || f.Thing != r.page.Facts[k-1].Thing) && p.HasLinks(f.Thing) {
			r.page.Linked = append(r.page.Linked, f.Thing)
		}
	}
	return r.page
}

type feedRecall struct {
	recall
	*workspace
	feed     string
	series   string // of an outside feed's bulletins
	counts   bool   // the caller's claims do
	rule     *treaty.Rule
	lists    map[answer.List]bool
	reported []answer.Listing // room for those of one fact
	page     answer.FeedPage
}

func newFeedRecall(ask Recall, policy *verdict.Policy, b *workspace) *feedRecall {
	r := &feedRecall{recall: recall{Recall: ask, policy: policy}, workspace: b, lists: map[answer.List]bool{}}
	r.feed, _, _ = record.FeedOf(ask.Teller)
	r.page.Places = map[string][2]float64{}
	r.class, r.counts = policy.Counts(ask.Teller)
	if ask.Issuer != answer.SelfIssuer {
		r.series = record.FeedSeries(ask.Issuer, r.feed)
	}
	return r
}

// loads reports whether a teller is one of the feed's loaders.
func (r *feedRecall) loads(t *record.Teller) bool {
	feed, _, imports := record.FeedOf(t)
	return imports && feed == r.feed && (r.series != "" || r.isColleague(t)) && (feed != answer.ExportFeed || r.isCaller(t))
}

func (r *feedRecall) isColleague(t *record.Teller) bool {
	return t.Network == r.Teller.Network && t.Authority == r.Teller.Authority
}

func (r *feedRecall) isCaller(t *record.Teller) bool { return t.Witness == r.Teller.Witness }

func (r *feedRecall) isRevoked(t *record.Teller) bool {
	return slices.Contains(r.policy.Revoked, verdict.Source{Network: t.Network, Name: t.Source})
}

// isFeeds reports whether a claim is the feed's word, or its doubt.
func (r *feedRecall) isFeeds(c *run.Claim) bool {
	if r.series == "" {
		return (c.Lineage == verdict.FirstHand || c.Lineage == verdict.Doubt && c.Ref == "") && r.loads(c.Teller)
	}
	return (c.Lineage == verdict.Bulletin || c.Lineage == verdict.Doubt) && (strings.HasPrefix(c.Ref, r.series) || r.loads(c.Teller) && record.Folder(c.Ref) == r.Issuer)
}

// isSibling reports whether a claim that is not the feed's is the word of another feed of the same body.
func (r *feedRecall) isSibling(c *run.Claim) bool {
	_, _, imports := record.FeedOf(c.Teller)
	if r.series != "" {
		return imports && c.Lineage == verdict.Bulletin && strings.HasPrefix(c.Ref, r.Issuer)
	}
	return imports && c.Lineage == verdict.FirstHand && r.isColleague(c.Teller)
}

// holdsBack reports whether a loader's lists can make the caller's late. That is so
// for all attributes at once, so it is not enough to be credible for one, as a gauge is.
func (r *feedRecall) holdsBack(t *record.Teller) bool {
	class, _ := r.policy.Counts(t)
	return class >= r.class || r.policy.Treaty == nil || int(class) >= r.policy.Treaty.CredibleClass
}

// maySee keeps from a source, which may not read the picture, the home-only reports that its own list could not replace.
func (r *feedRecall) maySee(c *run.Claim) bool {
	return !c.HomeOnly || r.isCaller(c.Teller) || r.isColleague(c.Teller) && r.mayRelist(c.Teller)
}

func (r *feedRecall) mayRelist(t *record.Teller) bool {
	return r.policy.MayRelist(record.KindOf(r.entry.Key.Thing), r.entry.Key.Attribute, r.Teller, t)
}

// heeded reports whether a claim is the caller's, or counts.
func (r *feedRecall) heeded(c *run.Claim) bool {
	_, counts := r.policy.Counts(c.Teller)
	return r.isCaller(c.Teller) || counts && r.maySee(c)
}

// listPlace notes where the feed last put the thing in hand.
func (r *feedRecall) listPlace() {
	given := slices.DeleteFunc(r.entry.Sightings, func(s run.Sighting) bool {
		c := run.Claim{Claim: verdict.Claim{Teller: s.Teller, Lineage: s.Lineage, Ref: s.Bulletin}, HomeOnly: s.HomeOnly}
		return !s.Known() || !r.isFeeds(&c) || !r.heeded(&c)
	})
	if len(given) > 0 {
		r.page.Places[r.entry.Key.Thing] = slices.MaxFunc(given, func(a, b run.Sighting) int {
			return cmp.Or(editionOf(a.Bulletin).Compare(editionOf(b.Bulletin)), cmp.Compare(a.Seq, b.Seq))
		}).Point
	}
}

func editionOf(bulletin string) record.Edition {
	edition, _ := record.EditionOf(bulletin)
	return edition
}

func (r *feedRecall) listFact() {
	key := r.key()
	r.rule = r.policy.Rule(key.Thing, key.Attribute)
	f := answer.Listed{Thing: key.Thing, Attribute: key.Attribute, KeptHome: true}
	var last, own, repeat *run.Claim
	reported := r.reported[:0]
	higher := func(held, c *run.Claim) *run.Claim {
		if held == nil {
			return c
		}
		if current := c.Teller.Boot == r.Teller.Boot; current && held.Teller.Boot != r.Teller.Boot || c.Teller.Boot == held.Teller.Boot && c.Seq > held.Seq {
			return c
		}
		return held
	}
	for i := range r.entry.Claims {
		c := &r.entry.Claims[i]
		isTrace := c.Lineage == verdict.Repeat && c.Extra != nil && strings.Contains(c.Extra.Cites, answer.TraceMark+`"`)
		if !r.loads(c.Teller) && !r.isFeeds(c) {
			continue
		}
		// An unmapped colleague's is among those to pass, since a new treaty may make it count.
		if c.Teller.Boot == r.Teller.Boot && !isTrace && (r.isCaller(c.Teller) || r.series == "" && !r.isRevoked(c.Teller) && r.maySee(c)) {
			f.Revision = max(f.Revision, record.Revision(c.Seq))
		}
		if !r.heeded(c) {
			continue
		}
		l := r.listing(c)
		// Another body's feed may have the same name, and so the same boot.
		ours := r.isFeeds(c) || isTrace && strings.Contains(c.Extra.Cites, answer.CiteIssuer(r.Issuer)) || !isTrace && c.Lineage == verdict.Repeat && r.isCaller(c.Teller)
		if ours && !l.Weak && r.holdsBack(c.Teller) && !l.List.At.IsZero() {
			r.lists[l.List] = true
		}
		if r.isFeeds(c) && l.Partners && l.Latest.After(f.Abroad) {
			f.Abroad = l.Latest
		}
		switch {
		case isTrace && ours && strings.Contains(c.Extra.Cites, answer.NoticeCite):
			f.Notices = append(f.Notices, l)
		case isTrace && ours && strings.Contains(c.Extra.Cites, answer.GapCite):
			f.Gaps = append(f.Gaps, l)
		case isTrace:
			continue
		case l.Doubt && !r.counts && r.isCaller(c.Teller): // the verdict does not end it
			f.Doubts = append(f.Doubts, l)
		case r.isFeeds(c) && !l.Doubt:
			if last, reported = higher(last, c), append(reported, l); r.isCaller(c.Teller) {
				own = higher(own, c)
			}
			if at := seenAt(&l); !l.Weak && c.Value.Kind != record.Withdrawn && at.After(f.Seen) {
				f.Seen = at
			}
		case c.Lineage == verdict.Repeat && r.isCaller(c.Teller):
			repeat = higher(repeat, c)
		}
		f.KeptHome = f.KeptHome && c.HomeOnly
	}
	r.reported = reported
	f.Notices = slices.DeleteFunc(f.Notices, func(n answer.Listing) bool {
		return slices.ContainsFunc(reported, func(l answer.Listing) bool {
			outranks := r.series == "" && record.Revision(l.Seq) > record.Revision(n.Seq) || r.series != "" && l.List.At.After(n.List.At)
			return (n.HomeOnly || !l.HomeOnly) && (outranks || l.List.At.Equal(n.List.At) && l.List.File == n.List.File)
		})
	})
	f.Gaps = slices.DeleteFunc(f.Gaps, func(gap answer.Listing) bool {
		return slices.ContainsFunc(reported, func(l answer.Listing) bool { return (gap.HomeOnly || !l.HomeOnly) && closes(&l, &gap) })
	})
	if repeat != nil {
		f.Repeat = new(r.listing(repeat))
	}
	if !r.counts && own != nil { // the verdict does not order them
		f.Standing = []answer.Listing{r.listing(own)}
		f.Doubts = slices.DeleteFunc(f.Doubts, func(l answer.Listing) bool { return l.Seq < own.Seq })
	} else if last == nil {
		r.judgeFact(&f)
	} else {
		ended := r.listing(last)
		r.findLapsed(&f, reported)
		if r.judgeFact(&f); len(f.Standing) == 0 {
			f.Ended = &ended
		}
	}
	if last != nil || repeat != nil || f.Revision > 0 || len(f.Doubts)+len(f.Notices) > 0 {
		r.page.Facts = append(r.page.Facts, f)
	}
}

// closes reports whether a claim was made after a gap: by a later list, or by a correction of the one that had no reading.
func closes(l, gap *answer.Listing) bool {
	at := cmp.Or(l.List.At, l.ObservedAt) // a file with no time has a list for each row
	return at.After(gap.List.At) || at.Equal(gap.List.At) && record.Revision(l.Seq) >= record.Revision(gap.Seq)
}

// seenAt returns the time of a claim's row, or else the latest that its list can have been true.
func seenAt(l *answer.Listing) time.Time {
	switch {
	case !l.ObservedAt.IsZero():
		return l.ObservedAt
	case !l.List.At.IsZero():
		return l.List.At.Add(-min(0, l.List.Ahead))
	}
	return l.Latest // as in a summary
}

// findLapsed looks for a ruling whose stated end lies between the lists that have reported and now. Only a report can show
// the rule that it has passed, and a row with a time of its own is never confirmed. What was ruled makes no difference here.
func (r *feedRecall) findLapsed(f *answer.Listed, reported []answer.Listing) {
	for i := range r.entry.Claims {
		c := &r.entry.Claims[i]
		if c.Lineage != verdict.Ruling {
			continue
		}
		if lasts, _ := record.Lasts(c.Ref); lasts > 0 {
			made, related := r.floor(c, c.Stamp.Latest, timeline.EraKey{Network: r.Teller.Network, Era: r.Era})
			end := r.Era.Label(time.Duration(made)*time.Millisecond + lasts)
			if related && r.Now-made > lasts.Milliseconds() && !slices.ContainsFunc(reported, func(l answer.Listing) bool { return l.List.At.After(end) }) {
				f.Lapsed, f.LapsedAbroad = true, f.LapsedAbroad || !c.HomeOnly
			}
		}
	}
}

// judgeFact finds what stands at home and then, if that may differ, what stands for a partner.
// It hears only the claims that could end the feed's: those of its issuer, or of the caller's authority.
func (r *feedRecall) judgeFact(f *answer.Listed) {
	r.entry.Claims = slices.DeleteFunc(r.entry.Claims, func(c run.Claim) bool {
		issuers := r.series != "" && c.Lineage == verdict.Bulletin && strings.HasPrefix(c.Ref, r.Issuer)
		related := issuers || c.Lineage == verdict.FirstHand && r.isColleague(c.Teller)
		return !r.isFeeds(&c) && (!related || !r.maySee(&c))
	})
	r.findStanding(f, r.policy, false)
	held := len(r.entry.Claims)
	if r.keepShareable(); len(r.entry.Claims) < held || len(r.policy.Kept) > 0 {
		r.findStanding(f, r.policy.Abroad(), true)
	}
}

// findStanding judges the fact, and adds the claims that stand.
func (r *feedRecall) findStanding(f *answer.Listed, policy *verdict.Policy, abroad bool) {
	if len(r.entry.Claims) == 0 {
		return
	}
	v, claims := r.decide(policy), r.entry.Claims
	type message struct {
		name  string
		value treaty.Reading
	}
	names, stands, unseen := map[string]bool{}, map[message]bool{}, map[message]bool{}
	// A withdrawal that was too low to end a clear value is flagged as well, and saying it again would not help.
	clears := false
	for i, in := range v.Inputs {
		c := &claims[i]
		clears = clears || isStanding(in.Role) && c.Lineage != verdict.Doubt && r.isFeeds(c) && r.rule.Sense(c.Value) == treaty.Clear
	}
	stranded := func(i int) bool {
		return clears && v.Inputs[i].Flags&verdict.ArrivedLater != 0 && claims[i].Value.Kind == record.Withdrawn && r.isFeeds(&claims[i])
	}
	for i, in := range v.Inputs {
		c := &claims[i]
		if hidden := in.Flags&verdict.ArrivedLater != 0 && r.isFeeds(c); c.Lineage == verdict.Bulletin && (hidden || isStanding(in.Role)) {
			m := message{c.Ref, r.rule.Read(c.Value)}
			names[c.Ref], stands[m], unseen[m] = true, true, unseen[m] || hidden && !stranded(i)
		}
	}
	for i, in := range v.Inputs {
		c := &claims[i]
		if c.Lineage == verdict.Bulletin && !names[c.Ref] {
			continue // as all but the last edition are
		}
		m := message{c.Ref, r.rule.Read(c.Value)}
		switch retold := c.Lineage == verdict.Bulletin && (in.Role == verdict.RoleRetelling || in.Role == verdict.RoleReplaced) && stands[m]; {
		case !isStanding(in.Role) && !retold && !stranded(i):
		case r.isFeeds(c) && !r.maySee(c):
			f.Displaced = true
		case r.isFeeds(c):
			l, among := r.listing(c), &f.Standing
			if l.Unseen = unseen[m] && !l.Doubt; l.Doubt {
				among = &f.Doubts
			}
			if !slices.Contains(*among, l) && (!l.Doubt || r.heeded(c)) {
				l.OnlyAbroad = abroad
				*among = append(*among, l)
			}
		case !r.isSibling(c) || c.Value.Kind == record.Withdrawn:
		case new(r.listing(c)).HasGone():
			if at := r.listing(c).Latest; at.After(f.Left) && !c.HomeOnly {
				f.Left = at
			}
		case !slices.Contains(f.Siblings, c.Value):
			f.Siblings = append(f.Siblings, c.Value)
		}
	}
}

// isStanding reports whether a claim's witness has said nothing since. A later claim may have set it aside.
func isStanding(role verdict.Role) bool {
	return role.Counted() || role == verdict.RoleSetAside || role == verdict.RoleWithdrawal || role == verdict.RoleAwaiting || role == verdict.RoleDoubt
}

func (r *feedRecall) listing(c *run.Claim) answer.Listing {
	class, _ := r.policy.Counts(c.Teller)
	credible := r.rule.CredibleClass
	l := answer.Listing{
		Value: c.Value, Seq: c.Seq, ObservedAt: intake.Instant(c.Reading), HomeOnly: c.HomeOnly, Partners: c.Teller.Network != r.Teller.Network,
		Doubt: c.Lineage == verdict.Doubt, Lesser: class < r.class, Weak: int(class) < min(int(r.class), credible), Firm: int(r.class) < min(int(class), credible),
	}
	if c.Lineage == verdict.Bulletin || l.Doubt && c.Ref != "" {
		l.Bulletin = c.Ref
	} else {
		l.Firm = !r.mayRelist(c.Teller)
	}
	if c.Extra != nil {
		l.ReadCites(c.Extra.Cites)
	}
	l.List.Mine, l.List.HomeOnly, l.List.Partners = r.isCaller(c.Teller), c.HomeOnly, l.Partners
	earliest, latest := r.stampAtHome(c).Labels()
	if latest != nil {
		l.Latest = *latest
	}
	if earliest != nil && l.ObservedAt.IsZero() {
		l.Earliest = *earliest
	}
	return l
}

// newestLists returns a few of each kind, since the very newest may be dated by a wrong clock.
func newestLists(all map[answer.List]bool) (newest []answer.List) {
	const few = 8
	taken := map[answer.List]int{}
	for _, l := range slices.SortedFunc(maps.Keys(all), func(a, b answer.List) int { return b.At.Compare(a.At) }) {
		if kind := (answer.List{Now: l.Now, Whole: l.Whole, Mine: l.Mine, HomeOnly: l.HomeOnly, Partners: l.Partners}); taken[kind] < few {
			taken[kind], newest = taken[kind]+1, append(newest, l)
		}
	}
	return newest
}
