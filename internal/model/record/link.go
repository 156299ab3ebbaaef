package record

import "strings"

// LinkPrefix begins the attribute of a statement on whether its thing and another are one. The other's id follows, without
// the kind that they share. Such a record is stored and crosses like any other, but no read shows it as a fact. See package sameas.
const LinkPrefix = "entente:same:"

// IsLink reports whether an attribute is that of a statement on a link.
func IsLink(attribute string) bool { return strings.HasPrefix(attribute, LinkPrefix) }
