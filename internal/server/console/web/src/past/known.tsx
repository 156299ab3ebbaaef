import { download } from "../api";
import { moment, zone } from "../format";
import { useAction, useLive } from "../live";
import { Caveat, Icon, Leads, Name, Problem, Tag } from "../marks";
import { markOf } from "../meaning";
import { adjust, whyHref, type Route } from "../route";
import { PartialNote, useRestricted } from "../sharing";
import { staleAfter, useSituation } from "../situation";
import type { Freshness, Page, Verdict } from "../types";
import { Inputs, inputsPerPage } from "../why/inputs";

type Answer = Verdict & Freshness & { known: { at: string; checkpoint: string | null; summary?: boolean; other_rule?: boolean } };

/** Spells a time as a datetime-local field does. */
function local(time: string) {
  const date = new Date(time);
  return Number.isNaN(date.getTime()) ? "" : new Date(date.getTime() - 60_000 * date.getTimezoneOffset()).toISOString().slice(0, 19);
}

/** One fact, as this network knew it at an earlier time. */
export function Known({ params: { thing = "", attribute = "", at, offset } }: { params: Route["params"] }) {
  const { me, links } = useSituation();
  const live = useLive<Answer>(at && "/v1/fact", { thing, attribute, known_at: at, offset, limit: inputsPerPage, stale: true }, Infinity);
  const fact = live.data;
  const name = useLive<Page>(thing && "/v1/things", { thing, names: true, stale: true }, Infinity).data?.facts.find((f) => f.thing === thing)?.name;
  const saving = useAction();
  const ask = (e: Event) => {
    e.preventDefault();
    const field = (e.currentTarget as HTMLFormElement).elements.namedItem("at") as HTMLInputElement;
    adjust({ at: new Date(field.value).toISOString(), offset: undefined });
  };
  const homeOnly = useRestricted(thing) || fact?.home_only;
  const points = Object.entries(fact?.imports ?? {}).map(([name, { picture_as_of: asOf }]) => ({ name, asOf }));
  // The links' state is today's, and says nothing of then.
  const stale = points.filter(({ asOf }) => !asOf || Date.parse(asOf) + staleAfter < Date.parse(fact?.known.at ?? "")).map(({ name }) => name);
  const save = () => saving.run(() => download("evidence.json", "/v1/evidence", { thing, known_at: at, home_only: homeOnly }));
  return (
    <article class="page known">
      <header>
        <h1>{name && <><Name of={name} /> </>}<Name class={name ? "quiet" : ""} of={thing} /> <Name class="quiet" of={attribute} /></h1>
        <a class="button" href={whyHref({ thing, attribute })}>What it says now</a>
      </header>
      <form onSubmit={ask}>
        <label>What {me.network} knew at <input key={at} type="datetime-local" name="at" step="1" required defaultValue={local(at ?? "")} max={local(links.data?.now ?? "")} /> {zone}</label>
        <button>Show</button>
      </form>
      {at && (live.error?.status === 404 ? (
        <div class="notice hatched">
          {live.error.unsure
            ? <p><b>Unsure:</b> {me.network} cannot tell whether a report on this had reached it by then. More arrived at about that time, and is left out. Read the thing's history.</p>
            : <p>No report on this had reached {me.network} by then.</p>}
          <Leads error={live.error} />
          <PartialNote thing={thing} imports={live.error.imports} />
        </div>
      ) : <Caveat live={live} />)}
      {fact && (
        <>
          <p class="notice hatched">
            <b>This is the past:</b> what was known at {moment(fact.known.at)} {zone}.
            {fact.known.summary && " A partner's summary then stood in for some of these reports."}
            {fact.known.other_rule && " The network then ran another release, and this is by today's rule."}
          </p>
          <section class={`verdict ${markOf(fact)}`}>
            <Icon name={markOf(fact)} />
            <div>
              <p class="sentence" role="status">{fact.sentence}</p>
              {points.map(({ name, asOf }) => (
                <p key={name} class={stale.includes(name) ? "" : "quiet"}>
                  {stale.includes(name) && <Tag name="stale" />} Reports from {name}{asOf && ` since ${moment(asOf)}`} may be missing.
                </p>
              ))}
            </div>
            <button onClick={save} aria-busy={saving.busy}>Save the evidence{homeOnly && ", with home-only reports"}</button>
          </section>
          <Problem error={saving.error} />
          <Inputs fact={fact} stale={stale} offset={Number(offset) || 0} />
        </>
      )}
    </article>
  );
}
