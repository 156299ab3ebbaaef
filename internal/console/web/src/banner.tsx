import { useEffect, useRef } from "preact/hooks";
import { call } from "./api";
import { clock, count, moment, plural, span, zone } from "./format";
import { refresh, useAction, useLive } from "./live";
import { Icon, Problem } from "./marks";
import { own } from "./meaning";
import { ageOn, isAlone, isBehind, useSituation } from "./situation";
import type { Partner } from "./types";

/** Says on every page how far the picture can be trusted to be current. */
export function Banner() {
  const situation = useSituation();
  const { me, links, features } = situation;
  const partners = Object.entries(links.data?.partners ?? {});
  const stores = useLive<{ urls: string[] }>("/v1/stores", {}, 300_000).data?.urls ?? [];
  const others = stores.filter((url) => URL.canParse(url) && /^https?:/.test(url) && new URL(url).origin !== location.origin).slice(0, 3);
  const silent = links.error?.status === 0;
  const alone = isAlone(situation);
  return (
    <section class="banner" aria-label="Links to other networks">
      <div class="partners">
        {(silent || alone) && (
          <div class="partner alarm hatched" role="alert">
            <Icon name="stale" />
            <b>{silent ? "No contact with this store" : `This store cannot reach a majority of ${me.network}'s stores`}</b>
            <span>{silent ? `Nothing here has been updated${links.at ? ` since ${clock(links.at)}` : ""}.` : "Reports may be missing, and rulings cannot be saved."}</span>
            {others.length > 0 && <span>Try {others.map((url) => <a key={url} href={`${url}/${location.hash}`}>{new URL(url).host}</a>)}</span>}
          </div>
        )}
        {!silent && partners.map(([name, p]) => <PartnerState key={name} name={name} partner={p} />)}
        {!silent && partners.length === 0 && <div class="partner quiet">{links.data ? "No other network is in the treaty." : "Checking the links…"}</div>}
      </div>
      {features?.lab && me.role === "operator" && partners.length > 0 && !silent && <Trial up={partners.every(([, p]) => p.link === "up")} />}
    </section>
  );
}

/** A backlog below this is the ordinary flow of reports, not a merge. */
const smallBacklog = 1000;

function PartnerState({ name, partner: p }: { name: string; partner: Partner }) {
  const situation = useSituation();
  const age = ageOn(situation, name, p.as_of);
  const behind = isBehind(p);
  const doubtful = isAlone(situation);
  const peak = useRef(0);
  const merging = p.link === "up" && p.backlog > 0 && (behind || peak.current > 0 || p.backlog > smallBacklog) && p.backlog >= Math.min(peak.current, smallBacklog);
  peak.current = merging ? Math.max(peak.current, p.backlog) : 0;
  const arrived = useArrivals(behind || merging, p.link === "up", own(situation.overview.data?.observations, name));
  const state = p.link === "down" ? "Link down" : p.link === "paused" ? "Link paused" : merging ? "Merging" : behind ? "Link up, catching up" : "Link up";
  return (
    <div class={`partner ${behind || merging || doubtful ? "hatched" : ""}`} data-partner={name}>
      {behind || merging || doubtful ? <Icon name="stale" /> : <span class="pulse" />}
      <b>{name}</b>
      <b role="status">{state}</b>
      {p.as_of ? (
        <span title={`Everything that ${name} saved before this time, on its own timeline, is here.`}>
          Complete up to {moment(p.as_of)} {zone}{age !== undefined && `, ${span(age)} ago`}.{behind && " Anything since may be missing."}
        </span>
      ) : <span>No complete import yet, so any of its reports may be missing.</span>}
      {merging && (
        <span class="merge">
          <progress aria-label={`Merge with ${name}`} max={peak.current} value={peak.current - p.backlog} />
          This store has {count(p.backlog)} to fetch{p.urgent_backlog > 0 ? `, ${count(p.urgent_backlog)} of them urgent` : ", none urgent"}
        </span>
      )}
      {arrived !== undefined && <span class="merged">Merged: {plural(arrived, "report")} arrived since the link returned.</span>}
    </div>
  );
}

/** Returns, for a while after a cut that this page saw, how many reports have come since. */
function useArrivals(behind: boolean, up: boolean, held: number | undefined) {
  const cut = useRef<{ held: number; over?: number } | undefined>(undefined);
  useEffect(() => void refresh(), [behind]);
  if (held === undefined) return;
  if (!up) cut.current = { held: cut.current && cut.current.over === undefined ? cut.current.held : held };
  if (!cut.current || behind) return;
  cut.current.over ??= Date.now();
  return Date.now() - cut.current.over < 30_000 ? Math.max(0, held - cut.current.held) : undefined;
}

function Trial({ up }: { up: boolean }) {
  const action = useAction();
  const act = () => action.run(() => call(up ? "/console/cut" : "/console/heal", { body: "" }).then(refresh));
  return (
    <div class="trial">
      <Problem error={action.error} />
      <span class="quiet">Trial</span>
      <button onClick={act} aria-busy={action.busy}>{up ? "Cut the link" : "Heal the link"}</button>
    </div>
  );
}
