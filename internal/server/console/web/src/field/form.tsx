import { useState } from "preact/hooks";
import type { Observation } from "../outbox/outbox";
import { messageOf, outbox } from "./device";
import { distance } from "./find";
import { Known } from "./known";
import { metres, type Place, type Point } from "./places";
import { choicesFor, numberOf, words, type Choices } from "./vocabulary";

type Props = { place: Place; here?: Point; vocabulary: Choices[]; mayRead: boolean; done: () => void };

/** Makes one report on a thing. */
export function Form({ place, here, vocabulary, mayRead, done }: Props) {
  const all = choicesFor(vocabulary, place.thing);
  const [attribute, setAttribute] = useState<string>();
  const [value, setValue] = useState<Observation["value"]>();
  const [typed, setTyped] = useState("");
  const [storing, setStoring] = useState(false);
  const [error, setError] = useState("");
  const choices = all.find((c) => c.attribute === attribute) ?? all[0];
  if (!choices) return <p class="warning">This phone has yet to fetch the treaty's values. Keep the page open where there is coverage.</p>;
  const said = choices.number ? numberOf(typed, choices) : value;

  const send = (event: SubmitEvent) => {
    event.preventDefault();
    if (said === undefined || storing) return;
    const form = new FormData(event.target as HTMLFormElement);
    setStoring(true);
    outbox.report({
      thing: place.thing, attribute: choices.attribute, value: said,
      note: (form.get("note") as string).trim() || undefined,
      home_only: form.has("home_only") || undefined,
      location: form.has("here") && here ? { type: "Point", coordinates: [here.lon, here.lat] } : undefined,
    }).then(done, (err) => {
      setStoring(false);
      setError(`This report is NOT stored: ${messageOf(err)} Pass it on by radio.`);
    });
  };
  const turnTo = (name: string) => {
    setAttribute(name);
    setValue(undefined);
    setTyped("");
  };
  return (
    <form onSubmit={send}>
      <div>
        <h1>{place.name ?? place.thing}</h1>
        <p class="quiet">{[place.name && place.thing, distance(metres(here, place.position))].filter(Boolean).join(" · ")}</p>
      </div>
      <select name="attribute" aria-label="What to report" value={choices.attribute} onChange={(e) => turnTo(e.currentTarget.value)}>
        {all.map((c) => <option key={c.attribute} value={c.attribute}>{words(c.attribute)}</option>)}
      </select>
      {choices.number ? (
        <label>
          {choices.unit ? `Number, in ${choices.unit}` : "Number"}
          <input name="number" class="number" inputMode={(choices.min ?? -1) < 0 ? "text" : "decimal"} autocomplete="off" value={typed} onInput={(e) => setTyped(e.currentTarget.value)} />
          {typed && said === undefined && <span class="warning">Type a plain number{choices.min !== undefined && ` from ${choices.min}`}{choices.max !== undefined && ` up to ${choices.max}`}, with no mark between thousands.</span>}
        </label>
      ) : (
        <div class="values" role="group" aria-label="Value">
          {choices.values?.map((v) => (
            <button key={String(v.value)} type="button" class={v.sense} aria-pressed={value === v.value} onClick={() => setValue(v.value)}>{words(v.value)}</button>
          ))}
        </div>
      )}
      <textarea name="note" aria-label="Note" placeholder="Note, if any" rows={2} maxLength={1000} />
      {!place.position && here && <label class="tick"><input type="checkbox" name="here" />It is where I am now</label>}
      <label class="tick"><input type="checkbox" name="home_only" />Keep from other networks</label>
      {error && <p class="warning" role="alert">{error}</p>}
      <button class="primary" disabled={said === undefined || storing}>
        {said === undefined ? "Report" : `Report: ${words(said)} ${choices.number ? (choices.unit ?? words(choices.attribute)) : ""}`}
      </button>
      {mayRead && <Known thing={place.thing} />}
    </form>
  );
}
