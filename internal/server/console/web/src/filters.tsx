import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { kindOf } from "./meaning";
import { adjust, type Route } from "./route";
import { useSituation } from "./situation";
import type { Summary } from "./types";

const fields = ["text", "kind", "attribute", "value", "status", "authority"];

/** Returns the parameters of a page that choose facts. */
export const filterOf = (params: Route["params"]) => Object.fromEntries(Object.entries(params).filter(([name]) => fields.includes(name)));

export function setFilter(filter: Record<string, string>) {
  adjust({ ...Object.fromEntries(fields.map((name) => [name, filter[name]])), cursor: undefined });
}

type Props = { params: Route["params"]; rows: Summary[] | undefined; children?: ComponentChildren };

/** The filter bar. It suggests what the treaty names and what is on the page, and takes anything. */
export function Filters({ params, rows = [], children }: Props) {
  const { terms } = useSituation();
  const scales = Object.values(terms?.scales ?? {}).flat();
  const filter = filterOf(params);
  const suggestions = {
    kind: [...(terms?.urgent ?? []), ...scales.flatMap((s) => s.kinds ?? []), ...rows.map((r) => kindOf(r.thing))],
    attribute: [...Object.keys(terms?.scales ?? {}), ...rows.map((r) => r.attribute)],
    value: scales.flatMap((s) => [...(s.hazards ?? []), ...(s.clear ?? [])]).map(String),
    authority: rows.map((r) => r.authority ?? ""),
  };
  const set = (name: string, value: string) => setFilter({ ...filter, [name]: value });
  return (
    <div class="filters" role="group" aria-label="Filters">
      {Object.entries(suggestions).map(([name, options]) => <Choice key={name} name={name} value={params[name] ?? ""} options={options} set={set} />)}
      <label>status
        <select value={params.status ?? ""} onChange={(e) => set("status", e.currentTarget.value)}>
          <option value="">any</option>
          {["contested", "settled", "hearsay", "unknown"].map((s) => <option key={s}>{s}</option>)}
        </select>
      </label>
      {Object.keys(filter).length > 0 && <button class="plain" onClick={() => setFilter({})}>Clear</button>}
      {children}
    </div>
  );
}

function Choice({ name, value, options, set }: { name: string; value: string; options: string[]; set: (name: string, value: string) => void }) {
  const input = useRef<HTMLInputElement>(null);
  // Only a change of filter may overwrite the box: the page redraws while someone is typing.
  useLayoutEffect(() => void (input.current && (input.current.value = value)), [value]);
  return (
    <label>{name}
      <input ref={input} name={name} list={`all-${name}`} placeholder="any" autocomplete="off" onChange={(e) => set(name, e.currentTarget.value)} />
      <datalist id={`all-${name}`}>{[...new Set(options)].filter(Boolean).sort().map((o) => <option key={o} value={o} />)}</datalist>
    </label>
  );
}
