import { useState } from "preact/hooks";
import { count, listed, plain, plural, span } from "../format";
import { useLive } from "../live";
import { Caveat, Name } from "../marks";
import type { Backlog, NodeHealth, Report } from "./types";

/** How bad something is. Each is shown in words as well as in colour. */
type Tone = "well" | "wary" | "ill";

const headlines: Record<Report["status"], string> = {
  ok: "The network is healthy",
  degraded: "The network works, and needs attention",
  unavailable: "Part of the network is unavailable",
};

const nodeStates: Record<NodeHealth["state"], [string, Tone]> = {
  up: ["Up", "well"],
  catching_up: ["Catching up", "wary"],
  replaced: ["Down, replaced", "wary"],
  unreached: ["Not answering", "ill"],
  disk_failing: ["Disk failing", "ill"],
  moved: ["Moved", "ill"],
  down: ["Down", "ill"],
};

const waits: Record<Backlog["waits_for"], [string, Tone]> = {
  nothing: ["Up to date", "well"],
  transfer: ["Fetching", "wary"],
  relay: ["Through a relay", "wary"],
  pause: ["Paused", "wary"],
  link: ["Waits for a link", "ill"],
  majority: ["Waits for a majority", "ill"],
  stall: ["Stalled", "ill"],
};

/** Who is down, which partitions are at risk, what each backlog waits for, and what to do. */
export function Health() {
  const live = useLive<Report & { stale?: never }>("/v1/health", {}, 5000);
  const report = live.data;
  return (
    <article class="page health">
      <header>
        <h1>{report && !live.error ? headlines[report.status] : "Health"}</h1>
        {report && (
          <p class="quiet">
            As <Name of={report.store} /> finds it. Map {report.map.version}
            {report.map.repair > 0 && `, repair ${report.map.repair}`}{!report.map.settled && "; partitions are moving"}.
          </p>
        )}
      </header>
      <Caveat live={live} />
      {report && (
        <>
          <Steps report={report} />
          <div class="pair">
            <Partitions of={report.partitions} />
            <Backlogs of={report.backlogs} />
          </div>
          <Nodes of={report.nodes} />
        </>
      )}
    </article>
  );
}

const State = ({ is: [words, tone] }: { is: [string, Tone] }) => <b class={`state ${tone}`}>{words}</b>;

function Steps({ report }: { report: Report }) {
  return report.steps.length === 0 ? null : (
    <section>
      <h2>What to do</h2>
      <ol class="steps">
        {report.steps.map((step) => (
          <li key={step.problem} class={`card ${step.severity === "page" ? "ill" : "wary"}`}>
            <State is={step.severity === "page" ? ["Now", "ill"] : ["Later", "wary"]} />
            <div><b>{plain(step.problem)}</b><p>{plain(step.next)}</p></div>
          </li>
        ))}
      </ol>
    </section>
  );
}

function Partitions({ of: { whole, at_risk, unavailable, groups } }: { of: Report["partitions"] }) {
  const most = 8;
  const tones = new Map(groups.flatMap((g) => g.partitions.map((p): [number, Tone] => [p, g.unavailable ? "ill" : "wary"])));
  return (
    <section>
      <h2>Partitions <span class="quiet">{whole} whole, {at_risk} at risk, {unavailable} unavailable</span></h2>
      <div class="card">
        <div class="cells" aria-hidden="true">
          {Array.from({ length: whole + at_risk + unavailable }, (_, p) => <i key={p} class={tones.get(p) ?? "well"} title={`Partition ${p}`} />)}
        </div>
        <ul class="lines">
          {groups.slice(0, most).map((g) => (
            <li key={g.partitions[0]}>
              <State is={g.unavailable ? ["Unavailable", "ill"] : ["At risk", "wary"]} />
              <span>{plural(g.partitions.length, "partition")} with {plural(g.copies, "replica")} serving{g.missing.length > 0 && `, without ${listed(g.missing)}`}</span>
            </li>
          ))}
          {groups.length > most && <li class="quiet">{count(groups.length - most)} more such groups are no worse.</li>}
        </ul>
      </div>
    </section>
  );
}

function Backlogs({ of }: { of: Backlog[] }) {
  return (
    <section>
      <h2>Reports from partners</h2>
      <ul class="card lines">
        {of.map((b) => (
          <li key={b.network} data-backlog={b.network}>
            <State is={waits[b.waits_for]} />
            <span>
              <b><Name of={b.network} /></b> {b.records > 0 && `${plural(b.records, "record")} to fetch, ${count(b.urgent)} urgent. `}
              <span class="quiet">{plain(b.detail)}</span>
            </span>
          </li>
        ))}
        {of.length === 0 && <li class="quiet">This network has no partner.</li>}
      </ul>
    </section>
  );
}

/** Those in trouble come first. A large network's others are shown on request. */
function Nodes({ of }: { of: NodeHealth[] }) {
  const few = 16;
  const [all, setAll] = useState(false);
  const up = of.filter((n) => n.state === "up");
  const folded = !all && up.length > few;
  const tally = (role: NodeHealth["role"]) => `${up.filter((n) => n.role === role).length} of ${plural(of.filter((n) => n.role === role).length, role)}`;
  return (
    <section>
      <h2>Nodes <span class="quiet">{tally("store")} and {tally("gateway")} up</span></h2>
      <ul class="nodes">
        {[...of.filter((n) => n.state !== "up"), ...(folded ? [] : up)].map((n) => (
          <li key={n.name} class="card" data-node={n.name}>
            <b><Name of={n.name} /></b>
            <p><State is={nodeStates[n.state]} />{!!n.down_seconds && ` for ${span(1000 * n.down_seconds)}`}</p>
            <p class="quiet small">
              {n.role === "store" ? plural(n.replicas, "replica") : "Gateway"}{!!n.behind && `, ${n.behind} behind`}
              {n.zone && n.zone !== n.name && <>, in <Name of={n.zone} /></>}
            </p>
          </li>
        ))}
      </ul>
      {folded && <p><button onClick={() => setAll(true)}>Show the {count(up.length)} that are up</button></p>}
    </section>
  );
}
