import { useRef } from "preact/hooks";
import { count, span } from "../format";
import type { Partner } from "../types";

/** How far a merge has come. That is the whole network's figure, or this store's own if the others cannot be asked. */
export function TimeLeft({ name, partner: p }: { name: string; partner: Partner }) {
  const left = p.to_come ?? p.backlog;
  const peak = useRef(0);
  peak.current = Math.max(peak.current, left);
  if (!left) return null;
  return (
    <span class="merge">
      <progress aria-label={`Merge with ${name}`} max={peak.current} value={peak.current - left} />
      {p.to_come === null && "This store has "}{count(left)} to fetch{p.urgent_backlog > 0 && ", some of them urgent"}
      {p.eta_seconds !== null && `: about ${span(1000 * p.eta_seconds)} left`}
    </span>
  );
}
