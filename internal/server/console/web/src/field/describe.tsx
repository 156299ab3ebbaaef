import { Listed } from "./find";
import { metres, nearestFirst, type Place, type usePosition } from "./places";
import { kindOf, words, type Choices } from "./vocabulary";

type Props = { known: Place[]; vocabulary: Choices[]; position: ReturnType<typeof usePosition>; choose: (place: Place) => void; make: (place: Place) => void };

const nearMetres = 200, mostNear = 5;

/** The kind of whatever fits no other. */
const anyKind = "hazard";

/** Phones cannot confer, so an id has 60 random bits. `entente same suggest` knows it by "new-". */
const newID = (kind: string) => `${kind}/new-${Array.from(crypto.getRandomValues(new Uint8Array(12)), (n) => "0123456789abcdefghjkmnpqrstvwxyz"[n % 32]).join("")}`;

/** Names a thing that no list has, where the phone is. Nothing is sent until it is reported on. */
export function Describe({ known, vocabulary, position: { here, wanted, locate }, choose, make }: Props) {
  const kinds = new Set([...vocabulary.flatMap((c) => c.kinds ?? []), ...known.flatMap((place) => kindOf(place.thing) || [])].map((kind) => kind.toLowerCase()).sort());
  kinds.delete(anyKind);
  const near = nearestFirst(known.filter((place) => metres(here, place.position) <= nearMetres), here).slice(0, mostNear);
  const next = (event: SubmitEvent) => {
    event.preventDefault();
    const form = new FormData(event.target as HTMLFormElement);
    make({ thing: newID(form.get("kind") as string), name: (form.get("name") as string).trim(), position: here });
  };
  return (
    <form onSubmit={next}>
      <h1>Something new here</h1>
      {near.length > 0 && <><h2>Is it one of these?</h2><ul class="places">{near.map((place) => <Listed key={place.thing} place={place} here={here} choose={choose} />)}</ul></>}
      <label>
        <h2>{near.length > 0 ? "If not, what and where is it?" : "What and where is it?"}</h2>
        <input name="name" required pattern=".*\S.*" maxLength={60} autocomplete="off" placeholder="Wire down on Mill Road" />
      </label>
      <select name="kind" aria-label="Kind of thing">{[anyKind, ...kinds].map((kind) => <option key={kind} value={kind}>{words(kind)}</option>)}</select>
      {here ? <p class="quiet">It goes on the map where you are now.</p>
        : <p class="warning">{wanted ? "Looking for your position…" : "This page is not using your position."} Without one it will be on no map.</p>}
      {!here && !wanted && <button type="button" onClick={locate}>Use my position</button>}
      <button class={here && "primary"}>{here ? "Next" : "Go on without a position"}</button>
    </form>
  );
}
