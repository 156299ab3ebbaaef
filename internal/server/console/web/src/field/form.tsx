import { useState } from "preact/hooks";
import type { Observation } from "../outbox/outbox";
import { messageOf, outbox } from "./device";
import { distance } from "./find";
import { amend, recallList } from "./kept";
import { Known } from "./known";
import { metres, type Place, type Point } from "./places";
import { choicesFor, numberOf, words, type Choices } from "./vocabulary";

type Props = { place: Place; isNew: boolean; here?: Point; vocabulary: Choices[]; mayRead: boolean; done: (homeOnly: boolean) => void };

const mostNoteBytes = 64 << 10;

type Draft = { note: string; homeOnly: boolean };

/** What has been written of each thing and not yet reported, so that neither a look at another screen nor a reload loses it. */
const drafts = () => new Map(recallList<[string, Draft]>("drafts"));

function setDraftOf(thing: string, draft?: Draft) {
  const own: [string, Draft][] = draft && (draft.note || draft.homeOnly) ? [[thing, draft]] : [];
  amend<[string, Draft]>("drafts", (all) => [...all.filter(([other]) => other !== thing), ...own]);
}

/** Makes one report on a thing. A new thing also gets its name and position, which stay home if the report does, and go with the first report that is shared. */
export function Form({ place, isNew, here, vocabulary, mayRead, done }: Props) {
  const all = choicesFor(vocabulary, place.thing);
  const [attribute, setAttribute] = useState<string>();
  const [value, setValue] = useState<Observation["value"]>();
  const [typed, setTyped] = useState("");
  const [draft, setDraft] = useState(drafts().get(place.thing) ?? { note: "", homeOnly: !!place.homeOnly });
  const write = (change: Partial<typeof draft>) => {
    setDraftOf(place.thing, { ...draft, ...change });
    setDraft({ ...draft, ...change });
  };
  const [storing, setStoring] = useState(false);
  const [error, setError] = useState("");
  const choices = all.find((c) => c.attribute === attribute) ?? all[0];
  if (!choices) return <p class="warning">This phone has yet to fetch the treaty's values. Keep the page open where there is coverage.</p>;
  const { number, problem } = numberOf(typed, choices);
  const said = choices.number ? number : value;
  const tooLong = new Blob([draft.note]).size > mostNoteBytes;

  const send = (event: SubmitEvent) => {
    event.preventDefault();
    if (said === undefined || tooLong || storing) return;
    const form = new FormData(event.target as HTMLFormElement);
    setStoring(true);
    const introduces = isNew || (!!place.homeOnly && !draft.homeOnly);
    const at = form.has("here") ? here : introduces ? place.position : undefined;
    const about = { thing: place.thing, home_only: draft.homeOnly || undefined, location: at && { type: "Point", coordinates: [at.lon, at.lat] } };
    const report = () => outbox.report({ ...about, attribute: choices.attribute, value: said, note: draft.note.trim() || undefined });
    // The name goes first, so that an alert has it, and so that a failure of either leaves the report unmade.
    (introduces ? outbox.report({ ...about, attribute: "name", value: place.name }).then(report) : report()).then(() => {
      setDraftOf(place.thing);
      done(draft.homeOnly);
    }, (err) => {
      setStoring(false);
      setError(`This report is NOT stored. Pass it on by radio. The phone says: ${messageOf(err)}`);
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
          {typed && problem && <span class="warning">{problem}</span>}
        </label>
      ) : (
        <div class="values" role="group" aria-label="Value">
          {choices.values?.map((v) => (
            <button key={String(v.value)} type="button" class={v.sense} aria-pressed={value === v.value} onClick={() => setValue(v.value)}>{words(v.value)}</button>
          ))}
        </div>
      )}
      {choices.number && !choices.unit && number !== undefined && !Number.isInteger(number) && (
        <label key={number} class="tick warning"><input type="checkbox" name="fraction" required />I mean {number}, which is not a whole number</label>
      )}
      <textarea name="note" aria-label="Note" placeholder="Note, if any" rows={2} value={draft.note} onInput={(e) => write({ note: e.currentTarget.value })} />
      {tooLong && <p class="warning" role="alert">This note is too long to send. Shorten it.</p>}
      {!place.position && here && <label class="tick"><input type="checkbox" name="here" />It is where I am now</label>}
      <label class="tick"><input type="checkbox" name="home_only" checked={draft.homeOnly} onChange={(e) => write({ homeOnly: e.currentTarget.checked })} />Keep from other networks</label>
      {error && <p class="warning" role="alert">{error}</p>}
      <button class="primary" disabled={said === undefined || tooLong || storing}>
        {said === undefined ? "Report" : `Report: ${words(said)} ${choices.number ? (choices.unit ?? words(choices.attribute)) : ""}`}
      </button>
      {mayRead && !isNew && <Known thing={place.thing} />}
    </form>
  );
}
