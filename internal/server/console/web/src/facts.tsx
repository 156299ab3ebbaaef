import type { ComponentChildren } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { moment, plural, span } from "./format";
import { useLive, type Live } from "./live";
import { Caveat, Name, Origin, Shown, Tag } from "./marks";
import { own } from "./meaning";
import { usePlace } from "./place";
import { adjust, whyHref } from "./route";
import { ageOn, staleNetworks, useSituation } from "./situation";
import { useSteady } from "./steady";
import type { Page, Summary } from "./types";

export const pageSize = 100;

type Column<T> = { title: ComponentChildren; class: string; cell: (f: T) => ComponentChildren };
type Columns<T> = { first?: Column<T>; extra?: Column<T>; pointed?: (f?: Summary) => void };
type Props<T> = Columns<T> & { live: Live<Page<T>>; cursor?: string; noun: string; empty: ComponentChildren; children?: ComponentChildren };

/** The cursor of the page before each page that has been visited. */
const before = new Map<string, string | undefined>();

const eraOf = (f: Summary) => `${f.network}:${f.reported_era}`;

/** A page of facts. A click anywhere on a row asks why. */
export function FactTable<T extends Summary>({ live, cursor, noun, empty, children, ...columns }: Props<T>) {
  const page = live.data;
  const { first, extra, pointed } = columns;
  const situation = useSituation();
  const stale = staleNetworks(situation, page?.imports);
  const turn = (to?: string) => adjust({ cursor: to });
  const next = () => {
    if (page?.next) before.set(page.next, cursor);
    turn(page?.next);
  };
  const { rows, hold, release } = useSteady(page?.facts ?? [], (f) => whyHref(f), location.hash);
  // What a later page held may all have been settled, while earlier ones still wait.
  const emptied = !!cursor && page?.facts.length === 0;
  useEffect(() => void (emptied && adjust({ cursor: undefined })), [emptied]);
  const scroll = useRef<HTMLDivElement>(null);
  // Only the queue has an extra column, and only there does a row move when its rank changes.
  const nameOf = (f: T) => whyHref(f) + (extra ? ` ${f.rank}` : "");
  const reached = usePlace(scroll, rows.flatMap(({ item }) => (item ? [nameOf(item)] : [])));
  const eras = [...new Set(page?.facts.filter((f) => f.reported_by && ageOn(situation, f.network ?? "", f.reported_by, f.reported_era) === undefined).map(eraOf))].sort().join();
  const clocks = useLive<{ at_least: Record<string, string> }>(eras && situation.links.data ? "/v1/clocks" : undefined, { eras }, 15_000, "clocks").data?.at_least;
  return (
    <div class="facts">
      <div class="scroll" key={cursor} ref={scroll}>
        <Caveat live={live} />
        {page?.warnings?.map((warning) => <p key={warning} class="notice">{warning}</p>)}
        {page?.facts.length === 0 && !cursor && <p class="empty">{empty}</p>}
        {!!page?.facts.length && (
          <table class="rows">
            <thead>
              <tr>
                {first && <th class={first.class}>{first.title}</th>}<th>Thing</th><th>Attribute</th><th>Verdict</th>
                {extra && <th class={extra.class}>{extra.title}</th>}<th class="who">Who says so</th><th class="number">Age, at least</th>
              </tr>
            </thead>
            <tbody onMouseMove={hold} onMouseLeave={() => (release(), pointed?.())}>
              {rows.map(({ key, item: f }) => (f
                ? <Row key={key} {...columns} fact={f} stale={stale.includes(f.network ?? "")} clock={own(clocks, eraOf(f))} reached={() => reached(nameOf(f))} />
                : <tr key={key} class="gone"><td class="quiet" colSpan={7}><span class="shown">No longer on this page</span></td></tr>))}
            </tbody>
          </table>
        )}
      </div>
      <div class="pager">
        <span>{page && plural(page.total, noun)}</span>
        {children}
        <span class="actions">
          <button disabled={!cursor} onClick={() => turn(before.get(cursor ?? ""))}>{cursor && !before.has(cursor) ? "First page" : "Previous"}</button>
          <button disabled={!page?.next} onClick={next}>Next</button>
        </span>
      </div>
    </div>
  );
}

type RowProps<T> = Columns<T> & { fact: T; stale: boolean; clock?: string; reached: () => void };

function Row<T extends Summary>({ fact: f, stale, clock, first, extra, pointed, reached }: RowProps<T>) {
  const open = (e: MouseEvent) => {
    reached();
    if (!(e.target as Element).closest("a, .pick") && getSelection()?.isCollapsed !== false) location.hash = whyHref(f);
  };
  return (
    <tr onClick={open} onMouseEnter={() => pointed?.(f)} onFocusIn={() => (reached(), pointed?.(f))}>
      {first && <td class={first.class}>{first.cell(f)}</td>}
      <td class="name">
        <a data-row href={whyHref(f)} title={f.name ?? f.thing}><Name of={f.name ?? f.thing} /></a>
        {f.name && <Name class="id quiet small" of={f.thing} />}
        {f.same_as?.map((id) => <Name key={id} class="id quiet small" of={id} />)}
        {!f.position && <span class="quiet small"> not on map</span>}
      </td>
      <td class="quiet"><Name of={f.attribute} /></td>
      <td><Shown outcome={f} /></td>
      {extra && <td class={extra.class}>{extra.cell(f)}</td>}
      <td class="who"><Origin of={f} /></td>
      <td class="number" title={f.reported_by && `Reported by ${moment(f.reported_by)} on the timeline of ${f.network}`}>
        {stale && <Tag name="stale" />} <Age fact={f} clock={clock} />
      </td>
    </tr>
  );
}

/** How old a fact's leading report is. One of an earlier era goes by the least that its clock can now read. */
function Age({ fact: f, clock }: { fact: Summary; clock?: string }) {
  const situation = useSituation();
  const age = ageOn(situation, f.network ?? "", f.reported_by, f.reported_era);
  if (age !== undefined) return <span class="quiet">{span(age)}</span>;
  if (!f.reported_by || !situation.links.data) return null;
  return (
    <span class="quiet" title="Its network's clocks have been interrupted since, so it may be much older.">
      {clock && `${span(Date.parse(clock) - Date.parse(f.reported_by))} + `}unknown
    </span>
  );
}
