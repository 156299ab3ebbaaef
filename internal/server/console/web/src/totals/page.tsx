import { AreaChoice, Choice, Select } from "../filters";
import { count, listed, plural } from "../format";
import { useLive } from "../live";
import { Caveat, Icon, Name, Tag } from "../marks";
import { kindsIn } from "../meaning";
import { href, type Route } from "../route";
import { staleNetworks, useSituation } from "../situation";
import type { Freshness } from "../types";
import { Areas } from "./areas";

const classes = ["settled", "contested", "overdue", "unknown"] as const;

type Tally = { things: number; hazards: number; sum: number; unsummed?: number };
type Group = Record<(typeof classes)[number], Tally> & { area?: string; place?: "outside" | "unplaced"; kind?: string };
type Answer = Freshness & { all: Group; groups: Group[]; home_only?: boolean; warnings?: string[] };

const places = { outside: "In no area", unplaced: "Place unknown" };
const usual = [
  { title: "Things and hazards" },
  { title: "Free beds in open shelters", sum: "free_beds", where: "status:open", kind: "shelter" },
  { title: "Customers without supply", sum: "customers_out" },
];

/** Counts and sums, by area or kind. */
export function Totals({ params }: { params: Route["params"] }) {
  const situation = useSituation();
  const { terms, areas } = situation;
  const { sum, where, kind, in: area } = params;
  const by = params.by ?? (areas?.length && !area ? "area" : "kind");
  const live = useLive<Answer>(areas && "/v1/totals", { sum, where, kind, area, by, stale: true }, 10_000, undefined, 60_000);
  const totals = live.data;
  const scales = Object.entries(terms?.scales ?? {});
  const conditions = scales.flatMap(([attribute, all]) => all.flatMap((s) => [...(s.clear ?? []), ...(s.hazards ?? [])].map((v) => `${attribute}:${String(v)}`)));
  const cutOff = staleNetworks(situation, totals?.imports);
  return (
    <article class="page totals">
      <header>
        <h1>Totals</h1>
        <a class="button" href={href("sitrep", { in: area })}>Situation report</a>
      </header>
      <nav class="tabs" aria-label="Usual questions">
        {usual.map(({ title, ...q }) => (!q.sum || terms?.scales[q.sum]) && (
          <a key={title} href={href("totals", { ...q, in: area, by: params.by })} aria-current={q.sum === sum && q.where === where && (!q.kind || q.kind === kind) ? "page" : undefined}>{title}</a>
        ))}
      </nav>
      <div class="card">
        <div class="filters" role="group" aria-label="The question">
          <Choice name="sum" value={sum} options={scales.map(([attribute]) => attribute)} none="nothing" />
          <Choice name="where" value={where} options={conditions} />
          <Choice name="kind" value={kind} options={kindsIn(terms)} />
          <AreaChoice value={area} />
          <Select name="by" value={by} options={["area", "kind", "area,kind"]} say={(name) => name.replace(",", " and ")} required />
        </div>
        <Caveat live={live} />
        {totals?.warnings?.map((warning) => <p key={warning} class="notice">{warning}</p>)}
        {totals && cutOff.length > 0 && <p class="notice hatched"><Tag name="stale" /> Reports from {listed(cutOff)} may be missing.</p>}
        {totals?.home_only && <p class="notice">Some of this rests on home-only reports, so other networks may have other totals.</p>}
        {totals && (
          <div class="wide">
            <table>
              <thead><tr><th>{by.replace(",", " and ")}</th>{classes.map((c) => <th key={c} class="number">{c}</th>)}<th class="number">Things with a hazard</th></tr></thead>
              <tbody>
                {totals.groups.map((g) => <Row key={JSON.stringify([g.area, g.place, g.kind])} group={g} params={params} by={by} />)}
                <Row group={totals.all} params={params} by={by} all />
              </tbody>
            </table>
          </div>
        )}
        <p class="pager small">
          Rely only on what is settled. A contested thing is counted apart whatever it shows. One that touches several areas is in each, and one whose place is unknown may be in any.
        </p>
      </div>
      <Areas />
    </article>
  );
}

function Row({ group: g, params, by, all }: { group: Group; params: Route["params"]; by: string; all?: boolean }) {
  const scope = { kind: g.kind ?? params.kind, in: g.area ?? params.in };
  const attribute = [params.sum, ...(params.where ?? "").split(",").map((condition) => condition.split(":")[0])].filter(Boolean).join();
  const lists: Record<string, string> = { contested: href("contested", { ...scope, attribute, view: "all" }), overdue: href("", { ...scope, attribute, overdue: true }) };
  // No filter of a list chooses by place, by another fact of a thing, or by having no kind.
  const listable = !g.place && !params.where && (all ?? (g.kind ? g.kind !== "(other kinds)" : !by.includes("kind")));
  const hazards = classes.reduce((n, c) => n + g[c].hazards, 0);
  const figure = (c: (typeof classes)[number], { things, sum, unsummed = 0 } = g[c]) => (!things ? <span class="quiet">–</span> : params.sum ? <>{c === "unknown" || unsummed === things ? "?" : `${count(sum)}${unsummed ? " + ?" : ""}`} <span class="quiet small">at {plural(things, "site")}</span></> : count(things));
  return (
    <tr class={all ? "all" : ""}>
      <th scope="row">{all ? (params.in ? "All with a place there" : "All") : <>{g.place ? <i>{places[g.place]}</i> : <Name of={g.area ?? ""} />} <Name of={g.kind ?? (g.area ?? g.place ? "" : "(no kind)")} /></>}</th>
      {classes.map((c) => (
        <td key={c} class={`number is-${c}`}>{lists[c] && g[c].things && !g.place ? <a href={lists[c]}>{figure(c)}</a> : figure(c)}</td>
      ))}
      <td class="number">{hazards ? <a class="shown" href={listable ? href("", { ...scope, attribute, hazard: true, counted: true }) : undefined}><Icon name="hazard" />{count(hazards)}</a> : <span class="quiet">–</span>}</td>
    </tr>
  );
}
