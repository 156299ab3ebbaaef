import { useState } from "preact/hooks";
import { call } from "../api";
import { useAction } from "../live";
import { Problem } from "../marks";
import { describeMandate, mandateOf, rulingLevels } from "../meaning";
import { useSituation } from "../situation";
import type { Freshness, Member, Verdict } from "../types";
import { Ruling, type Author } from "./ruling";

/**
 * Every ruling has an author with a level, which an operator's token lacks. So an operator rules as an officer
 * whose name is made from the operator's own, and never typed: nobody can be ruled for.
 */
async function authorFor(me: Member, level: string): Promise<Author> {
  if (me.role !== "operator") return { name: me.name };
  const name = `${me.name} (operator, as ${level})`;
  const { token } = await call<{ token: string }>("/v1/sources", { body: JSON.stringify({ name, authority: me.network, level, role: "officer" }) });
  return { name, token };
}

/** Offers a ruling to those whom the treaty empowers, and tells others who may rule. */
export function Decide({ fact }: { fact: Verdict & Freshness }) {
  const { me, terms } = useSituation();
  // The dialog keeps the inputs as they were when it opened: a ruling must not claim to have weighed what came after.
  const [opened, setOpened] = useState<{ seen: Verdict; author: Author }>();
  const action = useAction();
  const mandate = mandateOf(terms, fact.thing);
  const levels = rulingLevels(terms, me.network, fact.thing);
  const level = me.role === "operator" ? levels[0] : me.role === "officer" ? levels.find((l) => l === me.level) : undefined;
  const open = (at: string) => action.run(async () => {
    // A ruling names reports, so it needs those that a summary stands in for.
    const whole = fact.inputs.length === fact.input_count && !Object.values(fact.imports).some((point) => point.summary);
    const seen = whole ? fact : await call<Verdict>("/v1/fact", { params: { thing: fact.thing, attribute: fact.attribute, limit: 10_000, records: true }, patience: 40_000 });
    setOpened({ seen, author: await authorFor(me, at) });
  });
  return terms ? (
    <div class="decide">
      {level && <button class={fact.rank ? "primary" : ""} data-key="r" onClick={() => open(level)}>{action.busy ? "Fetching its reports…" : "Rule on this…"}</button>}
      <p class="quiet small">{mandate ? `Who may rule: ${describeMandate(terms, mandate)}.` : "The treaty lets nobody rule on this."}</p>
      <Problem error={action.error} />
      {opened && <Ruling {...opened} now={fact} closed={() => setOpened(undefined)} />}
    </div>
  ) : null;
}
