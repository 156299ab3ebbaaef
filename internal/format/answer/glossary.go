package answer

// A Glossary says in plain words what the names in a verdict mean.
type Glossary struct {
	Reasons map[string]string `json:"reasons"` // why a fact is queued: by its rule if it is contested, and by each of its reasons
	Roles   map[string]string `json:"roles"`   // what became of an input
	Flags   map[string]string `json:"flags"`   // what is odd about an input
}

// Words is the glossary that `entente why` and the console show.
var Words = Glossary{
	Reasons: map[string]string{
		"no-margin":          "No value leads by enough",
		"hazard-held":        "A credible warning is unanswered",
		"strong-dissent":     "Many lower sources disagree",
		"opposing-rulings":   "Rulings oppose each other",
		"reopened":           "New evidence since a ruling",
		"pending-ruling":     "One network has ruled, and another has yet to",
		"unmapped":           "A report's level has no class",
		"unreadable":         "A report is in a later format",
		"unheard":            "A list, device or outside body disagrees, and nothing shows which is the newer",
		"repeated-hazard":    "A warning or a limit was passed on, and its original has not arrived or says otherwise",
		"unlisted-issuer":    "An outside body that the treaty does not list disagrees",
		"revoked":            "A source has been revoked",
		"overdrawn":          "A source's network has signed more than its budget allows, or two histories of one log",
		"unknown-age":        "It may be much older than a more cautious report, or its ruling may have run out",
		"earlier-treaty":     "An earlier treaty would not have let it pass",
		"incomplete-summary": "It rests on a summary, and more of the history could change it",
		"unsure-hazard":      "A report of danger has a confidence of 1, which may have been meant as certainty; or the value is neither a hazard nor clear, and may hide a danger",
		"withheld":           "Other networks are not told of its home-only reports, and show a less cautious value",
		"borrowed-weight":    "Only an outside body's weight settles it, and no credible source has passed that bulletin on",
		"lapsed":             "An old report has lapsed, and nothing that still stands answers it",
		ReasonLink:           "Another id may be the same thing, and there is more danger if it is",
		ReasonTwin:           "A name that differs only in spelling shows more danger",
	},
	Roles: map[string]string{
		"supports":     "Counted, and agrees with the value shown.",
		"opposes":      "Counted, and disagrees with the value shown.",
		"set-aside":    "A credible report is provably much later.",
		"replaced":     "Its source, or that witness behind it, has said something since.",
		"superseded":   "Its source has since sent a higher-numbered report, or it has lapsed, so it is no longer an input.",
		"lapsed":       "It is over four weeks older than others of its level, and stands for all such reports of its value.",
		"withdrawal":   "Takes back what its source said.",
		"repeat":       "Retells another report, so it adds no weight.",
		"retelling":    "An earlier telling of this bulletin counts for it.",
		"revoked":      "Its network has revoked the source.",
		"unmapped":     "The treaty gives its level no class.",
		"unreadable":   "It is in a later format than this store reads.",
		"ruling":       "A decision by someone whom the treaty empowers.",
		"pending":      "A ruling that waits for the other networks to rule alike, or to be made again under the treaty in force.",
		"reopened":     "A ruling that did not weigh some evidence against it.",
		"overruled":    "A later ruling names it.",
		"unauthorised": "A ruling whose author the treaty does not empower.",
		"ended":        "A ruling whose stated end has provably passed.",
		"overdrawn":    "Its network has signed more than its budget allows, or two histories of one log, so only that network's hazards count.",
		"doubt":        "Its sender could not tell whether this is the newest word. It has no weight, and queues a fact that shows otherwise.",
		"awaiting":     "It came after its network's summary, and counts once that network has said what it replaces.",
	},
	Flags: map[string]string{
		"twin":          "Another report has the same source, boot and number: the device may be cloned.",
		"unanswered":    "It is not counted, yet can keep the fact in the queue until a ruling weighs it.",
		"borrowed":      "It was made under a related id, whose warning this fact shows. Rule on it there.",
		"backdated":     "It gave its time by an age or a date, so it may have been seen before a lower number.",
		"renumbered":    "The device started its numbering again.",
		"reads-later":   "Its witness replaced it, but by its times or its number it may be the later report.",
		"arrived-later": "A higher number replaced it, but it came last: its device or outside body may have started its numbering again.",
		"unreadable":    "It is in a later format than this store reads.",
	},
}
