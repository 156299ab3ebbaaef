import { useState } from "preact/hooks";
import { call, change, Failure } from "./api";
import { authorFor, type Author } from "./author";
import { closeDialog, Dialog } from "./dialog";
import { count, listed, plural } from "./format";
import { refresh, useAction, useLive } from "./live";
import { Caveat, Name, Problem, Shown, Tag } from "./marks";
import { mandateOf, own } from "./meaning";
import { adjust, href, type Route } from "./route";
import { partsFirst, Relatives, sayings, WhichIsThePart } from "./same_parts";
import { staleNetworks, useSituation } from "./situation";
import type { Key, Member, Outcome, Pair, Terms } from "./types";

type Pairs = { pairs: Pair[]; total: number; next?: string; stale?: boolean };
type Say = "same" | "part" | "apart" | "undo";
type Opening = Key & { now: Outcome; draft: Outcome };
type Stated = { results: { opens?: Opening[]; error?: string }[]; seen: string };

/** A statement that waits for its author to read what it would open. */
type Pending = { say: Say; pairs: Pair["things"][]; opens: Opening[]; seen: string; author: Author };

const views = { awaiting: "Awaiting your answer", proposed: "Proposed", ambiguous: "Ambiguous", disputed: "Disputed", agreed: "Agreed", part: "Parts", apart: "Kept apart" };
const verbs: Record<Say, string> = { same: "Accept", part: "Mark as parts", apart: "Refuse", undo: "Take back" };
const effects: Record<Say, string> = {
  same: "Once every network that reports on a pair has accepted it, its ids have one verdict.",
  part: "Each id keeps its own verdict. A part's hazard shows on its whole, and the whole's own hazard warns each part. Parts do not warn each other.",
  apart: "Each id keeps its own verdict. A pair goes on warning until whoever proposed it takes that back.",
  undo: "Your network will then have said nothing of them.",
};

const keyOf = (p: Pair) => JSON.stringify(p.things);

function check({ results }: Stated) {
  const failed = results.filter((r) => r.error !== undefined);
  if (failed[0]) throw new Error(`${plural(failed.length, "pair")} failed: ${failed[0].error}`);
}

/** Returns the level at which someone links some pairs. An operator takes the lowest that will do for them all. */
function linkingLevel(me: Member, terms: Terms | undefined, pairs: Pair[]) {
  if (me.role !== "operator") return me.level ?? "";
  const least = Math.max(...pairs.map((p) => mandateOf(terms, p.things[0])?.class ?? 0));
  const level = own(terms?.levels, me.network)?.find((l) => l.class >= least);
  if (!level) throw new Error(`No level of ${me.network} may link these.`);
  return level.name;
}

async function preview(say: Say, pairs: Pending["pairs"], author: Author): Promise<Pending> {
  const stated = await call<Stated>("/v1/same", { token: author.token, body: JSON.stringify({ say, pairs, dry_run: true }), patience: 60_000 });
  check(stated);
  // Several pairs may lead to one fact.
  const opens = new Map(stated.results.flatMap((r) => r.opens ?? []).map((o) => [JSON.stringify(o), o]));
  return { say, pairs, opens: [...opens.values()], seen: stated.seen, author };
}

/** The pairs of ids that may be one thing. An officer accepts or refuses many at once. */
export function Same({ params }: { params: Route["params"] }) {
  const { me, terms } = useSituation();
  const view = params.show ?? "awaiting";
  const live = useLive<Pairs>("/v1/same", { ...(view === "awaiting" ? { awaiting: true } : { state: view }), thing: params.thing, cursor: params.cursor, limit: 500 }, 5000);
  const [ticked, setTicked] = useState<ReadonlySet<string>>(new Set());
  const [pending, setPending] = useState<Pending>();
  const action = useAction();
  const pairs = live.data?.pairs ?? [], chosen = pairs.filter((p) => ticked.has(keyOf(p)));
  const officer = me.role === "officer" || me.role === "operator";
  const tick = (some: Pair[], on: boolean) => setTicked(new Set(pairs.filter((p) => (some.includes(p) ? on : ticked.has(keyOf(p)))).map(keyOf)));
  const prepare = (say: Say) => action.run(async () => {
    const author = await authorFor(me, linkingLevel(me, terms, chosen));
    setPending(await preview(say, say === "part" ? partsFirst(chosen, pairs) : chosen.map((p) => p.things), author));
  });
  return (
    <article class="page">
      <header>
        <h1>Linked ids</h1>
        <select aria-label="Which pairs" value={view} onChange={(e) => adjust({ show: e.currentTarget.value, thing: undefined, cursor: undefined })}>
          {Object.entries(views).map(([value, label]) => <option key={value} value={value}>{label}</option>)}
        </select>
      </header>
      <p>A link that is not agreed only warns: neither id is clear while the other shows more danger.</p>
      {pairs.some((p) => p.state === "ambiguous") && (
        <p class="notice">An ambiguous pair joins nothing, because one of its ids is paired with several, as a road may be with its segments. Mark those as parts, or refuse the wrong ones. If all are one thing, link them with each other too.</p>
      )}
      {officer ? (
        <p>
          {(Object.keys(verbs) as Say[]).map((say) => (
            <span key={say}><button disabled={chosen.length === 0 || action.busy} onClick={() => prepare(say)}>{verbs[say]}</button>{" "}</span>
          ))}
        </p>
      ) : <p class="quiet">To accept or refuse a pair, sign in with an officer's token.</p>}
      <Problem error={action.error} />
      <div class="card wide">
        <Caveat live={live} />
        <table>
          <thead>
            <tr>
              {officer && <th><input type="checkbox" aria-label="Choose all on this page" checked={chosen.length > 0 && chosen.length === pairs.length} onChange={(e) => tick(pairs, e.currentTarget.checked)} /></th>}
              <th>First id</th><th>Second id</th><th>State</th>
            </tr>
          </thead>
          <tbody>
            {pairs.map((p) => (
              <tr key={keyOf(p)}>
                {officer && <td><input type="checkbox" aria-label={`Choose ${listed(p.things)}`} checked={ticked.has(keyOf(p))} onChange={(e) => tick([p], e.currentTarget.checked)} /></td>}
                {p.things.map((thing) => <td key={thing}><a href={href("why", { thing })}><Name of={thing} /></a></td>)}
                <td>{p.state}{sayings(p).map((saying) => <div key={saying} class="quiet small">{saying}</div>)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      </div>
      {live.data && (
        <p>
          {count(pairs.length)} of {plural(live.data.total, "pair")}.{" "}
          {live.data.next && <a href={href("same", { show: view, thing: params.thing, cursor: live.data.next })}>Next page</a>}
        </p>
      )}
      {pending && <Confirm first={pending} closed={() => setPending(undefined)} saved={() => setTicked(new Set())} />}
    </article>
  );
}

function Confirm({ first, closed, saved }: { first: Pending; closed: () => void; saved: () => void }) {
  const action = useAction();
  const [pending, setPending] = useState(first);
  const [changed, setChanged] = useState(false);
  const [read, setRead] = useState(true);
  const cutOff = staleNetworks(useSituation());
  const { say, pairs, seen, author } = pending;
  const label = say === "part" ? `Mark ${plural(pairs.length, "part")}` : `${verbs[say]} ${plural(pairs.length, "pair")}`;
  const turn = (at: number) => action.run(async () => setPending(await preview(say, pairs.map(([a, b], i) => (i === at ? [b, a] : [a, b])), author)));
  const save = () => action.run(async () => {
    try {
      check(await change<Stated>("/v1/same", { token: author.token, body: JSON.stringify({ say, pairs, seen }), patience: 60_000 }));
    } catch (err) {
      if (!(err instanceof Failure && err.message.startsWith("seen:"))) throw err;
      setPending(await preview(say, pairs, author));
      setChanged(true);
      setRead(false);
      return;
    }
    saved();
    closeDialog();
    refresh();
  });
  return (
    <Dialog title={`${label}?`} closed={closed}>
      <p>{effects[say]}</p>
      {say === "part" && <WhichIsThePart pairs={pairs} busy={action.busy} turn={turn} />}
      <p>{pending.opens.length === 0 ? "No fact would show less danger." : `${plural(pending.opens.length, "fact")} would show less danger:`}</p>
      {pending.opens.length > 0 && (
        <table>
          <thead><tr><th>Fact</th><th>Now</th><th>Then</th></tr></thead>
          <tbody>
            {pending.opens.map((o, i) => (
              <tr key={i}><td><Name of={o.thing} /> <Name of={o.attribute} /></td><td><Shown outcome={o.now} /></td><td><Shown outcome={o.draft} /></td></tr>
            ))}
          </tbody>
        </table>
      )}
      {changed && (
        <label class="check notice bad">
          <input type="checkbox" name="read" checked={read} onChange={(e) => setRead(e.currentTarget.checked)} />
          <span role="alert">Nothing was saved, because the facts had changed. I have read the new list above.</span>
        </label>
      )}
      {cutOff.length > 0 && <p class="notice hatched"><Tag name="stale" /> You may lack reports from {listed(cutOff)}, so this may lift a hazard that is not listed here.</p>}
      {author.token && <p class="quiet">You speak as <Name of={author.name} />.</p>}
      <Problem error={action.error} />
      <footer><button onClick={closeDialog}>Cancel</button><button class="primary" disabled={action.busy ?? !read} onClick={save}>{label}</button></footer>
    </Dialog>
  );
}

/** A thing's other ids, each with how its link stands. */
export function OtherIDs({ links = [] }: { links?: Pair[] }) {
  return (
    <>
      {links.filter((p) => p.state !== "apart" && !p.part && !p.whole || p.same).map(({ things: [, thing], state }) => (
        <p key={thing}>
          {state === "agreed" ? "Also known as " : "May be the same thing as "}<a href={href("why", { thing })}><Name of={thing} /></a>
          {state === "agreed" ? ", whose reports count here too." : <>. That link is <a href={href("same", { show: state })}>{state}</a>, so it only warns.</>}
        </p>
      ))}
      <Relatives links={links} />
    </>
  );
}
