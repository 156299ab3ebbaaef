import { useState } from "preact/hooks";
import { call, change, Failure } from "./api";
import { closeDialog, Dialog } from "./dialog";
import { count, listed, plural } from "./format";
import { refresh, useAction, useLive } from "./live";
import { Caveat, Name, Problem, Shown, Tag } from "./marks";
import { adjust, href, type Route } from "./route";
import { staleNetworks, useSituation } from "./situation";
import type { Key, Outcome, Pair } from "./types";

type Pairs = { pairs: Pair[]; total: number; next?: string; stale?: boolean };
type Say = "same" | "apart" | "undo";
type Opening = Key & { now: Outcome; draft: Outcome };
type Stated = { results: { opens?: Opening[]; error?: string }[]; seen: string };

/** A statement that waits for its author to read what it would open. */
type Pending = { say: Say; pairs: Pair["things"][]; opens: Opening[]; seen: string };

const views = { awaiting: "Awaiting your answer", proposed: "Proposed", disputed: "Disputed", agreed: "Agreed", apart: "Kept apart" };
const verbs: Record<Say, string> = { same: "Accept", apart: "Refuse", undo: "Take back" };
const effects: Record<Say, string> = {
  same: "Once every network that reports on a pair has accepted it, its ids have one verdict.",
  apart: "Each id keeps its own verdict. A pair goes on warning until whoever proposed it takes that back.",
  undo: "Your network will then have said nothing of them.",
};

const keyOf = (p: Pair) => JSON.stringify(p.things);

function check({ results }: Stated) {
  const failed = results.filter((r) => r.error !== undefined);
  if (failed[0]) throw new Error(`${plural(failed.length, "pair")} failed: ${failed[0].error}`);
}

async function preview(say: Say, pairs: Pending["pairs"]): Promise<Pending> {
  const stated = await call<Stated>("/v1/same", { body: JSON.stringify({ say, pairs, dry_run: true }), patience: 60_000 });
  check(stated);
  return { say, pairs, opens: stated.results.flatMap((r) => r.opens ?? []), seen: stated.seen };
}

/** The pairs of ids that may be one thing. An officer accepts or refuses many at once. */
export function Same({ params }: { params: Route["params"] }) {
  const { me } = useSituation();
  const view = params.show ?? "awaiting";
  const live = useLive<Pairs>("/v1/same", { ...(view === "awaiting" ? { awaiting: true } : { state: view }), cursor: params.cursor, limit: 500 }, 5000);
  const [ticked, setTicked] = useState<ReadonlySet<string>>(new Set());
  const [pending, setPending] = useState<Pending>();
  const action = useAction();
  const pairs = live.data?.pairs ?? [], chosen = pairs.filter((p) => ticked.has(keyOf(p)));
  const officer = me.role === "officer";
  const tick = (some: Pair[], on: boolean) => setTicked(new Set(pairs.filter((p) => (some.includes(p) ? on : ticked.has(keyOf(p)))).map(keyOf)));
  const prepare = (say: Say) => action.run(async () => setPending(await preview(say, chosen.map((p) => p.things))));
  return (
    <article class="page">
      <header>
        <h1>Linked ids</h1>
        <select aria-label="Which pairs" value={view} onChange={(e) => adjust({ show: e.currentTarget.value, cursor: undefined })}>
          {Object.entries(views).map(([value, label]) => <option key={value} value={value}>{label}</option>)}
        </select>
      </header>
      <p>A link that is not agreed only warns: neither id is clear while the other shows more danger.</p>
      {officer && (
        <p>
          {(Object.keys(verbs) as Say[]).map((say) => (
            <span key={say}><button disabled={chosen.length === 0 || action.busy} onClick={() => prepare(say)}>{verbs[say]}</button>{" "}</span>
          ))}
        </p>
      )}
      <Problem error={action.error} />
      <div class="card wide">
        <Caveat live={live} />
        <table>
          <thead>
            <tr>
              {officer && <th><input type="checkbox" aria-label="Choose all on this page" checked={chosen.length > 0 && chosen.length === pairs.length} onChange={(e) => tick(pairs, e.currentTarget.checked)} /></th>}
              <th>One id</th><th>The other</th><th>State</th><th>One thing, says</th><th>Two things, says</th>
            </tr>
          </thead>
          <tbody>
            {pairs.map((p) => (
              <tr key={keyOf(p)}>
                {officer && <td><input type="checkbox" aria-label={`Choose ${listed(p.things)}`} checked={ticked.has(keyOf(p))} onChange={(e) => tick([p], e.currentTarget.checked)} /></td>}
                {p.things.map((thing) => <td key={thing}><a href={href("why", { thing })}><Name of={thing} /></a></td>)}
                <td>{p.state}</td><td>{listed(p.same ?? [])}</td><td>{listed(p.apart ?? [])}</td>
              </tr>
            ))}
          </tbody>
        </table>
      </div>
      {live.data && (
        <p>
          {count(pairs.length)} of {plural(live.data.total, "pair")}.{" "}
          {live.data.next && <a href={href("same", { show: view, cursor: live.data.next })}>Next page</a>}
        </p>
      )}
      {pending && <Confirm first={pending} closed={() => setPending(undefined)} saved={() => setTicked(new Set())} />}
    </article>
  );
}

function Confirm({ first, closed, saved }: { first: Pending; closed: () => void; saved: () => void }) {
  const action = useAction();
  const [pending, setPending] = useState(first);
  const [read, setRead] = useState(first);
  const cutOff = staleNetworks(useSituation());
  const label = `${verbs[pending.say]} ${plural(pending.pairs.length, "pair")}`;
  const save = () => action.run(async () => {
    const { say, pairs, seen } = pending;
    try {
      check(await change<Stated>("/v1/same", { body: JSON.stringify({ say, pairs, seen }), patience: 60_000 }));
    } catch (err) {
      if (!(err instanceof Failure && err.message.startsWith("seen:"))) throw err;
      setPending(await preview(say, pairs));
      return;
    }
    saved();
    closeDialog();
    refresh();
  });
  return (
    <Dialog title={`${label}?`} closed={closed}>
      <p>{effects[pending.say]}</p>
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
      {pending !== first && (
        <label class="check notice bad">
          <input type="checkbox" name="read" checked={read === pending} onChange={(e) => setRead(e.currentTarget.checked ? pending : first)} />
          <span role="alert">Nothing was saved, because the facts had changed. I have read the new list above.</span>
        </label>
      )}
      {cutOff.length > 0 && <p class="notice hatched"><Tag name="stale" /> You may lack reports from {listed(cutOff)}, so this may lift a hazard that is not listed here.</p>}
      <Problem error={action.error} />
      <footer><button onClick={closeDialog}>Cancel</button><button class="primary" disabled={action.busy ?? read !== pending} onClick={save}>{label}</button></footer>
    </Dialog>
  );
}

/** A thing's other ids, each with how its link stands. */
export function OtherIDs({ links = [] }: { links?: Pair[] }) {
  return (
    <>
      {links.filter((p) => p.state !== "apart").map(({ things: [, thing], state }) => (
        <p key={thing}>
          {state === "agreed" ? "Also known as " : "May be the same thing as "}<a href={href("why", { thing })}><Name of={thing} /></a>
          {state === "agreed" ? ", whose reports count here too." : <>. That link is <a href={href("same", { show: state })}>{state}</a>, so it only warns.</>}
        </p>
      ))}
    </>
  );
}
