package verdict

// A descriptive attribute, such as a name, holds nothing on which safety rests, and each network may have its own text for it.
// So no network's text sets another's aside or ages it, and texts that differ are no dispute.

// disagreements are the reasons that only say that somebody has another value.
const disagreements = ReasonUnheard | ReasonUnlistedIssuer

// describe is steps 4.7 to 8 for such an attribute.
func describe(h *evaluation, v *Verdict) {
	standBulletins(h, v, toNone)
	h.findFloors(h.counted)
	h.weigh()
	if h.holding = h.holding[:0]; len(h.counted) == 0 {
		h.hearsay(v)
		return
	}
	if findLeader(h, v); v.Rule != Unopposed {
		v.Rule, v.Opposition = Described, h.scale.of(h.ballots[:h.leading.from], h.ballots[h.leading.to:])
	}
}
