import { useState } from "preact/hooks";
import { change } from "../api";
import { count, plain, plural } from "../format";
import { refresh, useAction } from "../live";
import { Name, Problem } from "../marks";
import { href } from "../route";
import { useSituation } from "../situation";
import type { Areas as Loaded } from "../types";

/** The network's areas. An operator can load and remove them. */
export function Areas() {
  const { me, areas = [] } = useSituation();
  const action = useAction();
  const [loaded, setLoaded] = useState<Loaded>();
  const [removing, setRemoving] = useState<string>();
  const operator = me.role === "operator";
  const load = (e: Event) => {
    e.preventDefault();
    const form = new FormData(e.currentTarget as HTMLFormElement);
    const params = { name_property: form.get("property") as string, name: form.get("whole") as string, replace: form.has("replace") };
    setLoaded(undefined);
    action.run(() => change<Loaded>("/v1/areas", { body: form.get("file") as File, params, patience: 300_000 }).then(setLoaded).then(refresh));
  };
  const remove = (name: string) => action.run(() => change("/v1/areas/remove", { body: JSON.stringify({ names: [name] }) }).then(refresh));
  return (
    <section class="areas">
      <h2>Areas <span class="quiet">{count(areas.length)}</span></h2>
      {areas.length === 0 && <p class="quiet">This network has none. {operator ? "Load" : "An operator can load"} its counties or districts from a GeoJSON file.</p>}
      <ul class="actions">
        {areas.map(({ name }) => (
          <li key={name} class="card">
            <a href={href("", { in: name })}><Name of={name} /></a>
            {operator && (removing === name
              ? <button onClick={() => remove(name)} onBlur={() => setRemoving(undefined)}>Remove it</button>
              : <button class="plain" aria-label={`Remove ${plain(name)}`} onClick={() => setRemoving(name)}>×</button>)}
          </li>
        ))}
      </ul>
      {operator && (
        <details open={areas.length === 0}>
          <summary>Load areas</summary>
          <form class="card terms" onSubmit={load}>
            <label class="field">GeoJSON file<input type="file" name="file" required /></label>
            <label class="field">Property with the names<input name="property" placeholder="name" autocomplete="off" /></label>
            <label class="field">Or one name for the whole<input name="whole" autocomplete="off" /></label>
            <label class="check"><input type="checkbox" name="replace" /> Remove all other areas</label>
            <button class="primary" disabled={action.busy}>{action.busy ? "Loading…" : "Load"}</button>
          </form>
        </details>
      )}
      <Problem error={action.error} />
      {loaded && <p class="notice" role="status">Loaded {plural(loaded.areas.length, "area")}. {loaded.warnings?.join("; ")}</p>}
    </section>
  );
}
