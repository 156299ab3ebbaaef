import { useEffect, useState } from "preact/hooks";
import { outbox } from "./device";
import { keep, recall } from "./kept";

/** What the treaty lets a person choose or type for an attribute. */
export type Choices = {
  attribute: string;
  kinds?: string[];
  values?: { value: string | number | boolean; sense: "hazard" | "clear" | "other" }[];
  number?: boolean;
  unit?: string;
  min?: number;
  max?: number;
};

type Vocabulary = { digest: string; choices?: Choices[] };

/** Returns the treaty's choices, as the phone last heard them. */
export function useVocabulary(connected: boolean) {
  const [held, setHeld] = useState(() => recall<Vocabulary>("vocabulary"));
  useEffect(() => {
    if (!connected) return;
    const fetchIt = () => void outbox.get<Vocabulary>(`/v1/vocabulary?held=${held?.digest ?? ""}`).then(async (now) => {
      if (!now.choices) return;
      await keep("vocabulary", { digest: now.digest, choices: now.choices });
      setHeld(now);
    }, () => {});
    fetchIt();
    const timer = setInterval(fetchIt, held ? 600_000 : 5000);
    return () => clearInterval(timer);
  }, [connected, held]);
  return held?.choices ?? [];
}

/** Returns the choices that cover a thing, beginning with its status and those that are meant for its kind. */
export function choicesFor(all: Choices[], thing: string) {
  const kind = /^([^/]*)\//.exec(thing)?.[1]?.toLowerCase();
  const own = all.filter((c) => c.kinds?.some((k) => k.toLowerCase() === kind));
  return [...own, ...all.filter((c) => !c.kinds && !own.some((o) => o.attribute === c.attribute))]
    .filter((c) => c.number || c.values)
    .sort((a, b) => Number(b.attribute === "status") - Number(a.attribute === "status"));
}

/** Reads a number with either decimal mark. It refuses one such as 1,200, which could be either. */
export function numberOf(typed: string, { min = -Infinity, max = Infinity }: Choices) {
  const text = typed.trim(), n = Number(text.replace(",", "."));
  return /^-?\d{1,9}([.,]\d{1,6})?$/.test(text) && !/^-?[1-9]\d{0,2}[.,]\d{3}$/.test(text) && min <= n && n <= max ? n : undefined;
}

export const words = (name: string | number | boolean) => (typeof name === "boolean" ? (name ? "yes" : "no") : String(name).replaceAll("_", " "));
