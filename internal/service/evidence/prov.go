package evidence

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

type attributes = map[string]any

// A Document is W3C PROV-JSON: for each type of record, its records by name.
type Document map[string]map[string]any

// name returns a qualified name. Parts may be any text.
func name(kind string, parts ...string) string {
	for _, p := range parts {
		kind += "/" + url.QueryEscape(p)
	}
	return "entente:" + kind
}

func typed(text, kind string) attributes { return attributes{"$": text, "type": kind} }

func qualified(name string) attributes { return typed(name, "prov:QUALIFIED_NAME") }

func literal(v record.Value) any {
	if v.Kind != record.Number {
		return v
	}
	if text := v.String(); !strings.Contains(text, "e") {
		return typed(text, "xsd:decimal")
	}
	return typed(v.String(), "xsd:double")
}

// add reports whether the record is new.
func (d Document) add(kind, id string, a attributes) bool {
	if d[kind] == nil {
		d[kind] = map[string]any{}
	}
	_, held := d[kind][id]
	d[kind][id] = a
	return !held
}

func (d Document) relate(kind string, a attributes) {
	d.add(kind, fmt.Sprintf("_:%s%d", kind, len(d[kind])+1), a)
}

func (d Document) derive(entity, from, how string) {
	a := attributes{"prov:generatedEntity": entity, "prov:usedEntity": from}
	if how != "" {
		a["prov:type"] = qualified(how)
	}
	d.relate("wasDerivedFrom", a)
}

// Prov returns the case's lineage. internal/service/evidence/README.md gives the mapping.
func (c *Case) Prov() Document {
	d := Document{"prefix": {"entente": "urn:entente:"}}
	observations := c.Observations()
	known := map[record.Reference][]string{}
	for i := range observations {
		o := &observations[i]
		id := observationName(o.ID)
		for _, ref := range []record.Reference{byID(o.ID), {Network: o.Network, Source: o.Source, Boot: o.Boot, Seq: o.Seq}} {
			known[ref] = append(known[ref], id)
		}
		d.add("entity", id, describe(o))
		d.relate("wasAttributedTo", attributes{"prov:entity": id, "prov:agent": d.source(&o.Provenance)})
	}
	for i := range observations {
		d.lineage(&observations[i].Provenance, known)
	}
	policy := name("policy", c.PolicyVersion)
	d.add("entity", policy, attributes{
		"prov:type": qualified("prov:Plan"), "entente:treaty_version": c.Treaty(), "entente:treaty_digest": c.state.TreatyDigest(),
	})
	for i := range c.Verdicts {
		d.verdict(c, &c.Verdicts[i], policy)
	}
	return d
}

func observationName(id record.ID) string { return name("observation", id.String()) }

func describe(o *answer.Observation) attributes {
	a := attributes{
		"prov:type": qualified("entente:Observation"), "entente:thing": o.Thing, "entente:attribute": o.Attribute,
		"entente:level": o.Level, "entente:boot": o.Boot, "entente:seq": typed(fmt.Sprint(o.Seq), "xsd:unsignedLong"),
	}
	if o.Value != nil {
		a["prov:value"] = literal(*o.Value)
	}
	if o.Confidence > 0 {
		a["entente:confidence"] = o.Confidence
	}
	for key, at := range map[string]*time.Time{"earliest": o.Earliest, "latest": o.Latest, "observed_at": o.ObservedAt} {
		if at != nil {
			a["entente:"+key] = typed(at.Format(time.RFC3339Nano), "xsd:dateTime")
		}
	}
	for key, text := range map[string]string{"witness": o.Witness, "note": o.Note, "location": string(o.Location), "cites": string(o.Cites)} {
		if text != "" {
			a["entente:"+key] = text
		}
	}
	for key, is := range map[string]bool{"withdrawn": o.Withdrawn, "home_only": o.HomeOnly, "ruling": o.Ruling != nil} {
		if is {
			a["entente:"+key] = true
		}
	}
	return a
}

func (d Document) network(network string) string {
	id := name("network", network)
	d.add("agent", id, attributes{"prov:type": qualified("prov:Organization"), "prov:label": network})
	return id
}

// source adds a source, the authority that it reports for, and their network.
func (d Document) source(p *answer.Provenance) string {
	source, authority := name("source", p.Network, p.Source), name("authority", p.Network, p.Authority)
	if d.add("agent", authority, attributes{"prov:type": qualified("prov:Organization"), "prov:label": p.Authority}) {
		d.relate("actedOnBehalfOf", attributes{"prov:delegate": authority, "prov:responsible": d.network(p.Network)})
	}
	if d.add("agent", source, attributes{"prov:type": qualified("entente:Source"), "prov:label": p.Source}) {
		d.relate("actedOnBehalfOf", attributes{"prov:delegate": source, "prov:responsible": authority})
	}
	return source
}

func byID(id record.ID) record.Reference { return record.Reference{Text: id.String(), ID: id} }

// resolve returns the entities that a reference names, adding one if it leads outside the case.
func (d Document) resolve(ref record.Reference, known map[record.Reference][]string) []string {
	if ids := known[ref]; ids != nil {
		return ids
	}
	id, label := name("citation", ref.Text), ref.Text
	if ref.Text == "" {
		id, label = name("report", ref.Network, ref.Source, ref.Boot, fmt.Sprint(ref.Seq)), ref.Source
	}
	d.add("entity", id, attributes{"prov:label": label})
	return []string{id}
}

func (d Document) lineage(p *answer.Provenance, known map[record.Reference][]string) {
	id := observationName(p.ID)
	for _, ref := range record.References(p.Repeats) {
		for _, original := range d.resolve(ref, known) {
			d.derive(id, original, "prov:Quotation")
		}
	}
	if p.Bulletin != "" {
		bulletin := name("bulletin", p.Bulletin)
		d.add("entity", bulletin, attributes{"prov:type": qualified("entente:Bulletin"), "prov:label": p.Bulletin})
		d.derive(id, bulletin, "prov:PrimarySource")
	}
	influences := record.References(p.Cites)
	if p.Ruling != nil {
		for _, weighed := range p.Ruling.Weighed {
			influences = append(influences, byID(weighed))
		}
	}
	for _, ref := range influences {
		for _, other := range d.resolve(ref, known) {
			d.relate("wasInfluencedBy", attributes{"prov:influencee": id, "prov:influencer": other})
		}
	}
}

func (d Document) verdict(c *Case, v *answer.Verdict, policy string) {
	parts := []string{v.Thing, v.Attribute, c.PolicyVersion, v.InputsDigest}
	id, judging := name("verdict", parts...), name("judging", append(parts, c.Network())...)
	a := attributes{
		"prov:type": qualified("entente:Verdict"), "prov:label": v.Sentence,
		"entente:thing": v.Thing, "entente:attribute": v.Attribute, "entente:status": v.Status, "entente:rule": v.Rule,
		"entente:hazard": v.Hazard, "entente:clear": v.Clear, "entente:home_only": v.HomeOnly,
	}
	if v.Due != nil {
		a["entente:due"], a["entente:overdue"] = v.Due, v.Overdue
	}
	if v.Partial {
		a["entente:partial"] = true
	}
	if v.Rank > 0 {
		a["entente:rank"], a["entente:reasons"] = v.Rank, v.Reasons
	}
	if answer.ValueOf(v.Value) != nil {
		a["prov:value"] = literal(v.Value)
	}
	d.add("entity", id, a)
	circumstances := attributes{"prov:type": qualified("entente:Judging"), "entente:stale": c.Stale}
	if c.Unconfirmed {
		circumstances["entente:unconfirmed"] = true
	}
	if len(c.NotHeld) > 0 {
		circumstances["entente:not_held"] = c.NotHeld
	}
	if c.Loss != nil {
		circumstances["entente:loss"] = typed(c.Loss.At.Format(time.RFC3339Nano), "xsd:dateTime")
	}
	if !c.HomeOnly {
		circumstances["entente:home_only_left_out"] = true // whether or not there are any
	}
	for network, point := range c.Imports {
		if len(point.Partial) > 0 {
			circumstances[name("partial", network)] = point.Partial
		}
		if point.Summary {
			circumstances[name("summary", network)] = true
		}
		if circumstances[name("link", network)] = point.Link; point.AsOf != nil {
			circumstances[name("as_of", network)] = typed(point.AsOf.Format(time.RFC3339Nano), "xsd:dateTime")
		}
	}
	d.add("activity", judging, circumstances)
	d.relate("wasGeneratedBy", attributes{"prov:entity": id, "prov:activity": judging})
	d.relate("wasAssociatedWith", attributes{"prov:activity": judging, "prov:agent": d.network(c.Network()), "prov:plan": policy})
	for _, in := range v.Inputs {
		d.relate("used", attributes{
			"prov:activity": judging, "prov:entity": observationName(in.ID),
			"prov:role": in.Role, "entente:class": in.Class, "entente:weight": in.Weight,
		})
		d.derive(id, observationName(in.ID), "")
	}
}
