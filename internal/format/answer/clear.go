package answer

import "time"

// Caveats is a set of reasons why a read cannot vouch for a verdict. Any one of them keeps the fact from being clear.
// None changes its status, value or rank, so the queue never depends on them.
type Caveats uint16

// The caveats. To add one, name it here, give it a sentence in Verdict.Explain, and return it from where it is found.
const (
	Overdue     Caveats = 1 << iota // the fact is past its Due
	Partial                         // some member withholds its kind
	Unsure                          // it is from the past, and may lack what had arrived by then
	Unconfirmed                     // the read may lack saved reports
	UnsafeThing                     // it stands for a thing, and another fact of that leaves room for danger
	Outside                         // its follower will hear no more of it
	OtherPolicy                     // it rests on a summary that was made under another rule or policy
	NotHeld                         // it is Partial because this network has declined its kind
)

// UnconfirmedNote says what Freshness.Unconfirmed means.
const UnconfirmedNote = "some stores' disks may be older than they seem, so saved reports may be missing"

// NotHeldNote says what Freshness.NotHeld means.
const NotHeldNote = "this network has declined this kind of thing, so other members' reports of it are not held"

// OtherPolicyNote ends the sentence of a verdict that would be clear but for OtherPolicy.
const OtherPolicyNote = " It is not clear, since it rests on a summary that was made under another rule or policy."

// A Clearance is all that decides whether a fact is clear.
type Clearance struct {
	AllClear bool    `cbor:"1,keyasint,omitempty"` // the verdict is settled on its all-clear value, and is in no queue
	Caveats  Caveats `cbor:"2,keyasint,omitempty"`
}

// Clear reports whether the fact may be shown as clear. Nothing else decides that.
func (c Clearance) Clear() bool { return c.AllClear && c.Caveats == 0 }

// SetAllClear says whether the verdict is settled on its all-clear value, and in no queue. The fact keeps its caveats.
func (s *Summary) SetAllClear(allClear bool) {
	s.Clearance.AllClear = allClear
	s.Clear = s.Clearance.Clear()
}

// Qualify adds caveats to a fact, and sets the flags that show them. None can be taken away.
func (s *Summary) Qualify(c Caveats) {
	allClear := s.ClearButForCaveats()
	s.Clearance.Caveats |= c
	s.Overdue, s.Partial, s.Outside = s.Overdue || c&Overdue != 0, s.Partial || c&Partial != 0, s.Outside || c&Outside != 0
	s.SetAllClear(allClear)
}

// Qualify is Summary.Qualify for an outcome.
func (o *Outcome) Qualify(c Caveats) { o.Clear = Clearance{AllClear: o.Clear, Caveats: c}.Clear() }

// ClearButForCaveats reports whether the fact is clear, or would be if it had no caveats. The queue goes by this, so that time
// never changes it. JSON carries no Clearance, so a fact that was read from it is known to be so only if it is clear.
func (s *Summary) ClearButForCaveats() bool { return s.Clearance.AllClear || s.Clear }

// Explain is Qualify for a verdict, whose sentence then tells of each caveat that is new.
func (v *Verdict) Explain(c Caveats) { v.ExplainAt(c, true) }

// ExplainAt is Explain for caveats that may include Overdue. timed is false if nothing says how long ago the fact's Due was.
func (v *Verdict) ExplainAt(c Caveats, timed bool) {
	if c&NotHeld != 0 {
		v.Qualify(c & Partial) // whose sentence would give another reason
	}
	for c &^= v.Clearance.Caveats; c != 0; c &= c - 1 {
		first := c & -c
		v.Sentence += v.sentenceOf(first, timed)
		v.Qualify(first)
	}
}

func (v *Verdict) sentenceOf(c Caveats, timed bool) string {
	switch {
	case c == Overdue && !timed:
		return " It is overdue: no clock can tell how old its reports are."
	case c == Overdue && v.Hazard:
		return " It was due to end, or to be reported again, by " + v.Due.Format(time.RFC3339) + ". It stands until a report ends it."
	case c == Overdue:
		return " It is overdue: a new report was due by " + v.Due.Format(time.RFC3339) + "."
	case c == Partial:
		return " It is partial: some member does not share this kind of thing with this network."
	case c == NotHeld:
		return " It is partial: " + NotHeldNote + ". Any of theirs that count here may be out of date."
	case c == Unsure:
		return " More arrived at about that time, and is left out."
	case c == OtherPolicy && v.Clear:
		return OtherPolicyNote
	case c == Unconfirmed && v.Clear:
		return " It is unconfirmed: " + UnconfirmedNote + "."
	}
	return ""
}

// Caveats returns those that the labels of an answer put on each of its facts.
func (f *Freshness) Caveats() (c Caveats) {
	if f.Known != nil && f.Known.Unsure {
		c |= Unsure
	}
	if f.Unconfirmed {
		c |= Unconfirmed
	}
	return c
}
