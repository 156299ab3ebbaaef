import { useEffect, useState } from "preact/hooks";
import { outbox } from "./device";
import { keep, recall } from "./kept";

export type Point = { lon: number; lat: number };
/** A place is homeOnly if this phone made it, and has shared no report on it. */
export type Place = { thing: string; name?: string; position?: Point; homeOnly?: boolean };
type Carried = { places: Place[]; at: number; around?: Point };

/** How many things the phone carries, and when it fetches them again. */
const carried = 3000, staleMs = 3_600_000, movedMetres = 2000, restMs = 15_000;

export function metres(a?: Point, b?: Point) {
  if (!a || !b) return Infinity;
  const east = (((b.lon - a.lon + 540) % 360) - 180) * Math.cos((a.lat * Math.PI) / 180);
  return Math.hypot(east, b.lat - a.lat) * 111_195;
}

const typeable: Record<string, string> = { ø: "o", æ: "ae", œ: "oe", ł: "l", đ: "d", ð: "d", þ: "th", ı: "i", ß: "ss", ς: "σ" };

const fold = (text: string) => text.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase().replace(/[^ -~]/g, (letter) => typeable[letter] ?? letter);

/** Parts a text at spaces and at punctuation, which no two people type alike. An id keeps its slash. */
const wordsOf = (text: string) => text.split(/(?:(?!\/)[\s\p{P}ʼ´`])+/u).filter(Boolean);

/** Returns the places that have each word of a text. */
export function matching(places: Place[], text: string) {
  const words = wordsOf(text).map(fold);
  return places.filter((place) => {
    const name = `${wordsOf(place.thing).join("")} ${wordsOf(place.name ?? "").join("")}`;
    return words.every((word) => fold(name).includes(word));
  });
}

export const nearestFirst = (places: Place[], here?: Point) => places.sort((a, b) => metres(here, a.position) - metres(here, b.position) || 0);

async function fetchPlaces(limit: number, text: string, near?: Point) {
  const query = new URLSearchParams({ limit: String(limit), text: wordsOf(text).slice(0, 16).join(" "), ...(near && { near: `${near.lon.toFixed(3)},${near.lat.toFixed(3)}` }) });
  return (await outbox.get<{ places: Place[] }>(`/v1/places?${query}`)).places;
}

/** Follows the phone's position, once its user has asked for that. */
export function usePosition() {
  const [wanted, setWanted] = useState(() => recall<boolean>("locate"));
  const [here, setHere] = useState<Point>();
  const [refused, setRefused] = useState(false);
  useEffect(() => {
    void keep("locate", wanted);
    if (!wanted) return;
    const watch = navigator.geolocation.watchPosition(
      ({ coords }) => setHere({ lon: coords.longitude, lat: coords.latitude }),
      (err) => {
        setHere(undefined); // an old position would mislead
        if (err.code !== err.PERMISSION_DENIED) return;
        setRefused(true);
        setWanted(false);
      },
      { enableHighAccuracy: true }, // the coarse kind needs coverage
    );
    return () => navigator.geolocation.clearWatch(watch);
  }, [wanted]);
  return { here, wanted, refused, locate: () => setWanted(true) };
}

/** Returns the things that the phone carries for when it has no connection: those nearest to where it last had one, which may be elsewhere. */
export function useCarried(mayFetch: boolean, here?: Point) {
  const [held, setHeld] = useState(() => recall<Carried>("places"));
  const [fetching, setFetching] = useState(false);
  const around = here ?? held?.around; // a phone that has yet to find itself keeps to where it was
  const elsewhere = held?.places.length === carried && metres(around, held.around) > movedMetres;
  const due = !held || Math.abs(Date.now() - held.at) > staleMs || (elsewhere && !!here);
  useEffect(() => {
    if (!mayFetch || !due || fetching) return;
    setFetching(true);
    const rest = () => setTimeout(() => setFetching(false), restMs);
    fetchPlaces(carried, "", around).then(async (places) => {
      const now = { places, at: Date.now(), around };
      await keep("places", now);
      setHeld(now);
    }).then(rest, rest);
  }, [mayFetch, due, fetching, around]);
  return { carried: held?.places, elsewhere };
}

/** Returns what the network finds for a text, once the typing has paused. */
export function useSearch(mayFetch: boolean, text: string, here?: Point) {
  const [found, setFound] = useState<{ text: string; places: Place[] }>();
  const lon = here && Math.round(here.lon * 50) / 50, lat = here && Math.round(here.lat * 50) / 50; // a step is no new search
  useEffect(() => {
    if (!mayFetch || text.length < 2) return;
    const near = lon === undefined || lat === undefined ? undefined : { lon, lat };
    const timer = setTimeout(() => void fetchPlaces(30, text, near).then((places) => setFound({ text, places }), () => {}), 500);
    return () => clearTimeout(timer);
  }, [mayFetch, text, lon, lat]);
  return found?.text === text ? found.places : [];
}
