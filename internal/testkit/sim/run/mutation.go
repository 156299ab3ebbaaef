package main

// A mutation takes one safeguard out of the product, to show that the checks can fail. It names no file,
// so that code can move. Its old text must occur just once in all that a node or a device runs, inside a function.
type mutation struct {
	scenario string // the test that must notice
	old, new string
}

const anyStory = "TestSeeds"

var mutations = map[string]mutation{
	// "Saved" is said before the bytes are synced.
	"no-sync": {anyStory, "err = seg.file.Sync()", "err = nil"},
	// A retry that lands in a second log counts again.
	"no-dedup": {anyStory, "if c.endFact(); len(c.things) == 0 {", "if c.endFact(); true {"},
	// A store answers without first catching up with a majority.
	"no-catch-up": {anyStory, "if !req.Stale {", "if false {"},
	// A default read shows what one replica holds.
	"no-ensure": {anyStory, "if !req.Stale && err == nil {", "if false {"},
	// A store answers the calls that are meant for another.
	"no-names": {anyStory, `to != "" && to != name ||`, `false && to != name ||`},
	// An import point moves when records are offered, not when they are held.
	"early-import": {anyStory, "len(g.needs) == 0 {", "true {"},
	// picture_as_of moves when a summary's first piece has come, not its last.
	"early-picture": {"TestThePictureCrossesFirst", "c.Tiers == All {", "true {"},
	// A replica that fetches slowly keeps its imports.
	"no-takeover": {"TestASlowImporterUnderFaults", "stragglerFactor*h.Crawl < rate", "rate < 0"},
	// Nothing passes a full account.
	"no-passage": {"TestAFullAccountUnderFaults", "case len(load.Sources) == 0 ||", "case true ||"},
	// A lost summary leaves doubts only of its hazards.
	"few-doubts": {"TestALostSummaryUnderFaults", "!e.Speaks() || l.bearsOut(&e)", "!e.Speaks() || l.bearsOut(&e) || l.rule.Sense(e.Value) != treaty.Hazard"},
	// A receipt counts though its disk has been lost.
	"no-void": {"TestAReceiptDoesNotOutliveItsDisk", "if v.Incarnation.endedBy(by.Seen[v.from]) {", "if false {"},
	// A store deletes a partition without asking whether its replicas have all of it.
	"no-hand-over": {"TestAStoreHandsOverWhatItAloneHas", "err := g.handOver(l, p); err == nil", "err := error(nil); err == nil"},
	// A partition is copied from a restarted replica while another is away, and no loss is suspected.
	"no-suspicion": {"TestAnOldDiskBesideAnAbsentStoreSaysSo", "!st.awaitsAbsent(l, p) &&", "(true || !st.awaitsAbsent(l, p)) &&"},
	// Stores that have lost their disks confirm reports before they are claimed.
	"no-claim": {"TestEmptiedStoresSaveNothingUntilTheyAreClaimed", "case metadata.AwaitsClaim(state, p):", "case false && metadata.AwaitsClaim(state, p):"},
	// A rotation in a node's folder spreads unchecked.
	"no-rotation-check": {"TestARotationFromBehindUnderFaults", "if !stored.Has(rotation.ID()) {", "if false {"},
	// Each try of a home-only report gets another salt.
	"unsteady-salt": {anyStory, "mac.Write(id[:])", "mac.Write(append(id[:], byte(r.Stamp.Latest)))"},
	// A store copies from the last settled map, and not from its rivals.
	"no-rivals": {"TestAMapCopiesWhatWasSavedUnderItsRival", "maps[:len(maps)-1]}", "maps[:min(1, len(maps)-1)]}"},
	// A store that sees a partner lag saves no mark of it.
	"no-mark": {"TestWhatACutHoldsUpIsInAMergeUnderFaults", "due = l.markDue(s.clocks())", "due = l == nil"},
	// A relay gives a lease without having polled for it.
	"no-poll": {"TestRelayedLeasesUnderFaults", "for !h.polled.reaches(arrived) {", "for false {"},
	// Nothing is remembered of the reports that have lapsed.
	"no-marker": {"TestOldReportsLapseUnderFaults", "l.keepFirstWords(group, bound)", "_ = bound"},
	// A report is trusted though one that has lapsed may have replaced it.
	"no-suspects": {"TestOldReportsLapseUnderFaults", "return j.eras.lead(&x, &m) == 0", "return false && x == m"},
	// A replica borrows a verdict that its peers gave on other claims.
	"borrow-any": {"TestBorrowingBesideNewReports", "c == nil || c.Label != label {\n\t\t\treturn false", "c == nil {\n\t\t\treturn false"},
	// A newcomer's facts are whole as soon as it is admitted.
	"never-behind": {"TestANewcomerIsNotClearUntilItHasCaughtUp", "behind || slices.ContainsFunc(s.others, outOfReach)", "false && behind || slices.ContainsFunc(s.others, outOfReach)"},
	// The doubts that a member has only for having declined their kind cross to the others.
	"shared-doubts": {"TestDecliningBesideASummaryLeavesItsDoubtsAtHome", "state.Sharing().Partial(key.Origin, state.Home()))", "nil)"},
	// A warning waits its turn in a long outbox.
	"no-overtaking": {"TestAWarningLeavesALongOutboxFirst", "err = f.sendFirst(ctx, warnings, end, true)", "err = nil"},
	// A log of a withheld kind is given to every member.
	"no-withholding": {"TestAWithheldKindUnderFaults", "case r.withholdsAnySpelling(log.Origin, apart[n], reader):", "case false:"},
	// A log from before a sharing rule is given whole.
	"no-sifting": {"TestAWithheldKindUnderFaults", "if !slices.Contains(apart, kind) && r.Withholds(log.Origin, kind, reader) {", "if false && kind == reader {"},
	// Wall clocks that gain on their counters are taken to have been slow.
	"no-lost-time": {"TestStoresThatWereFrozenTogetherGiveNoOldAllClear", "return total-k.statedLostTime() > slipStep.Milliseconds()", "return false"},
	// A gateway is believed when it names the caller.
	"no-envelope": {"TestMiddlemenUnderFaults", "} else if !isOpen(callOf(r)) {", "} else if false {"},
	// A reading of the time need not name its challenge.
	"no-challenge": {"TestMiddlemenUnderFaults", "if err == nil && (r.Challenge.Nonce !=", "if false && (r.Challenge.Nonce !="},
	// A relay is believed that no key has been stolen.
	"no-thefts": {"TestMiddlemenUnderFaults", "for _, key := range state.StolenKeys(of.Network) {", "for _, key := range state.StolenKeys(of.Network)[:0] {"},
	// What a forker's stolen key may have forged counts again.
	"no-forgery": {"TestAForkerReportsAgainAfterATheft", "_, sound := slices.BinarySearch(p.Forged[i].Sound, c.Stamp.Era)", "sound := i >= 0"},
	// A road that is paired with its segments is one thing with them all.
	"join-segments": {"TestARoadAndItsSegmentsUnderFaults", "g.splitAmbiguous()", "_ = g"},
	// A follower who changes stores is not sent what changed under a thing's other ids.
	"no-linked-news": {"TestLinkedIDsUnderFaults", "in.Among = sorted.Union(things, grouped);", "in.Among = sorted.Union(things, nil);"},
	// A guest is not fetched again when its claims change.
	"stale-guests": {"TestLinkedIDsUnderFaults", "if w.label != label {\n\t\t\t\ts.wanted", "if w.label != label && now.All {\n\t\t\t\ts.wanted"},
	// Those who ask during a shared read are given its answer.
	"late-joiners": {"TestReadsOfABusyLinkedFactUnderFaults", "c.cancel()\n\t\t\tclose(c.done)", "c.cancel()\nclose(c.done)\nif late := g.begin(q); late != nil { late.answer, late.err = c.answer, c.err; close(late.done) }"},
	// A whole does not show its part's hazard.
	"no-parts": {"TestARoadAndItsSegmentsUnderFaults", "if part != nil && (!own.Hazard", "if false && (!own.Hazard"},
	// A kind that is no longer declined is whole at once.
	"no-take-up": {"TestANewcomerThatDeclinesAKindUnderFaults", "r.takenUp[network][kind] = words", "_ = words"},
	// A repeat whose original proves home-only is not recalled.
	"no-recall": {"TestEarlyRepeatsUnderFaults", "wanted[thing] = ids", "_ = ids"},
	// A repeat that was recalled after it had crossed is not reinstated.
	"no-reinstating": {"TestEarlyRepeatsUnderFaults", "!shown[at.Record.ID()]:", "true || !shown[at.Record.ID()]:"},
	// A device's clock is trusted not to drift.
	"no-drift": {anyStory, "(1e6 + DevicePPM)", "1e6"},
}
