import { useState } from "preact/hooks";
import { call } from "../api";
import { authorFor, levelFor, type Author } from "../author";
import { refresh, useAction } from "../live";
import { Problem } from "../marks";
import { describeMandate, mandateOf, own } from "../meaning";
import { Assign, mayAssign } from "../queue/assign";
import type { Entry } from "../queue/types";
import { useSituation } from "../situation";
import type { Freshness, Key, Member, Verdict } from "../types";
import { Acknowledge } from "./acknowledge";
import { Ruling } from "./ruling";

/**
 * Returns the fact as a ruling may claim to have weighed it. The page has only some of a long list of inputs, and no ids for
 * a summary's. The rest count as seen only if they are still those behind the page.
 */
async function asSeen(shown: Verdict & Freshness, me: Member, author: Author): Promise<Verdict> {
  if (shown.inputs.length === shown.input_count && !Object.values(shown.imports).some((point) => point.summary)) return shown;
  const whole = await call<Verdict>("/v1/fact", { params: { thing: shown.thing, attribute: shown.attribute, limit: 10_000, records: true }, patience: 40_000 });
  if (whole.inputs_digest === shown.inputs_digest) return whole;
  refresh();
  if (shown.inputs.some((i) => i.from_summary)) throw new Error("Its reports have come, and they may say more than the summary did. Read them below, and then rule.");
  const ids = new Set(shown.inputs.map((i) => i.id));
  const own = whole.inputs.filter((i) => i.ruling && i.network === me.network && i.source === author.name && !ids.has(i.id));
  return { ...shown, inputs: [...shown.inputs, ...own], input_count: ids.size + own.length, next_offset: undefined };
}

/** Returns the twins, and the ids whose links are not agreed, of a fact that is queued for one, for the dialog to show. */
async function twinsOf(fact: Verdict): Promise<Verdict[]> {
  const read = ({ thing, attribute }: Key) =>
    call<Verdict>("/v1/fact", { params: { thing, attribute, exact_names: true, limit: 10_000, records: true }, patience: 40_000 });
  const linked = (fact.links ?? []).filter((p) => p.state !== "agreed" && p.state !== "apart").map((p) => ({ thing: p.things[1], attribute: fact.attribute }));
  // One that cannot be read is not weighed, and keeps the fact in the queue.
  const all = await Promise.allSettled(fact.reasons?.some((reason) => reason === "twin" || reason === "link") ? [...(fact.twins ?? []), ...linked].map(read) : []);
  return all.flatMap((twin) => (twin.status === "fulfilled" ? [twin.value] : []));
}

/** Offers a ruling to those whom the treaty empowers, and tells others who may rule. */
export function Decide({ fact, entry }: { fact: Verdict & Freshness; entry?: Entry }) {
  const { me, terms } = useSituation();
  // The dialog keeps the inputs as they were when it opened: a ruling must not claim to have weighed what came after.
  const [opened, setOpened] = useState<{ seen: Verdict; twins: Verdict[]; author: Author }>();
  const [accepting, setAccepting] = useState<{ seen: Verdict; author: Author }>();
  const action = useAction();
  const mandate = mandateOf(terms, fact.thing);
  const level = levelFor(me, terms, [fact.thing]);
  const open = (at: string) => action.run(async () => {
    const author = await authorFor(me, at);
    const [seen, twins] = await Promise.all([asSeen(fact, me, author), twinsOf(fact)]);
    setOpened({ seen, twins, author });
  });
  // An acknowledgement needs no mandate.
  const anyLevel = me.role === "operator" ? (level ?? own(terms?.levels, me.network)?.[0]?.name) : me.role === "officer" ? me.level : undefined;
  const accept = (at: string) => action.run(async () => setAccepting({ seen: fact, author: await authorFor(me, at) }));
  return terms ? (
    <div class="decide">
      {level && <button class={fact.rank ? "primary" : ""} data-key="r" onClick={() => open(level)}>{action.busy ? "Fetching its reports…" : "Rule on this…"}</button>}
      {fact.withheld && anyLevel && <button onClick={() => accept(anyLevel)}>Acknowledge…</button>}
      {entry && mayAssign(me) && <div class="actions"><Assign entries={[entry]} /></div>}
      <p class="quiet small">{mandate ? `Who may rule: ${describeMandate(terms, mandate)}.` : "The treaty lets nobody rule on this."}</p>
      <Problem error={action.error} />
      {opened && <Ruling {...opened} now={fact} closed={() => setOpened(undefined)} />}
      {accepting && <Acknowledge {...accepting} closed={() => setAccepting(undefined)} />}
    </div>
  ) : null;
}
