import { useEffect, useState } from "preact/hooks";
import { outbox } from "./device";
import { words } from "./vocabulary";

type Thing = {
  facts: { attribute: string; sentence: string; hazard?: boolean; overdue?: boolean; authority?: string; network?: string }[];
  imports: Record<string, { as_of: string | null; link: string }>;
};

const every = 15_000;

/** Shows an officer what the network says of a thing. It is never stored, and goes as soon as it cannot be renewed. */
export function Known({ thing }: { thing: string }) {
  const [known, setKnown] = useState<Thing>();
  useEffect(() => {
    let round = 0;
    const read = () => {
      const mine = ++round, show = (now?: Thing) => mine === round && setKnown(now);
      const slow = setTimeout(show, document.hidden ? 0 : 2000);
      if (!document.hidden) outbox.get<Thing>(`/v1/thing?${new URLSearchParams({ thing, limit: "1" })}`).then((now) => (clearTimeout(slow), show(now)), () => show());
    };
    read();
    const timer = setInterval(read, every);
    document.addEventListener("visibilitychange", read);
    return () => {
      clearInterval(timer);
      document.removeEventListener("visibilitychange", read);
    };
  }, [thing]);
  if (!known) return null;
  return (
    <section class="known">
      <h2>What the network says now</h2>
      {known.facts.filter((fact) => fact.attribute !== "name").map((fact) => (
        <p key={fact.attribute} class={fact.hazard ? "warning" : ""}>
          <b>{words(fact.attribute)}{fact.overdue && ", overdue"}.</b> {fact.sentence}
          {fact.network && <small>{fact.authority} ({fact.network})</small>}
        </p>
      ))}
      {Object.entries(known.imports).map(([network, { as_of, link }]) => (
        <p key={network} class="quiet">{network}: link {link}, {as_of ? `as of ${new Date(as_of).toLocaleString()}` : "nothing received yet"}</p>
      ))}
    </section>
  );
}
