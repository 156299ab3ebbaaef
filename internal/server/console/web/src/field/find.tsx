import { useState } from "preact/hooks";
import { matching, metres, nearestFirst, useSearch, type Place, type Point, type usePosition } from "./places";

type Props = { known: Place[]; mayList: boolean; connected: boolean; position: ReturnType<typeof usePosition>; choose: (place: Place) => void };

const shown = 30;

export const distance = (m: number) => (m === Infinity ? "" : m < 995 ? `${Math.round(m / 10) * 10} m` : `${(m / 1000).toFixed(m < 10_000 ? 1 : 0)} km`);

export const Listed = ({ place, here, choose }: { place: Place; here?: Point; choose: Props["choose"] }) => (
  <li>
    <button type="button" onClick={() => choose(place)}>
      <span><b>{place.name ?? place.thing}</b>{place.name && <small>{place.thing}</small>}</span>
      <span class="distance">{distance(metres(here, place.position))}</span>
    </button>
  </li>
);

/** Finds a thing by its name or id, or by nearness. */
export function Find({ known, mayList, connected, position: { here, wanted, refused, locate }, choose }: Props) {
  const [typed, setTyped] = useState("");
  const text = typed.trim();
  const found = useSearch(mayList && connected, text, here);
  const places = nearestFirst([...new Map([...matching(known, text), ...found].map((place) => [place.thing, place])).values()], here)
    .sort((a, b) => Number(b.thing === text) - Number(a.thing === text));
  // A name that is slightly wrong must not become a new thing, which other crews would then find in place of the real one.
  const mayBeID = text.includes("/") || (places.length === 0 && (!mayList || /^\S*\d\S*$/.test(text)));
  const unlisted = text && !places.some((place) => place.thing === text) && mayBeID;
  return (
    <section>
      <label>
        <h2>What are you reporting on?</h2>
        <input name="find" type="search" value={typed} onInput={(e) => setTyped(e.currentTarget.value)} autocapitalize="off" autocomplete="off" spellcheck={false}
          placeholder={mayList ? "Name or id" : "Its id, such as bridge/1207"} />
      </label>
      {mayList && !here && (wanted ? <p class="quiet">Looking for your position…</p> : <button onClick={locate}>Nearest first</button>)}
      {refused && !wanted && <p class="quiet">This page may not use your position. Allow that in the phone's settings.</p>}
      <a class="button" href="#new" onClick={locate}>Something new here</a>
      <ul class="places">
        {places.slice(0, shown).map((place) => <Listed key={place.thing} place={place} here={here} choose={choose} />)}
        {unlisted && (
          <li>
            <button class="unlisted" onClick={() => choose({ thing: text })}>
              <span><b>Use the id “{text}”</b><small>It is not on this phone's list. Check each letter.</small></span>
            </button>
          </li>
        )}
      </ul>
      {text && !unlisted && places.length === 0 && (
        <p role="status">Nothing has been found by that name. Try one word of it, or its kind and its id, such as bridge/1207.</p>
      )}
      {places.length > shown && <p class="quiet">Type a name to find the others.</p>}
    </section>
  );
}
