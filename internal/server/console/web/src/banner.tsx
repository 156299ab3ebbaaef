import { useEffect, useRef } from "preact/hooks";
import { call } from "./api";
import { clock, listed, moment, plain, plural, span, zone } from "./format";
import { refresh, useAction, useLive } from "./live";
import { Icon, Problem } from "./marks";
import { own } from "./meaning";
import { TimeLeft } from "./past/left";
import type { Merge } from "./past/merges";
import { href } from "./route";
import { ShiftEnds } from "./signin";
import { ageOn, isAlone, isBehind, useSituation } from "./situation";
import { hasStandby, home, leaveStore, storeInUse } from "./stores";
import type { Alarm, Import, Loss, Partner } from "./types";

/** Says on every page how far the picture can be trusted to be current. */
export function Banner() {
  const situation = useSituation();
  const { me, links, features } = situation;
  const partners = Object.entries(links.data?.partners ?? {});
  const stores = useLive<{ urls: string[] }>("/v1/stores", {}, 300_000).data?.urls ?? [];
  const others = stores.filter((url) => URL.canParse(url) && /^https?:/.test(url) && new URL(url).origin !== location.origin).slice(0, 3);
  const loss = situation.overview.data?.loss;
  // An open loss makes answers stale too, and is then the better explanation.
  const alone = isAlone(situation) && (!loss || !!loss.ended);
  const silent = links.error !== undefined && !(alone && links.error.status === 503);
  return (
    <section class="banner" aria-label="Links to other networks">
      <div class="partners">
        {(silent || alone) && (
          <div class="partner alarm hatched" role="alert">
            <Icon name="stale" />
            <b>{silent ? "No contact with this store" : `This store cannot reach a majority of ${me.network}'s stores`}</b>
            <span>{silent ? `Nothing here has been updated${links.at ? ` since ${clock(links.at)}` : ""}.` : "Reports may be missing, and rulings cannot be saved."}</span>
            {hasStandby() ? <button onClick={() => (leaveStore(storeInUse()), refresh())}>Try another store</button> : others.length > 0 && <span>Try {others.map((url) => <a key={url} href={`${url}/${location.hash}`}>{new URL(url).host}</a>)}</span>}
          </div>
        )}
        {!silent && storeInUse() !== home && (
          <div class="partner standby"><span>This page has moved to {links.data?.store}. If it will not reload, sign in at<a href={`${storeInUse()}/${location.hash}`}>{new URL(storeInUse()).host}</a></span></div>
        )}
        <ShiftEnds me={me} />
        {loss && <Lost loss={loss} />}
        {situation.overview.data?.unconfirmed && (!loss || !!loss.ended) && <Unconfirmed />}
        {!silent && <Alarms />}
        {!silent && partners.map(([name, p]) => <PartnerState key={name} name={name} partner={p} />)}
        {!silent && partners.length === 0 && <div class="partner quiet">{links.data ? "No other network is in the treaty." : "Checking the links…"}</div>}
      </div>
      {features?.lab && me.role === "operator" && partners.length > 0 && !silent && <Trial up={partners.every(([, p]) => p.link === "up")} />}
    </section>
  );
}

function Unconfirmed() {
  return (
    <div class="partner alarm hatched" role="alert">
      <b>A store has restarted, and one that could vouch for its disk is away</b>
      <span>Saved reports may be missing, so nothing is shown as clear.</span>
    </div>
  );
}

function Lost({ loss }: { loss: Loss }) {
  const sequel = { restored: "A backup has been restored, and reports made after it may be missing.", accepted: "Reports from before then may be missing." };
  return (
    <div class={`partner ${loss.ended ? "" : "alarm hatched"}`} role={loss.ended ? undefined : "alert"}>
      <Icon name="stale" />
      <b>This network {loss.suspected ? "may have been rolled back" : loss.rolled_back ? "was rolled back" : "lost its data"}, as found on {moment(loss.at)}</b>
      <span>{loss.ended ? sequel[loss.ended] : "Any report from before then may be missing, closures too."}</span>
    </div>
  );
}

/** What the network's nodes say is wrong. Asking reaches every node, so it is done seldom. */
function Alarms() {
  const alarms = useLive<{ alarms: Alarm[] | null }>("/v1/alarms", {}, 15_000).data?.alarms ?? [];
  const first = alarms.find((a) => a.severity === "page") ?? alarms[0];
  return first ? (
    <details class={`partner alarms ${first.severity === "page" ? "alarm" : ""}`}>
      <summary><b>{plural(alarms.length, "alarm")}</b> {first.message}</summary>
      <ul>{alarms.map((a) => <li key={`${a.node} ${a.kind} ${a.subject}`}><b>{a.node}</b> {a.message}</li>)}</ul>
    </details>
  ) : null;
}

function PartnerState({ name, partner: p }: { name: string; partner: Partner }) {
  const situation = useSituation();
  const overview = situation.overview.data;
  // The link's own point is that of one store, and can be ahead of what a read gives.
  const point = own(overview?.imports, name) ?? p;
  const age = ageOn(situation, name, point.as_of, point.era);
  const least = p.now === null && `, at least ${span(1000 * (p.age_at_least_seconds ?? 0))} ago and perhaps much more`;
  const ago = age === undefined ? least : `, ${span(age)} ago`;
  const behind = isBehind(p);
  const doubtful = isAlone(situation);
  const { merging } = p;
  const merged = useJustMerged(name, behind || merging || isBehind(p, point) || !!p.summary || !!point.summary, p.link === "up");
  const moving = useMoving(`${p.link} ${p.backlog} ${p.as_of} ${p.picture_as_of} ${p.urgent_as_of} ${own(overview?.observations, name)}`);
  const stalled = doubtful ? "home" : p.stalled;
  const progress = stalled === "home" ? "Link up, but this network's stores cannot take reports in" : stalled === "backlog" ? "Link up, but the merge stands still"
    : !stalled && moving && p.backlog > 0 ? "Merging" : `Link up, waiting for ${name}`;
  const since = isBehind(p, point) && " Anything since may be missing.";
  const state = p.relayed ? "Relayed by another member" : p.link === "down" ? "Link down" : p.link === "paused" ? "Link paused" : merging || behind ? progress : "Link up";
  return (
    <div class={`partner ${behind || doubtful ? "hatched" : ""}`} data-partner={name}>
      {behind || doubtful ? <Icon name="stale" /> : <span class="pulse" />}
      <b>{name}</b>
      <b role="status">{state}</b>
      {point.summary ? <Summarised point={point} /> : point.as_of ? (
        <span title={`Everything that ${name} saved before this time, on its own timeline, is here.`}>
          Complete up to {moment(point.as_of)} {zone}{ago}.{!point.partial && since}
        </span>
      ) : <span>No complete import yet, so any of its reports may be missing.</span>}
      {point.partial && <a href={href("treaty")} dir="auto">{point.summary || point.as_of ? "But not for" : "An import will still lack"} {listed(point.partial.map(plain))}.</a>}
      {point.partial && !point.summary && point.as_of && since && <span>{since}</span>}
      {merging && <TimeLeft name={name} partner={p} />}
      {p.stalls.map((stall) => <span key={stall} class="stall">{stall}</span>)}
      {merged && <Merged name={name} />}
    </div>
  );
}

/** Says how far a partner's summary has brought the picture, while its history crosses. */
function Summarised({ point }: { point: Import }) {
  const { picture_as_of: all, urgent_as_of: urgent } = point;
  return (
    <span class="summarised" title="The verdicts rest on that network's signed summary, and are compared with its records when those arrive.">
      By its summary,{" "}
      {urgent && urgent !== all && `urgent things are complete up to ${moment(urgent)} ${zone}, and `}
      {all ? `the picture is complete up to ${moment(all)} ${zone}.` : "the picture is not yet complete."}{" "}
      {plural(point.history_to_come ?? 0, "report")} of history still to come.
    </span>
  );
}

/** Reports whether some sign of progress has changed of late. */
function useMoving(sign: string) {
  const last = useRef({ sign, at: Date.now() });
  if (last.current.sign !== sign) last.current = { sign, at: Date.now() };
  return Date.now() - last.current.at < 10_000;
}

/** The last cut that this page saw of each partner. It outlives the partner's line, which one failed read takes away. */
const cuts = new Map<string, { over?: number }>();

/** Reports whether the network has lately caught up after a cut that this page saw. */
function useJustMerged(partner: string, behind: boolean, up: boolean) {
  useEffect(() => void refresh(), [behind]);
  if (!up) cuts.set(partner, {});
  const cut = cuts.get(partner);
  if (!cut || behind) return false;
  cut.over ??= Date.now();
  return Date.now() - cut.over < 30_000;
}

/** Says that the network has caught up, with the figure of the Merges page if the last merge has only just ended. */
function Merged({ name }: { name: string }) {
  const now = useSituation().links.data?.now;
  const merges = useLive<{ merges: Merge[] }>("/v1/merges", { stale: true }, 1000).data?.merges;
  const last = merges?.find((m) => m.network === name);
  if (!merges || !now || (last && !last.ended)) return null;
  if (!last?.ended || Date.parse(last.ended) + 60_000 < Date.parse(now)) return <span class="merged">Merged.</span>;
  return <span class="merged">Merged: {plural(last.records ?? 0, "report")} arrived. <a href={href("merges")}>See what changed</a></span>;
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
