import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { count, plain } from "./format";
import { Icon } from "./marks";
import { kindOf, kindsIn, markNames, own } from "./meaning";
import { adjust, current, type Route } from "./route";
import { useSituation } from "./situation";
import type { Summary } from "./types";

// In an address, a named area is `in`, since `area` is the map's box.
// `counted` asks for the things that a total has counted, among which an unlisted value is no hazard.
const fields = ["text", "kind", "attribute", "value", "status", "authority", "hazard", "overdue", "in", "counted"];

/** Returns the parameters of a page that choose facts, as the API takes them. */
export function filterOf({ counted, ...params }: Route["params"]): Record<string, string> {
  const renamed: Record<string, string> = { in: "area", hazard: counted ? "hazard" : "may_be_hazard" };
  return Object.fromEntries(Object.entries(params).filter(([name]) => fields.includes(name)).map(([name, value]) => [renamed[name] ?? name, value]));
}

export function setFilter(filter: Record<string, string | undefined>) {
  adjust({ ...Object.fromEntries(fields.map((name) => [name, filter[name]])), reason: undefined, cursor: undefined });
}

/** Another area moves the map, so a box that the map gave is asked for again. */
const set = (name: string, value: string) => adjust({ [name]: value, cursor: undefined, counted: undefined, ...(name === "in" && current().params.area && { area: "map" }) });

type Counts = Record<string, number>;
type Props = { params: Route["params"]; rows: Summary[] | undefined; counts?: { kinds: Counts; areas: Counts }; children?: ComponentChildren };

/** The filter bar. It suggests what the treaty names and what is on the page, and takes anything. */
export function Filters({ params, rows = [], counts, children }: Props) {
  const { terms } = useSituation();
  const [unfolded, setUnfolded] = useState(false);
  const inUse = Object.keys(filterOf(params)).length + Number(!!params.reason);
  const suggestions = {
    kind: [...kindsIn(terms), ...rows.map((r) => kindOf(r.thing)), ...Object.keys(counts?.kinds ?? {})],
    attribute: [...Object.keys(terms?.scales ?? {}), ...rows.map((r) => r.attribute)],
    value: Object.values(terms?.scales ?? {}).flat().flatMap((s) => [...(s.hazards ?? []), ...(s.clear ?? [])]).map(String),
    authority: rows.map((r) => r.authority ?? ""),
  };
  return (
    <div class="filters" role="group" aria-label="Filters">
      <button class="more" aria-expanded={unfolded} onClick={() => setUnfolded(!unfolded)}>Filters{inUse > 0 && `: ${inUse} in use`}</button>
      <AreaChoice value={params.in} counts={counts?.areas} />
      {Object.entries(suggestions).map(([name, options]) => <Choice key={name} name={name} value={params[name]} options={options} counts={name === "kind" ? counts?.kinds : undefined} />)}
      <Select name="status" value={params.status} options={["contested", "settled", "hearsay", "unknown"]} />
      {(["hazard", "overdue"] as const).map((name) => (
        <button key={name} aria-pressed={!!params[name]} onClick={() => set(name, params[name] ? "" : "true")}><Icon name={name} />{markNames[name]}</button>
      ))}
      {children}
      {inUse > 0 && <button class="plain" onClick={() => setFilter({})}>Clear</button>}
    </div>
  );
}

type Field = { name: string; value?: string; options: string[]; counts?: Counts };

/** A parameter of the page that takes any text. */
export function Choice({ name, value = "", options, counts, none = "any" }: Field & { none?: string }) {
  const input = useRef<HTMLInputElement>(null);
  // Only a change of filter may overwrite the box: the page redraws while someone is typing.
  useLayoutEffect(() => void (input.current && (input.current.value = value)), [value]);
  return (
    <label>{name}
      <input ref={input} name={name} list={`all-${name}`} placeholder={none} autocomplete="off" onChange={(e) => set(name, e.currentTarget.value)} />
      <datalist id={`all-${name}`}>{[...new Set(options)].filter(Boolean).sort().map((o) => <option key={o} value={o}>{counts && !value && withCount(o, own(counts, o))}</option>)}</datalist>
    </label>
  );
}

const withCount = (text: string, n = 0) => `${text} (${count(n)})`;

/** A parameter of the page that takes one of some values. */
export function Select({ name, label = name, value = "", options, counts, say = plain, required }: Field & { label?: string; say?: (option: string) => string; required?: boolean }) {
  return (
    <label>{label}
      <select name={`filter-${name}`} value={value} onChange={(e) => set(name, e.currentTarget.value)}>
        {!required && <option value="">any</option>}
        {[...new Set([...options, value])].filter(Boolean).map((o) => <option key={o} value={o}>{counts && !value ? withCount(say(o), own(counts, o)) : say(o)}</option>)}
      </select>
    </label>
  );
}

export function AreaChoice({ value, counts }: Pick<Field, "value" | "counts">) {
  const { areas = [] } = useSituation();
  return areas.length > 0 || value ? <Select name="in" label="area" value={value} options={areas.map((a) => a.name)} counts={counts} /> : null;
}
