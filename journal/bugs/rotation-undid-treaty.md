# A partner could undo a treaty by rotating its root

**What.** A partner that published a rotation with an empty `keeps` list voided its own treaty signatures. Home then fell
back to an earlier version, or to no treaty, without having signed anything.

**How it was found.** Stating the property for `FuzzBody`, that no document of a partner changes home's governance, raised
the doubt. `TestAPartnerCannotChangeTheTreatyAlone` then failed on it.

**Cause.** The rule that shuts out a stolen root applied to every kind of document, and a treaty signature is also a promise
to others.

**Fix.** Another network's treaty texts and signatures count under any of its roots, past or present. Home's own still need
`keeps`, so a thief with a former root cannot sign for home in home's eyes. The thief could still make a partner believe
that home had signed a draft which the partner had also signed; the two policy versions would then differ.
