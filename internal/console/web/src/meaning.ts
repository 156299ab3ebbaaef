// What the treaty and the verdict rule mean, for display. Nothing here decides a fact.
import { listed } from "./format";
import { Decimal, type Key, type Mandate, type Outcome, type Scale, type Terms, type Value } from "./types";

/** The shape that stands for a verdict. Only a settled all-clear is ever "clear". */
export type Mark = "contested" | "unknown" | "hearsay" | "hazard" | "clear" | "other";

export const markNames: Record<Mark, string> = {
  contested: "Contested",
  hazard: "Hazard",
  clear: "All clear",
  other: "Other value",
  hearsay: "Hearsay",
  unknown: "Unknown",
};

/** Looks up a name that came from a report, and so may be "constructor". */
export const own = <T>(table: Record<string, T> | undefined, name: string) => (table && Object.hasOwn(table, name) ? table[name] : undefined);

export const kindOf = (thing: string) => (thing.includes("/") ? thing.slice(0, thing.indexOf("/")) : "");

function covering<T extends { kinds?: string[] }>(entries: T[] | undefined, thing: string) {
  return entries?.find((e) => e.kinds?.includes(kindOf(thing))) ?? entries?.find((e) => !e.kinds);
}

export const scaleOf = (terms: Terms | undefined, key: Key): Scale | undefined =>
  covering(own(terms?.scales, key.attribute), key.thing) ?? terms?.default;

export const mandateOf = (terms: Terms | undefined, thing: string) => covering(terms?.mandates, thing);

export function isHazard(scale: Scale | undefined, value: Value | null | undefined) {
  if (value === null || value === undefined || !scale) return false;
  if (!(value instanceof Decimal)) return scale.hazards?.includes(value) ?? false;
  if (!scale.hazard_at) return false;
  const above = Number(value.digits) - Number(scale.hazard_at.digits);
  return scale.low_is_cautious ? above <= 0 : above >= 0;
}

export function markOf(terms: Terms | undefined, key: Key, { status, value }: Pick<Outcome, "status" | "value">): Mark {
  if (status !== "settled") return status;
  const scale = scaleOf(terms, key);
  if (isHazard(scale, value)) return "hazard";
  // Clear values run from the most cautious, so "restricted" is in the list too.
  return value === scale?.clear?.at(-1) ? "clear" : "other";
}

export function describeMandate(terms: Terms, m: Mandate) {
  const who = m.by.length === 1 ? `only ${m.by[0]}` : m.together ? `${listed(m.by)} together` : listed(m.by, "disjunction");
  return `${who}, at class ${terms.classes[m.class]?.name} or higher`;
}

/** Returns the levels at which a network's people may rule on a thing, lowest first. */
export function rulingLevels(terms: Terms | undefined, network: string, thing: string) {
  const m = mandateOf(terms, thing);
  return m?.by.includes(network) ? (own(terms?.levels, network) ?? []).filter((l) => l.class >= m.class).map((l) => l.name) : [];
}

export const reasons: Record<string, string> = {
  "no-margin": "No value leads by enough",
  "hazard-held": "A credible hazard stands",
  "strong-dissent": "Many lower sources disagree",
  "opposing-rulings": "Rulings oppose each other",
  reopened: "New evidence since a ruling",
};

export const roles: Record<string, [name: string, meaning: string]> = {
  supports: ["Supports", "Counted, and agrees with the value shown."],
  opposes: ["Opposes", "Counted, and disagrees with the value shown."],
  "set-aside": ["Set aside", "A credible report is provably much later."],
  replaced: ["Replaced", "Its source has said something since."],
  withdrawal: ["Withdrawal", "Takes back what its source said."],
  repeat: ["Repeat", "Retells another report, so it adds no weight."],
  retelling: ["Retelling", "An earlier telling of this bulletin counts for it."],
  revoked: ["Revoked", "Its network has revoked the source."],
  unmapped: ["Unmapped", "The treaty gives its level no class."],
  unreadable: ["Unreadable", "It is in a later format than this store reads."],
  ruling: ["Ruling", "A decision by someone whom the treaty empowers."],
  pending: ["Pending ruling", "Waits for the other networks to rule alike."],
  reopened: ["Reopened ruling", "It did not weigh some evidence against it."],
  overruled: ["Overruled", "A later ruling weighed it."],
  unauthorised: ["Unauthorised", "The treaty does not empower its author."],
};
