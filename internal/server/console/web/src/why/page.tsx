import { useState } from "preact/hooks";
import { count, listed, moment } from "../format";
import { useLive } from "../live";
import { Caveat, Icon, Leads, Name, Said, Shown, Tag } from "../marks";
import { markOf, own, reasonsOf } from "../meaning";
import { Progress } from "../queue/assign";
import type { QueuePage } from "../queue/types";
import { adjust, href, whyHref, type Route } from "../route";
import { OtherIDs } from "../same";
import { PartialNote } from "../sharing";
import { staleNetworks, useSituation } from "../situation";
import type { Freshness, History as Past, Thing, Treaties, Verdict } from "../types";
import { History } from "./history";
import { Inputs, inputsPerPage } from "./inputs";
import { Decide } from "./decide";
import { Share } from "./share";

/** One fact: what it is, why, and all that was ever said of it. */
export function Why({ params: { thing = "", attribute, treaty, offset } }: { params: Route["params"] }) {
  const live = useLive<Thing>("/v1/thing", { thing, treaty, limit: 1, stale: true }, 3000, thing);
  const { me } = useSituation();
  const named = live.data?.facts.find((f) => f.attribute === "name");
  const name = named?.texts?.find((text) => text.network === me.network)?.value ?? named?.value;
  const open = attribute ?? live.data?.facts[0]?.attribute;
  return (
    <article class="page">
      <header>
        <h1>{name != null && <><Said value={name} /> </>}<Name class={name != null ? "quiet" : ""} of={thing} /></h1>
        <Share thing={thing} known={live.data} />
      </header>
      <nav class="tabs" aria-label="Attributes">
        {live.data?.facts.map((f) => (
          <a key={f.attribute} href={whyHref(f, treaty)} aria-current={f.attribute === open ? "page" : undefined}>
            <Name class="quiet" of={f.attribute} /> <Shown outcome={f} />
          </a>
        ))}
        {live.data?.next && <span class="quiet">The picture's table lists its other attributes.</span>}
      </nav>
      {open !== undefined ? <Fact key={open} thing={thing} attribute={open} treaty={treaty} offset={Number(offset) || 0} />
        : live.error?.status === 404 ? <Unreported thing={thing} error={live.error} /> : <Caveat live={live} />}
    </article>
  );
}

function Fact({ thing, attribute, treaty, offset }: { thing: string; attribute: string; treaty?: string; offset: number }) {
  const situation = useSituation();
  const [shown, setShown] = useState(25);
  const key = { thing, attribute, stale: true };
  const live = useLive<Verdict & Freshness>("/v1/fact", { ...key, treaty, offset, limit: inputsPerPage }, 2000, `under ${treaty}`);
  const fact = live.data;
  const queued = useLive<QueuePage>(fact?.rank && !treaty ? "/v1/queue" : undefined, { ...key, thing: fact?.thing, show: "all" }, 2000).data;
  const entry = queued?.facts.find((e) => e.thing === fact?.thing && e.attribute === fact.attribute);
  // History is read from disk, so it is asked for again only when the inputs change, and then not often if it is long.
  const [asked, setAsked] = useState<{ ids: string; at: number }>();
  const past = useLive<Past>(asked && "/v1/history", { ...key, limit: shown, notes_of: asked?.ids }, 60_000, "history", 120_000);
  const ids = fact?.inputs.map((i) => i.id).sort().join();
  const total = past.data?.total;
  if (ids !== undefined && (!asked || (ids !== asked.ids && total !== undefined && Date.now() - asked.at > total / 10))) {
    setAsked({ ids, at: Date.now() });
  }

  if (live.error?.status === 404) return <Unreported thing={thing} error={live.error} />;
  return (
    <>
      <Caveat live={live} />
      {fact && (
        <>
          {treaty && <p class="notice">This is how another treaty text would judge today's reports. <a href={whyHref(fact)}>See the verdict in force</a></p>}
          <section class={`verdict ${markOf(fact)}`}>
            <Icon name={markOf(fact)} />
            <div>
              <p class="sentence" role="status">{fact.sentence}</p>
              <OtherIDs links={fact.links} />
              {fact.status === "contested" && fact.opposition > 0 && <p class="quiet">After the treaty's caps, the best-supported value weighs {count(fact.support)}, and the rest together {count(fact.opposition)}.</p>}
              {fact.status === "contested" && reasonsOf(situation.glossary, fact, !!entry?.pending).slice(1).map((reason) => <p key={reason}><b>Also:</b> {reason}.</p>)}
              {entry && <Progress entry={entry} />}
              {fact.withheld && <p><b>Other networks show <Said value={fact.withheld.abroad} />.</b> Share a ruling, or acknowledge that.</p>}
              <Gaps imports={fact.imports} />
            </div>
            {!treaty && <Decide fact={fact} entry={entry} />}
          </section>
          <Inputs fact={fact} stale={staleNetworks(situation, fact.imports)} offset={offset} notes={past.data?.notes} />
          <History live={past} more={shown < 10_000 ? () => setShown(Math.min(10_000, 4 * shown)) : undefined} />
          <footer class="quiet small">
            <Under treaty={treaty} />
            <a href={href("known", { thing, attribute })}>What was known earlier</a>
            <span>Rule <code>{fact.rule}</code></span>
            <span>Policy <code>{fact.policy_version.slice(0, 12)}</code></span>
            {fact.position && <span>At {fact.position.lat.toFixed(5)}, {fact.position.lon.toFixed(5)}</span>}
          </footer>
        </>
      )}
    </>
  );
}

function Unreported({ thing, error }: { thing: string; error: Error }) {
  const { me, overview } = useSituation();
  return (
    <section class="verdict unknown">
      <Icon name="unknown" />
      <div>
        <p class="sentence">Unknown: no report on this has reached {me.network}. That does not mean all is well.</p>
        <Leads error={error} />
        <PartialNote thing={thing} imports={overview.data?.imports} />
        <Gaps />
      </div>
    </section>
  );
}

/** Names the networks whose newest reports this verdict may lack, and those whose summaries it rests on. */
function Gaps({ imports }: Partial<Freshness>) {
  const situation = useSituation();
  const gaps = staleNetworks(situation, imports).map((name) => {
    const point = own(imports ?? situation.links.data?.partners, name)?.picture_as_of;
    return point ? `${name} since ${moment(point)}` : name;
  });
  const summarised = Object.entries(imports ?? {}).filter(([, point]) => point.summary).map(([name]) => name);
  return (
    <>
      {gaps.length > 0 && <p><Tag name="stale" /> Reports from {listed(gaps)} may be missing.</p>}
      {summarised.length > 0 && <p class="quiet">This rests on a signed summary from {listed(summarised)}. The reports behind it, with their notes, are still crossing.</p>}
    </>
  );
}

function Under({ treaty }: { treaty?: string }) {
  const all = useLive<Treaties>("/v1/treaties", {}, 30_000).data;
  if (!all) return null;
  return (
    <label>Judged under{" "}
      <select name="treaty" value={treaty ?? ""} onChange={(e) => adjust({ treaty: e.currentTarget.value, offset: undefined })}>
        {all.treaties.map((t) => (
          <option key={t.digest} value={t.digest === all.in_force ? "" : t.digest}>treaty version {t.version}, {t.status} ({t.digest.slice(0, 6)})</option>
        ))}
      </select>
    </label>
  );
}
