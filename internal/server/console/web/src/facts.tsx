import type { ComponentChildren } from "preact";
import { useEffect, useLayoutEffect, useRef } from "preact/hooks";
import { moment, plural, span } from "./format";
import type { Live } from "./live";
import { Caveat, Name, Shown, Tag } from "./marks";
import { adjust, whyHref } from "./route";
import { ageOn, staleNetworks, useSituation } from "./situation";
import { useSteady } from "./steady";
import type { Page, Summary } from "./types";

export const pageSize = 100;

type Column = { title: string; cell: (f: Summary) => ComponentChildren };
type Props = { live: Live<Page>; cursor?: string; noun: string; empty: ComponentChildren; extra?: Column[]; pointed?: (f?: Summary) => void; children?: ComponentChildren };

/** The cursor of the page before each page that has been visited. */
const before = new Map<string, string | undefined>();

/** Where the reader was in the last list that they left for one of its facts. */
let place: { list: string; row: string; at: number; top: number } | undefined;

/** A page of facts. A click anywhere on a row asks why. */
export function FactTable({ live, cursor, noun, empty, extra = [], pointed, children }: Props) {
  const page = live.data;
  const stale = staleNetworks(useSituation(), page?.imports);
  const turn = (to?: string) => adjust({ cursor: to });
  const next = () => {
    if (page?.next) before.set(page.next, cursor);
    turn(page?.next);
  };
  const { rows, hold, release } = useSteady(page?.facts ?? [], whyHref, location.hash);
  // What a later page held may all have been settled, while earlier ones still wait.
  const emptied = !!cursor && page?.facts.length === 0;
  useEffect(() => void (emptied && adjust({ cursor: undefined })), [emptied]);
  const scroll = useRef<HTMLDivElement>(null);
  const leave = (row: string, at: number) => void (place = { list: location.hash, row, at, top: scroll.current?.scrollTop ?? 0 });
  const loaded = rows.length > 0;
  useLayoutEffect(() => {
    if (!loaded || place?.list !== location.hash || !scroll.current) return;
    const { row, at, top } = place;
    const links = [...scroll.current.querySelectorAll<HTMLElement>("[data-row]")];
    scroll.current.scrollTop = top;
    (links.find((link) => link.getAttribute("href") === row) ?? links[at] ?? links.at(-1))?.focus();
    place = undefined;
  }, [loaded]);
  return (
    <div class="facts">
      <div class="scroll" key={cursor} ref={scroll}>
        <Caveat live={live} />
        {page?.warnings?.map((warning) => <p key={warning} class="notice">{warning}</p>)}
        {page?.facts.length === 0 && !cursor && <p class="empty">{empty}</p>}
        {!!page?.facts.length && (
          <table class="rows">
            <thead><tr><th>Thing</th><th>Attribute</th><th>Verdict</th>{extra.map((c) => <th key={c.title}>{c.title}</th>)}<th class="who">Who says so</th><th class="number">Age, at least</th></tr></thead>
            <tbody onMouseMove={hold} onMouseLeave={() => (release(), pointed?.())}>
              {rows.map(({ key, item: f }, at) => (f
                ? <Row key={key} fact={f} stale={stale.includes(f.network ?? "")} extra={extra} pointed={pointed} opened={() => leave(key, at)} />
                : <tr key={key} class="gone"><td class="quiet" colSpan={5 + extra.length}><span class="shown">No longer on this page</span></td></tr>))}
            </tbody>
          </table>
        )}
      </div>
      <div class="pager">
        <span>{page && plural(page.total, noun)}</span>
        {children}
        <button disabled={!cursor} onClick={() => turn(before.get(cursor ?? ""))}>Previous</button>
        <button disabled={!page?.next} onClick={next}>Next</button>
      </div>
    </div>
  );
}

function Row({ fact: f, stale, extra, pointed, opened }: { fact: Summary; stale: boolean; extra: Column[]; pointed: Props["pointed"]; opened: () => void }) {
  const situation = useSituation();
  const network = f.network ?? "";
  const age = ageOn(situation, network, f.reported_by, f.reported_era);
  const open = (e: MouseEvent) => {
    opened();
    if (!(e.target as Element).closest("a") && getSelection()?.isCollapsed !== false) location.hash = whyHref(f);
  };
  return (
    <tr onClick={open} onMouseEnter={() => pointed?.(f)} onFocusIn={() => pointed?.(f)}>
      <td class="name"><a data-row href={whyHref(f)} title={f.thing}><Name of={f.thing} /></a>{pointed && !f.position && <span class="quiet small"> not on map</span>}</td>
      <td class="quiet"><Name of={f.attribute} /></td>
      <td><Shown outcome={f} /></td>
      {extra.map((c) => <td key={c.title}>{c.cell(f)}</td>)}
      <td class="who" title={f.source && `${f.source}, for ${f.authority}, in ${network}`}>
        {f.authority && <><Name of={f.authority} />{!f.authority.toLowerCase().includes(network) && <span class="quiet"> {network}</span>}</>}
      </td>
      <td class="number" title={f.reported_by && `Reported by ${moment(f.reported_by)} on the timeline of ${network}`}>
        {stale && <Tag name="stale" />} <span class="quiet">{age !== undefined ? span(age) : f.reported_by && situation.links.data && "unknown"}</span>
      </td>
    </tr>
  );
}
