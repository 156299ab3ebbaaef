import { useEffect, useState } from "preact/hooks";
import { call, Failure, json, mayPass } from "../api";
import type { Author } from "../author";
import { closeDialog, Dialog } from "../dialog";
import { listed, plural } from "../format";
import { refresh, repeat, useAction } from "../live";
import { Icon, Name, Problem, Said, Shown, Tag } from "../marks";
import { mandateOf, scaleOf } from "../meaning";
import { twoWays } from "../numbers";
import { useWithholding } from "../sharing";
import { staleNetworks, useSituation } from "../situation";
import { Lasts, Reason } from "../terms";
import { Decimal, type Input, type Ruled, type Value, type Verdict } from "../types";
import { isSilent, newInputs, News } from "./news";
import { Brief } from "./report";

/** Reads a typed value as `entente rule` does. Where a number is expected, a comma may be its decimal mark, as on a crew's phone. */
function typed(text: string, numeric: boolean): Value {
  if (numeric && /^-?(0|[1-9]\d*),\d+$/.test(text)) return new Decimal(text.replace(",", "."));
  if (/^-?(0|[1-9]\d*)(\.\d+)?(e[-+]?\d+)?$/i.test(text)) return new Decimal(text);
  return text === "true" || text === "false" ? text === "true" : text;
}

const offered = ["supports", "opposes", "ruling", "pending", "reopened", "repeat", "unmapped"];

/** Returns the values to choose from: those that inputs give, hazards first and then by weight, and then others that the treaty lists. */
function choices(inputs: Input[], named: Value[]) {
  const all = new Map<string, { value: Value; hazard?: boolean; backers: Input[] }>();
  for (const i of inputs.toSorted((a, b) => Number(b.hazard ?? 0) - Number(a.hazard ?? 0) || b.weight - a.weight)) {
    if (i.value === undefined || !(offered.includes(i.role) || i.flags?.includes("unanswered"))) continue;
    if (!all.has(json(i.value))) all.set(json(i.value), { value: i.value, hazard: i.hazard, backers: [] });
    if (i.weight > 0 || i.ruling) all.get(json(i.value))?.backers.push(i);
  }
  const numeric = [...all.values()].some((c) => c.value instanceof Decimal);
  for (const value of numeric ? [] : named) if (!all.has(json(value))) all.set(json(value), { value, backers: [] });
  return [...all].slice(0, 8);
}

/** Sends a decision. Its first member is already JSON, so that a number keeps its digits. */
function send(what: string, rest: object, token?: string, signal?: AbortSignal) {
  return call<Ruled>("/v1/rulings", { body: `{${what},${JSON.stringify(rest).slice(1)}`, token, signal, patience: 60_000 });
}

/** Asks what a decision would do, and again whenever the fact's inputs change, or the store could not say. */
function useTrial(what: string | undefined, terms: string, token: string | undefined, digest: string) {
  const about = `${what} ${terms}`;
  const [trial, setTrial] = useState<{ about: string; ruled?: Ruled; error?: unknown }>();
  useEffect(() => {
    if (!what) return;
    let stop: (() => void) | undefined;
    const ask = async (signal: AbortSignal) => {
      const outcome = await send(what, { ...(JSON.parse(terms) as object), reason: "trial", dry_run: true }, token, signal).then((ruled) => ({ ruled }), (error: unknown) => ({ error }));
      if (!signal.aborted) setTrial({ about, ...outcome });
      return !("error" in outcome && mayPass(outcome.error));
    };
    const timer = setTimeout(() => (stop = repeat(Infinity, ask)), 200);
    return () => {
      stop?.();
      clearTimeout(timer);
    };
  }, [about, what, terms, token, digest]);
  return trial?.about === about ? trial : undefined;
}

/** Says who learns of a ruling. */
function audienceOf({ shares, not_told: notTold }: Ruled) {
  if (shares === "nothing") return "Other networks will not be told.";
  const what = shares === "all" ? "the ruling and its reason" : "the value, but not the reason";
  if (notTold) return `This kind of thing is withheld from ${listed(notTold)}, which will not be told. Any other network will see ${what}.`;
  return `${shares === "all" ? "Every network" : "Other networks"} will see ${what}.`;
}

/** Whether a ruling can name all of a fact's inputs. */
const isNamed = (fact: Verdict) => !fact.next_offset && fact.inputs.every((i) => i.id);

/** A twin, with every input that a ruling would name. */
function Twin({ fact }: { fact: Verdict }) {
  return (
    <div>
      <p><Name of={fact.thing} /> <Name class="quiet" of={fact.attribute} /> <Shown outcome={fact} /></p>
      <ul>{fact.inputs.map((i, n) => <Brief key={n} report={i} />)}</ul>
    </div>
  );
}

const readWhole = (thing: string, attribute: string, signal?: AbortSignal) => call<Verdict>("/v1/fact", { params: { thing, attribute, limit: 10_000, stale: true }, signal });

export function Ruling({ seen: first, twins, author, now, closed }: { seen: Verdict; twins: Verdict[]; author: Author; now: Verdict; closed: () => void }) {
  const situation = useSituation();
  const { me, terms } = situation;
  const [seen, setSeen] = useState(first);
  // The page has only some of the inputs, and those that are set aside come last.
  const [latest, setLatest] = useState(first);
  useEffect(() => {
    const attempt = new AbortController();
    // If this fails, saving reads the fact again.
    if (now.inputs_digest !== first.inputs_digest) readWhole(first.thing, first.attribute, attempt.signal).then(setLatest, () => {});
    return () => attempt.abort();
  }, [first, now.inputs_digest]);
  const [choice, setChoice] = useState("");
  const [other, setOther] = useState("");
  const [meant, setMeant] = useState<string>();
  const [reason, setReason] = useState("");
  const [lasts, setLasts] = useState("");
  const [homeOnly, setHomeOnly] = useState("");
  const [weighsTwins, setWeighsTwins] = useState(false);
  const action = useAction();
  const scale = scaleOf(terms, seen);
  const mandate = mandateOf(terms, seen.thing);
  const withholding = useWithholding(seen.thing);
  const others = mandate?.together ? mandate.by.filter((network) => network !== me.network) : [];
  const awaited = others.some((network) => withholding?.includes(network) ?? true) ? [] : others; // or else the store's warning says why it will not
  const ruledBefore = seen.inputs.some((i) => ["ruling", "pending", "reopened"].includes(i.role) && i.network === me.network && i.source === author.name);
  const cutOff = staleNetworks(situation);

  const withdrawn = choice === "withdraw";
  const numeric = scale?.hazard_at !== undefined || seen.inputs.some((i) => i.value instanceof Decimal);
  const unclear = choice === "other" && (numeric || other.includes(".")) ? twoWays(other.trim()) : undefined;
  const value = unclear ? "" : choice === "other" ? other && json(typed(other.trim(), numeric)) : choice;
  const what = withdrawn ? '"withdrawn":true' : value ? `"value":${value}` : undefined;
  const weighed = [seen, ...(weighsTwins && !withdrawn ? twins : [])].flatMap((fact) => fact.inputs);
  const request = {
    thing: seen.thing, attribute: seen.attribute,
    ...(isNamed(seen) ? { weighed: weighed.map((i) => i.id) } : { seen: seen.inputs_digest }),
    lasts_seconds: (!withdrawn && Number(lasts)) || undefined, home_only: homeOnly ? homeOnly === "true" : undefined, allow_unlisted: meant === value,
  };
  // While the ruling is being saved, the change of inputs is its own.
  const trial = useTrial(what, JSON.stringify(request), author.token, action.busy ? "" : now.inputs_digest);
  const questioned = trial?.error instanceof Failure && trial.error.status === 422;
  const unsure = mayPass(action.error);
  // If the first try was saved after all, a trial is refused, and only the same request is answered.
  const [tried, setTried] = useState<{ asked: string; id: string }>();
  const asked = JSON.stringify([what, request, reason]);
  const again = unsure && tried?.asked === asked;
  const newsIn = (fact: Verdict) => newInputs(seen, fact).filter((i) => !i.ruling || i.network !== me.network || i.source !== author.name);
  // Nothing would bring these back to anyone's notice, so they must be read first.
  const wouldBury = (fact: Verdict) => !trial?.ruled?.hazard && newsIn(fact).some((i) => isSilent(i) && json(i.value ?? "") !== value);
  const news = newsIn(latest);
  const ready = again || (!!trial?.ruled && !wouldBury(latest));

  const submit = (e: Event) => {
    e.preventDefault();
    if (!what || !ready) return;
    action.run(async () => {
      if (!again) {
        const fact = await readWhole(seen.thing, seen.attribute);
        setLatest(fact);
        if (wouldBury(fact)) return;
      }
      const id = again ? tried.id : crypto.getRandomValues(new Uint32Array(4)).join("-");
      setTried({ asked, id });
      await send(what, { ...request, reason, request_id: id }, author.token);
      closed();
      refresh();
    });
  };
  const options = choices(seen.inputs, [...(scale?.hazards ?? []), ...(scale?.clear ?? [])]);
  const radio = (name: string) => <input type="radio" name="choice" value={name} required checked={choice === name} onChange={() => setChoice(name)} />;
  return (
    <Dialog title={<>Rule on <Name of={seen.thing} /> <Name class="quiet" of={seen.attribute} /></>} closed={closed} locked={action.busy}>
      <form onSubmit={submit} inert={action.busy}>
        <fieldset>
          <legend>It is</legend>
          {options.map(([key, { value, hazard, backers }]) => (
            <label key={key} class="choice">
              {radio(key)} {hazard && <Icon name="hazard" />}<Said value={value} beside={options.map(([, other]) => other.value)} />
              <span class="quiet small">{backers.length ? `${plural(backers.length, "input")} from ${listed([...new Set(backers.map((b) => b.network))])}` : "no report that counts"}</span>
            </label>
          ))}
          <label class="choice">
            {radio("other")} Something else
            {choice === "other" && <input aria-label="The value" required value={other} onInput={(e) => setOther(e.currentTarget.value)} />}
          </label>
          {ruledBefore && <label class="choice">{radio("withdraw")} Take back my ruling</label>}
        </fieldset>
        {twins.length > 0 && !withdrawn && (
          <fieldset class="twins">
            <legend>{seen.reasons?.includes("link") ? "May be the same thing" : "Spelt alike"}</legend>
            {twins.map((twin) => <Twin key={JSON.stringify([twin.thing, twin.attribute])} fact={twin} />)}
            {[seen, ...twins].every(isNamed) ? (
              <label class="check">
                <input type="checkbox" name="twins" checked={weighsTwins} onChange={(e) => setWeighsTwins(e.currentTarget.checked)} />
                I have weighed these too, and they need not keep this in the queue
              </label>
            ) : <p class="quiet small">A ruling cannot name all these reports now, so they keep this in the queue.</p>}
          </fieldset>
        )}
        <div class="terms">
          <Lasts value={lasts} set={setLasts} disabled={withdrawn} />
          {seen.inputs.some((i) => i.home_only) && (
            <label class="field">Other networks learn
              <select name="sharing" value={homeOnly} onChange={(e) => setHomeOnly(e.currentTarget.value)}>
                <option value="">nothing from home-only reports</option>
                <option value="false">the value and the reason</option>
                <option value="true">nothing</option>
              </select>
            </label>
          )}
        </div>
        <div class="result notice" role="status">
          {unclear ? <span>{unclear}</span> : !what ? <span class="quiet">Choose a value to see what it would do.</span> : !trial && <span class="quiet">Working out the result…</span>}
          {trial?.ruled && <><span><Shown outcome={seen} /> becomes <Shown outcome={trial.ruled} /></span><span>{trial.ruled.sentence} {audienceOf(trial.ruled)} {trial.ruled.warning}</span></>}
          {questioned ? (
            <>
              <span>The treaty does not list this value, so it would be shown as neither a hazard nor all clear. Is it spelt as you mean?</span>
              <label class="check"><input type="checkbox" name="meant" checked={false} onChange={() => setMeant(value)} /> Yes, I mean this value</label>
            </>
          ) : again && trial?.error ? <span>Your first try seems to have been saved. Save again to be sure.</span> : <Problem error={trial?.error} />}
        </div>
        <Reason value={reason} set={setReason} />
        <p class="quiet small">
          You rule as <Name of={author.name} />. The ruling weighs {plural(seen.input_count + weighed.length - seen.inputs.length, "input")} and changes none. A later report that counts against it reopens the fact.
          {awaited.length > 0 && ` It takes effect once ${listed(awaited)} has ruled alike.`}
        </p>
        {news.length > 0 && <News fact={seen} inputs={news} weigh={() => setSeen(latest)} />}
        {cutOff.length > 0 && <p class="notice hatched"><Tag name="stale" /> You may lack reports and rulings from {listed(cutOff)}. Yours crosses when the link allows.</p>}
        <Problem error={action.error} />
        {unsure && <p class="notice">The ruling may yet take effect. Saving it again makes no second one.</p>}
        <footer>
          {!action.busy && <button type="button" onClick={closeDialog}>{unsure ? "Close" : "Cancel"}</button>}
          <button class="primary" disabled={action.busy ?? !ready}>{action.busy ? "Saving…" : withdrawn ? "Take it back" : "Save the ruling"}</button>
        </footer>
      </form>
    </Dialog>
  );
}
