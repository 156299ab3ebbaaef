import { useEffect, useRef } from "preact/hooks";
import { AreaChoice, Choice } from "../filters";
import { count, moment, plural, span, zone } from "../format";
import { useLive } from "../live";
import { Caveat, Name, Shown } from "../marks";
import { kindsIn } from "../meaning";
import { adjust, href, whyHref, type Route } from "../route";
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
  const live = useLive<Freshness & { merges: Merge[] }>("/v1/merges", { stale: true });
  const merges = live.data?.merges;
  const merge = merges?.find((m) => m.id === params.id) ?? merges?.[0];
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
        {merges && merges.length > 1 && (
          <select name="id" aria-label="Merge" value={merge?.id} onChange={(e) => adjust({ id: e.currentTarget.value, cursor: undefined })}>
            {merges.map((m) => <option key={m.id} value={m.id}>{m.network}, {moment(m.linked)}</option>)}
          </select>
        )}
      </header>
      <Caveat live={live} />
      {merges?.length === 0 && <p class="empty">No merge has brought any report yet.</p>}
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
              <tbody>{page.facts.map((f) => <Row key={JSON.stringify([f.thing, f.attribute])} fact={f} />)}</tbody>
            </table>
            {page.facts.length === 0 && <p class="empty">The merge changed no such fact.</p>}
            <p class="pager small">
              <span>This is how each fact stood at the merge's end. Open one to see what it says now.</span>
              {cursor && <a href={href("merges", { ...params, cursor: undefined })}>First page</a>}
              {page.next && <a href={href("merges", { ...params, id: merge.id, cursor: page.next })}>Next page</a>}
            </p>
          </div>
        </>
      )}
    </>
  );
}

function Row({ fact: f }: { fact: Change }) {
  return (
    <tr class={f.change}>
      <th scope="row"><a href={whyHref(f)}><Name of={f.thing} /></a>{f.same_as?.map((id) => <span key={id}> = <Name of={id} /></span>)} <Name class="quiet" of={f.attribute} />{f.home_only && <span class="quiet small"> home-only</span>}</th>
      <td>{f.unsure && <span class="quiet small" title="Some reports may have come just before the cut">perhaps </span>}<Stated state={f.before} /></td>
      <td><Stated state={f.after} /></td>
      <td class="kind">{kinds[f.change]}</td>
    </tr>
  );
}

function Stated({ state }: { state: State }) {
  return <><Shown outcome={{ ...state, rule: "" }} /> {state.authority && <span class="quiet small"><Name of={state.authority} />, {state.network}</span>}</>;
}
