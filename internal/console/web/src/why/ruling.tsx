import { useState } from "preact/hooks";
import { call } from "../api";
import { closeDialog, Dialog } from "../dialog";
import { listed, plural } from "../format";
import { refresh, useAction } from "../live";
import { Problem, Said, Tag } from "../marks";
import { describeMandate, mandateOf, own, rulingLevels, scaleOf } from "../meaning";
import { staleNetworks, useSituation } from "../situation";
import { Decimal, type Input, type Value, type Verdict } from "../types";

const json = (v: Value) => (v instanceof Decimal ? v.digits : JSON.stringify(v));

/** Reads a typed value as `entente rule` does. */
function typed(text: string): Value {
  if (/^-?(0|[1-9]\d*)(\.\d+)?(e[-+]?\d+)?$/i.test(text)) return new Decimal(text);
  return text === "true" || text === "false" ? text === "true" : text;
}

/** Offers a ruling to those whom the treaty empowers, and tells others who may rule. */
export function Decide({ fact }: { fact: Verdict }) {
  const { me, terms } = useSituation();
  // The dialog keeps the inputs as they were when it opened: a ruling must not claim to have weighed what came after.
  const [seen, setSeen] = useState<Verdict>();
  const action = useAction();
  const mandate = mandateOf(terms, fact.thing);
  const levels = rulingLevels(terms, me.network, fact.thing);
  const may = me.role === "operator" ? levels.length > 0 : me.role === "officer" && levels.includes(me.level ?? "");
  const open = () => action.run(async () => {
    const whole = fact.inputs.length === fact.input_count;
    setSeen(whole ? fact : await call<Verdict>("/v1/fact", { params: { thing: fact.thing, attribute: fact.attribute, limit: 10_000 } }));
  });
  return terms ? (
    <div class="decide">
      {may && <button class={fact.status === "contested" ? "primary" : ""} data-key="r" onClick={open}>Rule on this…</button>}
      <p class="quiet small">{mandate ? `Who may rule: ${describeMandate(terms, mandate)}.` : "The treaty lets nobody rule on this."}</p>
      <Problem error={action.error} />
      {seen && <Ruling seen={seen} now={fact} levels={levels} closed={() => setSeen(undefined)} />}
    </div>
  ) : null;
}

/** Returns the values to choose from: those that inputs give, by weight, and then others that the treaty lists for the attribute. */
function choices(inputs: Input[], named: Value[]) {
  const all = new Map<string, { value: Value; backers: Input[] }>();
  for (const i of [...inputs].sort((a, b) => b.weight - a.weight)) {
    if (i.value === undefined || !["supports", "opposes", "ruling", "pending", "reopened", "repeat", "unmapped"].includes(i.role)) continue;
    if (!all.has(json(i.value))) all.set(json(i.value), { value: i.value, backers: [] });
    if (i.weight > 0 || i.ruling) all.get(json(i.value))?.backers.push(i);
  }
  const numeric = [...all.values()].some((c) => c.value instanceof Decimal);
  for (const value of numeric ? [] : named) if (!all.has(json(value))) all.set(json(value), { value, backers: [] });
  return [...all].slice(0, 8);
}

type Officer = { name: string; authority: string; level: string };
const officerKey = "entente.officer";

/** Every ruling has a named author with a level, which an operator's token lacks. So an operator first enrols the one who rules. */
async function enrol(officer: Officer) {
  const { token } = await call<{ token: string }>("/v1/sources", { body: JSON.stringify({ ...officer, role: "officer" }) });
  sessionStorage.setItem(officerKey, JSON.stringify(officer));
  return token;
}

function Ruling({ seen, now, levels, closed }: { seen: Verdict; now: Verdict; levels: string[]; closed: () => void }) {
  const situation = useSituation();
  const { me, terms } = situation;
  const [officer, setOfficer] = useState(() => ({
    name: "", authority: me.network, level: levels[0] ?? "", ...(JSON.parse(sessionStorage.getItem(officerKey) ?? "{}") as Partial<Officer>),
  }));
  const [choice, setChoice] = useState("");
  const [other, setOther] = useState("");
  const [reason, setReason] = useState("");
  const action = useAction();
  const scale = own(terms?.scales, seen.attribute) && scaleOf(terms, seen);
  const mandate = mandateOf(terms, seen.thing);
  const awaited = mandate?.together ? mandate.by.filter((network) => network !== me.network) : [];
  const author = me.role === "operator" ? officer.name : me.name;
  const ruledBefore = seen.inputs.some((i) => i.ruling && !i.withdrawn && i.network === me.network && i.source === author);
  const cutOff = staleNetworks(situation);

  const submit = (e: Event) => {
    e.preventDefault();
    action.run(async () => {
      const token = me.role === "operator" ? await enrol({ ...officer, name: officer.name.trim() }) : undefined;
      const what = choice === "withdraw" ? '"withdrawn":true' : `"value":${choice === "other" ? json(typed(other.trim())) : choice}`;
      const weighed = seen.next_offset ? undefined : seen.inputs.map((i) => i.id);
      const rest = JSON.stringify({ thing: seen.thing, attribute: seen.attribute, reason, weighed });
      await call("/v1/rulings", { body: `{${what},${rest.slice(1)}`, token, patience: 60_000 });
      closeDialog();
      refresh();
    });
  };
  const radio = (value: string) => <input type="radio" name="choice" value={value} required checked={choice === value} onChange={() => setChoice(value)} />;
  const field = (name: "name" | "authority") => (
    <input name={name} required value={officer[name]} onInput={(e) => setOfficer({ ...officer, [name]: e.currentTarget.value })} />
  );
  return (
    <Dialog title={<>Rule on <bdi>{seen.thing}</bdi> <bdi class="quiet">{seen.attribute}</bdi></>} closed={closed}>
      <form onSubmit={submit}>
        <fieldset>
          <legend>It is</legend>
          {choices(seen.inputs, [...(scale?.hazards ?? []), ...(scale?.clear ?? [])]).map(([key, { value, backers }]) => (
            <label key={key} class="choice">
              {radio(key)} <Said value={value} />
              <span class="quiet small">{backers.length ? `${plural(backers.length, "input")} from ${listed([...new Set(backers.map((b) => b.network))])}` : "no report that counts"}</span>
            </label>
          ))}
          <label class="choice">
            {radio("other")} Something else
            {choice === "other" && <input aria-label="The value" required value={other} onInput={(e) => setOther(e.currentTarget.value)} />}
          </label>
          {ruledBefore && <label class="choice">{radio("withdraw")} Take back my ruling</label>}
        </fieldset>
        <label class="field">Reason, which {seen.inputs.every((i) => i.home_only) ? `stays in ${me.network}, as these reports do` : "every network will see"}
          <textarea name="reason" rows={3} required value={reason} onInput={(e) => setReason(e.currentTarget.value)} />
        </label>
        {me.role === "operator" && (
          <fieldset class="officer">
            <legend>Who rules <span class="quiet">(is enrolled as an officer of {me.network})</span></legend>
            <label class="field">Name{field("name")}</label>
            <label class="field">Authority{field("authority")}</label>
            <label class="field">Level
              <select required value={officer.level} onChange={(e) => setOfficer({ ...officer, level: e.currentTarget.value })}>{levels.map((l) => <option key={l}>{l}</option>)}</select>
            </label>
          </fieldset>
        )}
        <p class="quiet small">
          The ruling weighs {plural(seen.input_count, "input")} and changes none. Later evidence against it reopens the fact.
          {awaited.length > 0 && ` It takes effect once ${listed(awaited)} has ruled alike.`}
        </p>
        {now.inputs_digest !== seen.inputs_digest && !action.busy && (
          <p class="notice" role="alert">The inputs have changed since you opened this. Any new one that disagrees will reopen your ruling at once.</p>
        )}
        {cutOff.length > 0 && <p class="notice hatched"><Tag name="stale" /> You may lack reports and rulings from {listed(cutOff)}. Yours crosses when the link is up.</p>}
        <Problem error={action.error} />
        <footer>
          <button type="button" onClick={closeDialog}>Cancel</button>
          <button class="primary" disabled={action.busy}>Save the ruling</button>
        </footer>
      </form>
    </Dialog>
  );
}
