import { useCallback, useRef, useState } from "preact/hooks";
import { download, Failure } from "./api";
import { FactTable, pageSize } from "./facts";
import { filterOf, Filters, setFilter } from "./filters";
import { useAction, useLive } from "./live";
import { MapPanel } from "./map/panel";
import { Icon, Problem } from "./marks";
import { adjust, current, type Route } from "./route";
import { useSituation } from "./situation";
import type { Page, Summary, Terms } from "./types";

/** The questions asked most: which things of each kind are in their worst state. Urgent kinds come first. */
function questions(terms: Terms | undefined) {
  const all = Object.entries(terms?.scales ?? {}).flatMap(([attribute, scales]) =>
    scales.flatMap((s) => (s.kinds ?? []).flatMap((kind) => (s.hazards?.length && !s.hazard_at ? [{ kind, attribute, value: String(s.hazards[0]) }] : []))));
  const urgent = (kind: string) => Number(terms?.urgent?.includes(kind) ?? false);
  return all.sort((a, b) => urgent(b.kind) - urgent(a.kind)).slice(0, 4);
}

/** The map, and the table of facts beside it. */
export function Picture({ params }: { params: Route["params"] }) {
  const { terms, areas } = useSituation();
  const view = useRef<string | undefined>(undefined);
  const [pointed, setPointed] = useState<Summary>();
  const filter = filterOf(params);
  // The area is in the address, so that it gives the same rows in any window. Only moving the map changes it.
  const area = params.area?.includes(",") ? params.area : undefined;
  const inView = params.area !== undefined;
  const moved = useCallback((bbox: string, byHand: boolean) => {
    const asked = current().params.area;
    if (asked && (byHand || !asked.includes(","))) adjust({ area: bbox });
    view.current = bbox;
  }, []);
  const query = { ...filter, as_totals: params.counted, once: params.counted ? undefined : true, cursor: params.cursor, limit: pageSize, names: true, stale: true };
  const live = useLive<Page>(params.counted ? "/v1/things" : "/v1/facts", { ...query, bbox: area }, 3000, JSON.stringify(query));
  const saving = useAction();
  const [omitted, setOmitted] = useState<string>();
  const save = (homeOnly?: true, shareable?: true) => saving.run(async () => {
    setOmitted(undefined);
    setOmitted(await download(homeOnly ? "facts.home-only.csv" : "facts.csv", "/v1/export", { ...filter, bbox: area, home_only: homeOnly, shareable }));
  });
  const narrowed = inView || Object.keys(filter).length > 0;
  return (
    <div class="picture">
      <h1 class="unseen">The picture</h1>
      <Filters params={params} rows={live.data?.facts}>
        <span class="questions">
          {questions(terms).map((q) => {
            const on = params.kind === q.kind && params.attribute === q.attribute && params.value === q.value;
            return <button key={q.kind + q.attribute} aria-pressed={on} onClick={() => setFilter({ ...(on ? {} : q), in: params.in })}><Icon name="hazard" />{q.kind} {q.value}</button>;
          })}
        </span>
      </Filters>
      <MapPanel filter={filter} pointed={pointed?.position} area={area ?? areas?.find((a) => a.name === params.in)?.bbox.join()} moved={moved} />
      <FactTable
        live={live} cursor={params.cursor} noun={params.counted ? "thing" : "fact"} pointed={setPointed}
        empty={narrowed ? "No fact passes these filters. That is not an all-clear: a thing that nobody has reported on is not listed." : "Nothing has been reported yet."}
      >
        <label class="check">
          <input type="checkbox" checked={inView} onChange={() => adjust({ area: inView ? undefined : (view.current ?? "map"), cursor: undefined })} /> Only what the map shows
        </label>
        <button class="plain" title="Save all these facts for a spreadsheet" disabled={saving.busy} onClick={() => save()}>CSV</button>
        {saving.error instanceof Failure && saving.error.status === 409 ? (
          <p class="notice" role="status">
            Some of these hazards rest on home-only reports. Who will read the file?{" "}
            <button onClick={() => save(true)}>Our own crews</button>{" "}
            <button onClick={() => save(undefined, true)}>Another network</button>
          </p>
        ) : <Problem error={saving.error} />}
        {omitted && (
          <p class="notice" role="status">
            Saved, with a warning: {omitted}{" "}
            {omitted.includes("home-only") && <button disabled={saving.busy} onClick={() => save(true)}>Save with home-only data</button>}
          </p>
        )}
      </FactTable>
    </div>
  );
}
