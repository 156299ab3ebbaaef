import { useEffect, useState } from "preact/hooks";
import { twoWays } from "../numbers";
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

export const kindOf = (thing: string) => /^([^/]*)\//.exec(thing)?.[1]?.toLowerCase();

/** Returns the choices that cover a thing, beginning with its status and those that are meant for its kind. */
export function choicesFor(all: Choices[], thing: string) {
  const kind = kindOf(thing);
  const own = all.filter((c) => c.kinds?.some((k) => k.toLowerCase() === kind));
  return [...own, ...all.filter((c) => !c.kinds && !own.some((o) => o.attribute === c.attribute))]
    .filter((c) => c.number || c.values)
    .sort((a, b) => Number(b.attribute === "status") - Number(a.attribute === "status"));
}

/** Reads a number with either decimal mark, or says what is wrong with it. */
export function numberOf(typed: string, { min = -Infinity, max = Infinity, unit }: Choices): { number?: number; problem?: string } {
  const text = typed.trim(), number = Number(text.replace(",", "."));
  if (!/^-?(\d{1,9}|\d{0,9}[.,]\d{1,6})$/.test(text)) return { problem: "Type a plain number, such as 12 or 0.5." };
  // 1,200 could be either. It is a fraction only in a measure, and with the phone's own decimal mark.
  const problem = twoWays(text);
  if (problem && !(unit && text.includes((0.5).toLocaleString().charAt(1)) && !text.endsWith("0"))) return { problem };
  if (number < min) return { problem: `Type a number from ${min}.` };
  return number > max ? { problem: `Type a number up to ${max}.` } : { number };
}

export const words = (name: string | number | boolean) => (typeof name === "boolean" ? (name ? "yes" : "no") : String(name).replaceAll("_", " "));
