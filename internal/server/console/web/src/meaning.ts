// What the treaty and the verdict rule mean, for display. Nothing here decides a fact.
import { listed } from "./format";
import type { Glossary, Imports, Key, Mandate, Outcome, Scale, Summary, Terms } from "./types";

/** The shape that stands for a verdict. Only a settled all-clear is ever "clear". */
export type Mark = "contested" | "unknown" | "hearsay" | "hazard" | "unlisted" | "overdue" | "clear" | "other";

export const markNames: Record<Mark, string> = {
  contested: "Contested",
  hazard: "Hazard",
  unlisted: "May be a hazard",
  clear: "All clear",
  overdue: "Overdue",
  other: "Other value",
  hearsay: "Hearsay",
  unknown: "Unknown",
};

/** Looks up a name that came from a report, and so may be "constructor". */
export const own = <T>(table: Record<string, T> | undefined, name: string) => (table && Object.hasOwn(table, name) ? table[name] : undefined);

export const kindOf = (thing: string) => (thing.includes("/") ? thing.slice(0, thing.indexOf("/")) : "");

/** Reports whether a thing is of a kind, as a sharing rule spells that. */
export const isOfKind = (thing: string, kind: string) => kindOf(thing).localeCompare(kind, "en", { sensitivity: "accent", ignorePunctuation: true }) === 0;

/** Returns the networks whose import points say nothing of a thing's kind. */
export const partialIn = (imports: Imports | undefined, thing: string) =>
  Object.entries(imports ?? {}).filter(([, point]) => point.partial?.some((kind) => isOfKind(thing, kind))).map(([name]) => name);

/** Returns the kinds that a treaty names. */
export const kindsIn = (terms: Terms | undefined) => [...(terms?.urgent ?? []), ...Object.values(terms?.scales ?? {}).flat().flatMap((s) => s.kinds ?? [])];

function covering<T extends { kinds?: string[] }>(entries: T[] | undefined, thing: string) {
  return entries?.find((e) => e.kinds?.includes(kindOf(thing))) ?? entries?.find((e) => !e.kinds);
}

/** Returns the values that the treaty lists for a fact's own attribute, if it names that. */
export const scaleOf = (terms: Terms | undefined, key: Key): Scale | undefined => covering(own(terms?.scales, key.attribute), key.thing);

export const mandateOf = (terms: Terms | undefined, thing: string) => covering(terms?.mandates, thing);

/** Only the store says what is a hazard, unlisted, overdue or all clear. */
export const markOf = ({ status, hazard, unlisted, overdue, clear }: Outcome): Mark =>
  (status !== "settled" ? status : hazard ? "hazard" : unlisted ? "unlisted" : overdue ? "overdue" : clear ? "clear" : "other");

export function describeMandate(terms: Terms, m: Mandate) {
  const who = m.by.length === 1 ? `only ${m.by[0]}` : m.together ? `${listed(m.by)} together` : listed(m.by, "disjunction");
  return `${who}, at class ${terms.classes[m.class]?.name} or higher`;
}

/** Returns the levels at which a network's people may rule on a thing, lowest first. */
export function rulingLevels(terms: Terms | undefined, network: string, thing: string) {
  const m = mandateOf(terms, thing);
  return m?.by.includes(network) ? (own(terms?.levels, network) ?? []).filter((l) => l.class >= m.class).map((l) => l.name) : [];
}

/** Says why a fact is in the queue. Where a pending ruling is told in full, that reason is left out. */
export const reasonsOf = (glossary: Glossary | undefined, { reasons = [], rule }: Summary, pendingTold = false) =>
  reasons.filter((reason) => !pendingTold || reason !== "pending-ruling").map((reason) => (reason === "contested" ? rule : reason)).map((name) => own(glossary?.reasons, name) ?? name);
