import { listed } from "./format";
import { Name } from "./marks";
import { href } from "./route";
import type { Pair } from "./types";

/**
 * Returns some pairs with the likely part first. That is the one that some network calls the part, or else the
 * one that is in fewer of all the pairs, since a whole has several parts.
 */
export function partsFirst(chosen: Pair[], all: Pair[]): Pair["things"][] {
  const times = new Map<string, number>();
  for (const thing of all.flatMap((p) => p.things)) times.set(thing, (times.get(thing) ?? 0) + 1);
  return chosen.map(({ things: [a, b], part, whole }) => (!part && (whole || (times.get(a) ?? 0) > (times.get(b) ?? 0)) ? [b, a] : [a, b]));
}

/** What a statement of parts would say, for its author to check. */
export function WhichIsThePart({ pairs, busy, turn }: { pairs: Pair["things"][]; busy?: boolean; turn: (at: number) => void }) {
  return (
    <table>
      <thead><tr><th>Part</th><th>Whole</th><td /></tr></thead>
      <tbody>
        {pairs.map(([part, whole], at) => (
          <tr key={at}>
            <td><Name of={part} /></td><td><Name of={whole} /></td>
            <td><button disabled={busy} aria-label={`Swap ${part} and ${whole}`} onClick={() => turn(at)}>Swap</button></td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}

/** What each network says of a pair. */
export function sayings({ same, apart, part, whole }: Pair) {
  const words = [[same, "one thing"], [apart, "two things"], [part, "the first is a part of the second"], [whole, "the second is a part of the first"]] as const;
  return words.flatMap(([networks, word]) => (networks ? [`${listed(networks)}: ${word}`] : []));
}

const mostNamed = 20;

function Things({ of }: { of: Pair[] }) {
  return (
    <>
      {of.slice(0, mostNamed).map(({ things: [, thing] }, i) => <span key={thing}>{i > 0 && ", "}<a href={href("why", { thing })}><Name of={thing} /></a></span>)}
      {of[mostNamed] && <> and <a href={href("same", { show: "part", thing: of[mostNamed].things[0] })}>{of.length - mostNamed} more</a></>}
    </>
  );
}

/** A thing's wholes and parts. */
export function Relatives({ links }: { links: Pair[] }) {
  const wholes = links.filter((p) => p.part), parts = links.filter((p) => p.whole);
  return (
    <>
      {wholes.length > 0 && <p>A part of <Things of={wholes} />. A hazard on the whole warns this part.</p>}
      {parts.length > 0 && <p>Its parts: <Things of={parts} />. A hazard on a part shows here, and is ruled on there.</p>}
    </>
  );
}
