package picture

import (
	"maps"
	"slices"
	"strings"
	"time"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/record"
	"entente/internal/storage/run"
	"entente/internal/timeline"
	"entente/internal/treaty"
	"entente/internal/verdict"
)

// Listed returns what a feed says in the partition. The recall's teller has the boot under which it would import.
// Which claims stand is the verdict's to say, so that an import leaves out only what the picture already shows.
func (p *Partition) Listed(ask Recall) answer.FeedPage {
	b := takeBench()
	defer benches.GiveBack(b)
	r := feedRecall{recall: recall{Recall: ask, policy: p.Policy()}, bench: b, lists: map[answer.List]bool{}}
	r.feed, _, _ = record.FeedOf(ask.Teller)
	r.class, r.counts = r.policy.Counts(ask.Teller)
	if ask.Issuer != answer.SelfIssuer {
		r.series = record.FeedSeries(ask.Issuer, r.feed)
	}
	leads := func(l *layer) (bool, error) {
		// A summary's entries have no boots, but its bulletins have their names.
		return l.HasTeller(func(t *record.Teller) bool { return r.loads(t) || r.series != "" && t.Boot == "" })
	}
	p.note(p.facts(&b.entry, walk{leads: leads}, func() bool {
		if slices.ContainsFunc(b.entry.Claims, func(c run.Claim) bool { return r.loads(c.Teller) || r.isFeeds(&c) }) {
			b.entry.Claims = run.PruneClaims(b.entry.Claims)
			r.listFact()
		}
		return true
	}))
	r.page.Lists = newestLists(r.lists)
	return r.page
}

type feedRecall struct {
	recall
	*bench
	feed   string
	series string // of an outside feed's bulletins
	counts bool   // the caller's claims do
	rule   *treaty.Rule
	lists  map[answer.List]bool
	page   answer.FeedPage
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

// isFeeds reports whether a claim is the feed's word.
func (r *feedRecall) isFeeds(c *run.Claim) bool {
	if r.series == "" {
		return c.Lineage == verdict.FirstHand && r.loads(c.Teller)
	}
	return c.Lineage == verdict.Bulletin && (strings.HasPrefix(c.Ref, r.series) || r.loads(c.Teller) && record.Folder(c.Ref) == r.Issuer)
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

// maySee keeps from a source, which may not read the picture, other authorities' home-only reports.
func (r *feedRecall) maySee(c *run.Claim) bool { return !c.HomeOnly || r.isColleague(c.Teller) }

// heeded reports whether a claim is the caller's, or counts.
func (r *feedRecall) heeded(c *run.Claim) bool {
	_, counts := r.policy.Counts(c.Teller)
	return r.isCaller(c.Teller) || counts && r.maySee(c)
}

func (r *feedRecall) listFact() {
	key := r.key()
	r.rule = r.policy.Rule(key.Thing, key.Attribute)
	f := answer.Listed{Thing: key.Thing, Attribute: key.Attribute, KeptHome: true}
	var last, own, repeat *run.Claim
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
		if c.Teller.Boot == r.Teller.Boot && !isTrace && (r.isCaller(c.Teller) || r.series == "" && !r.isRevoked(c.Teller)) {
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
		switch {
		case isTrace:
			continue
		case r.isFeeds(c):
			if last = higher(last, c); r.isCaller(c.Teller) {
				own = higher(own, c)
			}
			if at := seenAt(&l); !l.Weak && at.After(f.Seen) {
				f.Seen = at
			}
			if l.Partners && !l.Weak && l.Redated.After(f.Redated) && r.rule.Sense(l.Value).Warns() {
				f.Redated = l.Redated
			}
		case c.Lineage == verdict.Repeat && r.isCaller(c.Teller):
			repeat = higher(repeat, c)
		}
		f.KeptHome = f.KeptHome && c.HomeOnly
	}
	if repeat != nil {
		f.Repeat = new(r.listing(repeat))
	}
	switch {
	case !r.counts && own != nil: // the verdict does not order them
		f.Standing = []answer.Listing{r.listing(own)}
	case last != nil:
		ended := r.listing(last)
		if r.judgeFact(&f); len(f.Standing) == 0 {
			f.Ended = &ended
		}
	case repeat == nil && f.Revision == 0:
		return
	}
	r.page.Facts = append(r.page.Facts, f)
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

// judgeFact finds what stands at home and then, if that may differ, what stands for a partner.
func (r *feedRecall) judgeFact(f *answer.Listed) {
	// No list is a way to ask what another authority keeps at home. A warning is said again whatever opposes it.
	r.entry.Claims = slices.DeleteFunc(r.entry.Claims, func(c run.Claim) bool { return !r.maySee(&c) && !r.isFeeds(&c) && c.Lineage != verdict.Ruling })
	f.Here = r.findStanding(f, r.policy)
	f.Abroad = f.Here
	held, here := len(r.entry.Claims), len(f.Standing)
	if r.keepShareable(); len(r.entry.Claims) < held || len(r.policy.Kept) > 0 {
		if f.Abroad = 0; len(r.entry.Claims) > 0 {
			f.Abroad = r.findStanding(f, r.policy.Abroad())
		}
	}
	for i := range f.Standing[here:] {
		f.Standing[here+i].OnlyAbroad = true
	}
}

// findStanding judges the fact, adds the feed's claims that stand, and returns what stands against them.
func (r *feedRecall) findStanding(f *answer.Listed, policy *verdict.Policy) (challenge answer.Challenge) {
	v, claims := r.decide(policy), r.entry.Claims
	type message struct {
		name  string
		value treaty.Reading
	}
	stands, unseen := map[message]bool{}, map[message]bool{}
	var feeds, hidden, others, rulings []*run.Claim
	counted, lapsed := map[*run.Claim]bool{}, false
	// A withdrawal that was too low to end a clear value is flagged as well, and saying it again would not help.
	clears := false
	for i, in := range v.Inputs {
		clears = clears || isStanding(in.Role) && r.isFeeds(&claims[i]) && r.rule.Sense(claims[i].Value) == treaty.Clear
	}
	stranded := func(i int) bool {
		return clears && v.Inputs[i].Flags&verdict.ArrivedLater != 0 && claims[i].Value.Kind == record.Withdrawn && r.isFeeds(&claims[i])
	}
	for i, in := range v.Inputs {
		if c := &claims[i]; c.Lineage == verdict.Bulletin {
			m, doubted := message{c.Ref, r.rule.Read(c.Value)}, in.Flags&verdict.ArrivedLater != 0 && r.isFeeds(c)
			stands[m], unseen[m] = stands[m] || isStanding(in.Role) || doubted, unseen[m] || doubted && !stranded(i)
		}
	}
	for i, in := range v.Inputs {
		c := &claims[i]
		switch retold := c.Lineage == verdict.Bulletin && (in.Role == verdict.RoleRetelling || in.Role == verdict.RoleReplaced) && stands[message{c.Ref, r.rule.Read(c.Value)}]; {
		case in.Role == verdict.RolePending || in.Role == verdict.RoleRuling:
			if lasts, _ := record.Lasts(c.Ref); lasts > 0 && r.isOlder(c, lasts) {
				lapsed = lapsed || v.Rule == verdict.Ruled
			} else if in.Role == verdict.RoleRuling || !r.isOlder(c, awaited) {
				rulings = append(rulings, c)
			}
		case !isStanding(in.Role) && !retold && !stranded(i) || c.Lineage != verdict.FirstHand && c.Lineage != verdict.Bulletin:
		case r.isFeeds(c) && r.maySee(c):
			if feeds = append(feeds, c); v.Rule == verdict.Ruled {
				counted[c] = in.Role.Counted()
			}
		case r.isFeeds(c):
			hidden = append(hidden, c)
		case c.Value.Kind != record.Withdrawn:
			others = append(others, c)
		}
	}
	// A source may not read the picture, and could guess at a number with list after list. So unless it is credible,
	// and no claim is kept from it, it learns of a number only that it is no warning, where its own is one.
	discreet := int(r.class) < r.rule.CredibleClass || len(hidden) > 0
	opposes := func(other, listed *treaty.Reading) bool {
		return !r.rule.Agrees(other, listed) && (!discreet || other.Value.Kind != record.Number || listed.Sense.Warns() && !other.Sense.Warns())
	}
	shown := r.rule.Read(v.Value)
	for _, c := range feeds {
		l, said := r.listing(c), r.rule.Read(c.Value)
		if l.Unseen = unseen[message{c.Ref, said}]; !slices.Contains(f.Standing, l) {
			f.Standing = append(f.Standing, l)
		}
		if v.Rule != verdict.Ruled && v.Status == verdict.Settled && said.Graver(&shown) && opposes(&shown, &said) {
			challenge |= answer.Outweighed
		}
		if said.Sense.Warns() && slices.ContainsFunc(rulings, func(c *run.Claim) bool { return !r.rule.Agrees(&said, new(r.rule.Read(c.Value))) }) {
			challenge |= answer.Overruled
		}
		if lapsed && counted[c] && said.Graver(&shown) && opposes(&shown, &said) {
			challenge |= answer.Lapsed
		}
		if r.rule.Restricts(c.Value) && shown.Value == said.Value && len(rulings) == 0 {
			challenge |= answer.Exposed
		}
	}
	if len(hidden) > 0 {
		challenge |= answer.Displaced
	}
	eased := !discreet
	for _, c := range others {
		if r.isSibling(c) && c.Seq&record.GoneBit == 0 && !slices.Contains(f.Siblings, c.Value) {
			f.Siblings = append(f.Siblings, c.Value)
		}
		said := r.rule.Read(c.Value)
		answers := func(w *run.Claim) bool { return !opposes(&said, new(r.rule.Read(w.Value))) || r.later(w, c) }
		if len(feeds) > 0 && !slices.ContainsFunc(feeds, answers) {
			if challenge |= answer.Contradicted; r.isSibling(c) && c.Seq&record.GoneBit != 0 {
				challenge |= answer.Vacated
			}
			eased = eased && !slices.ContainsFunc(feeds, func(w *run.Claim) bool { return !new(r.rule.Read(w.Value)).Graver(&said) })
		}
	}
	if eased && challenge&answer.Contradicted != 0 {
		challenge |= answer.Eased
	}
	return challenge
}

// awaited is how long a pending ruling is left in peace. A warning that is said again reopens it, so the other network's officer needs some time.
const awaited = time.Hour

// isOlder reports whether a claim may have been made more than so long ago.
func (r *feedRecall) isOlder(c *run.Claim, age time.Duration) bool {
	made, related := r.floor(c, c.Stamp.Latest, timeline.EraKey{Network: r.Teller.Network, Era: r.Era})
	return !related || r.Now-made > age.Milliseconds()
}

// isStanding reports whether a claim's witness has said nothing since. A later claim may have set it aside.
func isStanding(role verdict.Role) bool {
	return role.Counted() || role == verdict.RoleSetAside || role == verdict.RoleWithdrawal || role == verdict.RoleAwaiting
}

func (r *feedRecall) listing(c *run.Claim) answer.Listing {
	class, _ := r.policy.Counts(c.Teller)
	credible := r.rule.CredibleClass
	l := answer.Listing{
		Value: c.Value, Seq: c.Seq, ObservedAt: intake.Instant(c.Reading), HomeOnly: c.HomeOnly, Partners: c.Teller.Network != r.Teller.Network,
		Lesser: class < r.class, Weak: int(class) < min(int(r.class), credible), Firm: int(r.class) < min(int(class), credible),
	}
	if c.Lineage == verdict.Bulletin {
		l.Bulletin = c.Ref
	} else {
		l.Firm = !r.policy.MayRelist(record.KindOf(r.entry.Key.Thing), r.entry.Key.Attribute, r.Teller, c.Teller)
	}
	if c.Extra != nil {
		l.ReadCites(c.Extra.Cites)
	}
	l.List.Mine, l.List.HomeOnly = r.isCaller(c.Teller), c.HomeOnly
	if earliest, latest := r.stampAtHome(c).Labels(); (l.ObservedAt.IsZero() || l.List.Day) && earliest != nil && latest != nil {
		l.Earliest, l.Latest = *earliest, *latest
	}
	return l
}

// newestLists returns a few of each kind, since the very newest may be dated by a wrong clock.
func newestLists(all map[answer.List]bool) (newest []answer.List) {
	const few = 8
	taken := map[answer.List]int{}
	for _, l := range slices.SortedFunc(maps.Keys(all), func(a, b answer.List) int { return b.At.Compare(a.At) }) {
		if kind := (answer.List{Now: l.Now, Whole: l.Whole, Mine: l.Mine, HomeOnly: l.HomeOnly}); taken[kind] < few {
			taken[kind], newest = taken[kind]+1, append(newest, l)
		}
	}
	return newest
}
