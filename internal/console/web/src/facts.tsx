import type { ComponentChildren } from "preact";
import { moment, plural, span } from "./format";
import type { Live } from "./live";
import { Caveat, Shown, Tag } from "./marks";
import { adjust, whyHref } from "./route";
import { ageOn, staleNetworks, useSituation } from "./situation";
import type { Page, Summary } from "./types";

export const pageSize = 100;

type Column = { title: string; cell: (f: Summary) => ComponentChildren };
type Props = { live: Live<Page>; cursor?: string; noun: string; empty: ComponentChildren; extra?: Column[]; pointed?: (f?: Summary) => void; children?: ComponentChildren };

/** The cursor of the page before each page that has been visited. */
const before = new Map<string, string | undefined>();

/** A page of facts. A click anywhere on a row asks why. */
export function FactTable({ live, cursor, noun, empty, extra = [], pointed, children }: Props) {
  const page = live.data;
  const stale = staleNetworks(useSituation(), page?.imports);
  const turn = (to?: string) => adjust({ cursor: to });
  const next = () => {
    if (page?.next) before.set(page.next, cursor);
    turn(page?.next);
  };
  return (
    <div class="facts">
      <div class="scroll" key={cursor}>
        <Caveat live={live} />
        {page?.warnings?.map((warning) => <p key={warning} class="notice">{warning}</p>)}
        {page?.facts.length === 0 && <p class="empty">{empty}</p>}
        {!!page?.facts.length && (
          <table class="rows">
            <thead><tr><th>Thing</th><th>Attribute</th><th>Verdict</th>{extra.map((c) => <th key={c.title}>{c.title}</th>)}<th class="who">Who says so</th><th class="number">Age, at least</th></tr></thead>
            <tbody onMouseLeave={() => pointed?.()}>
              {page.facts.map((f) => <Row key={whyHref(f)} fact={f} stale={stale.includes(f.network ?? "")} extra={extra} pointed={pointed} />)}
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

function Row({ fact: f, stale, extra, pointed }: { fact: Summary; stale: boolean; extra: Column[]; pointed: Props["pointed"] }) {
  const situation = useSituation();
  const network = f.network ?? "";
  const age = ageOn(situation, network, f.reported_by, f.reported_era);
  const open = (e: MouseEvent) => {
    if (!(e.target as Element).closest("a") && getSelection()?.isCollapsed !== false) location.hash = whyHref(f);
  };
  return (
    <tr onClick={open} onMouseEnter={() => pointed?.(f)} onFocusIn={() => pointed?.(f)}>
      <td class="name"><a data-row href={whyHref(f)} title={f.thing}><bdi>{f.thing}</bdi></a>{pointed && !f.position && <span class="quiet small"> not on map</span>}</td>
      <td class="quiet"><bdi>{f.attribute}</bdi></td>
      <td><Shown outcome={f} /></td>
      {extra.map((c) => <td key={c.title}>{c.cell(f)}</td>)}
      <td class="who" title={f.source && `${f.source}, for ${f.authority}, in ${network}`}>
        {f.authority && <><bdi>{f.authority}</bdi>{!f.authority.toLowerCase().includes(network) && <span class="quiet"> {network}</span>}</>}
      </td>
      <td class="number" title={f.reported_by && `Reported by ${moment(f.reported_by)} on the timeline of ${network}`}>
        {stale && <Tag name="stale" />} <span class="quiet">{age !== undefined ? span(age) : f.reported_by && situation.links.data && "unknown"}</span>
      </td>
    </tr>
  );
}
