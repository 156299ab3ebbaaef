import { useEffect, useRef } from "preact/hooks";
import { AreaChoice, Choice } from "../filters";
import { count, moment, plural, span, zone } from "../format";
import { useLive } from "../live";
import { Caveat, Name, Problem, Shown } from "../marks";
import { kindsIn, partialIn } from "../meaning";
import { Became, FactLink, usePresent, type Present } from "../present";
import { adjust, href, type Route } from "../route";
import { useSituation } from "../situation";
import type { Freshness, Key, Outcome, Page } from "../types";

export type Merge = { id: string; network: string; began: string; linked: string; ended: string | null; records?: number };
type State = Pick<Outcome, "status" | "value" | "hazard" | "queued"> & { network?: string; authority?: string };

const kinds = {
  cleared: "Hazard became an all-clear",
  "hazard-ended": "Hazard ended otherwise",
  "hazard-began": "New hazard",
  value: "Other value",
  status: "Other status",
  new: "First report",
  unsure: "May have changed",
};

type Change = Key & { change: keyof typeof kinds; before: State; after: State; same_as?: string[]; unsure?: boolean; home_only?: boolean };
type Changes = Page<Change> & { counts: Record<string, unknown> };

/** The count that is named "value" is parsed as a fact's value is, with its digits. */
const countOf = (page: Changes, kind: string) => Number(page.counts[kind] ?? 0);

/** What each merge changed. */
export function Merges({ params }: { params: Route["params"] }) {
  const live = useLive<Freshness & { merges: Merge[]; next?: string }>("/v1/merges", { stale: true });
  const latest = live.data?.merges;
  const older = useLive<{ merges: Merge[] }>(params.id && live.data?.next && !latest?.some((m) => m.id === params.id) ? "/v1/merges" : undefined, { limit: 10_000, stale: true }, 60_000);
  const merges = older.data?.merges ?? latest;
  const merge = params.id ? merges?.find((m) => m.id === params.id) : merges?.[0];
  const unknown = !!params.id && !merge && !!merges && (!live.data?.next || !!older.data);
  // A tab or a page that was chosen for one merge would hide what the next one changed.
  const id = merge?.id, shown = useRef(id);
  useEffect(() => {
    if (shown.current !== undefined) adjust({ change: undefined, cursor: undefined });
    shown.current = id;
  }, [id]);
  return (
    <article class="page merges changes">
      <header>
        <h1>What the merge changed</h1>
        {merge && merges && merges.length > 1 && (
          <select name="id" aria-label="Merge" value={merge.id} onChange={(e) => adjust({ id: e.currentTarget.value, cursor: undefined })}>
            {merges.map((m) => <option key={m.id} value={m.id}>{m.network}, {moment(m.linked)}</option>)}
          </select>
        )}
      </header>
      <Caveat live={live} />
      <Problem error={older.error} />
      {unknown && <p class="notice" role="alert">This network has had no such merge. <a href={href("merges")}>See the latest</a></p>}
      {merges?.length === 0 && !unknown && <p class="empty">No merge has brought any report yet.</p>}
      {merge && <Changed key={merge.id} merge={merge} params={params} />}
    </article>
  );
}

function Changed({ merge, params }: { merge: Merge; params: Route["params"] }) {
  const { terms } = useSituation();
  const { change, kind, in: area, cursor } = params;
  // The list of a merge that is over never changes, and that of one which goes on is dear to make.
  const query = { id: merge.id, change, kind, area, cursor, limit: merge.ended ? 100 : 50, stale: true };
  const live = useLive<Changes>("/v1/merges/changes", query, merge.ended ? Infinity : 30_000, undefined, 60_000);
  const page = live.data;
  const present = usePresent(page?.facts ?? [], live.at);
  const comparing = live.error?.progress;
  const tab = (name: string | undefined, label: string, n: number) => (
    <a key={name} href={href("merges", { ...params, change: name, cursor: undefined })} aria-current={name === change ? "page" : undefined}>{label} <b>{count(n)}</b></a>
  );
  return (
    <>
      <p class="story">
        Reports from <b>{merge.network}</b>{" "}
        {merge.began === merge.linked
          ? `are counted from ${moment(merge.began)} ${zone}, when the partner joined or this network's stores were down.`
          : `stopped at ${moment(merge.began)} ${zone}, and came again ${span(Date.parse(merge.linked) - Date.parse(merge.began))} later.`}{" "}
        {merge.ended ? `By ${moment(merge.ended)} the merge had brought ${plural(merge.records ?? 0, "report")}.` : <b>The merge goes on, so this list is not yet whole.</b>}
      </p>
      {comparing === undefined ? <Caveat live={live} /> : <p class="notice" role="status"><progress aria-label="Compared" value={comparing} /> Comparing the picture with and without this merge…</p>}
      {page && (
        <>
          <nav class="tabs" aria-label="Kinds of change">
            {tab(undefined, "All", Object.keys(page.counts).reduce((sum, name) => sum + countOf(page, name), 0))}
            {Object.entries(kinds).map(([name, label]) => (countOf(page, name) > 0 || name === "cleared" || name === change) && tab(name, label, countOf(page, name)))}
          </nav>
          <div class="card">
            <div class="filters" role="group" aria-label="Filter">
              <Choice name="kind" value={kind} options={kindsIn(terms)} />
              <AreaChoice value={area} />
            </div>
            {page.warnings?.map((warning) => <p key={warning} class="notice">{warning}</p>)}
            <table>
              <thead><tr><th>Fact</th><th>Without the merge</th><th>With it</th><th>Change</th></tr></thead>
              <tbody>{page.facts.map((f) => <Row key={JSON.stringify([f.thing, f.attribute])} fact={f} {...present(f)} partial={partialIn(page.imports, f.thing).length > 0} />)}</tbody>
            </table>
            {page.facts.length === 0 && <p class="empty">The merge changed no such fact.</p>}
            <p class="pager small">
              <span>This is how each fact stood at the merge's end, and what it says now if that differs.</span>
              {cursor && <a href={href("merges", { ...params, cursor: undefined })}>First page</a>}
              {page.next && <a href={href("merges", { ...params, id: merge.id, cursor: page.next })}>Next page</a>}
            </p>
          </div>
        </>
      )}
    </>
  );
}

function Row({ fact: f, name, now, partial }: Present & { fact: Change; partial: boolean }) {
  const outcome = (state: State) => ({ ...state, partial: partial || now?.partial, rule: "" });
  return (
    <tr class={f.change === "cleared" ? "cleared" : undefined}>
      <th scope="row"><FactLink fact={f} name={name} />{f.same_as?.map((id) => <span key={id}> = <Name of={id} /></span>)} <Name class="quiet" of={f.attribute} />{f.home_only && <span class="quiet small"> home-only</span>}</th>
      <td>{f.unsure && <span class="quiet small" title="Some reports may have come just before the cut">perhaps </span>}<Shown outcome={outcome(f.before)} /> <Who of={f.before} /></td>
      <td><Became then={outcome(f.after)} now={now}><Who of={f.after} /></Became></td>
      <td class="kind">{kinds[f.change]}</td>
    </tr>
  );
}

function Who({ of: state }: { of: State }) {
  return state.authority ? <span class="quiet small"><Name of={state.authority} />, {state.network}</span> : null;
}
