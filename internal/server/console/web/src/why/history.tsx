import { count, interval, zone } from "../format";
import type { Live } from "../live";
import { Caveat, Name } from "../marks";
import type { History as Past } from "../types";
import { Remarks, Says, Teller } from "./report";

/** Every report on a fact, newest first, including those that their sources have since replaced. */
export function History({ live, more }: { live: Live<Past>; more?: () => void }) {
  const past = live.data;
  return (
    <section>
      <h2>History <span class="quiet">{past && count(past.total)}</span></h2>
      <div class="card wide">
        <Caveat live={live} />
        {past && (
          <table class="history">
            <thead><tr><th>Made within ({zone}, its network's timeline)</th><th>Says</th><th>Network</th><th>Source and authority</th><th>Note and lineage</th></tr></thead>
            <tbody>
              {past.observations.map((o) => (
                <tr key={o.id}>
                  <td class="time">{interval(o)}</td>
                  <td><Says report={o} /></td>
                  <td>{o.network}</td>
                  <td title={`Report ${o.seq.digits} of boot ${o.boot}, id ${o.id}`}><Teller report={o} /><div class="quiet small"><Name of={o.authority} />, <Name of={o.level} /></div></td>
                  <td><Remarks report={o} /></td>
                </tr>
              ))}
            </tbody>
          </table>
        )}
        {past && new Set(past.observations.map((o) => o.network)).size > 1 && (
          <p class="pager small">Each network has its own clock, so this list proves no order between their reports. The inputs above show what is proven.</p>
        )}
        {past && past.total > past.observations.length && (
          <div class="pager">
            <span>The newest {count(past.observations.length)}. “All reports”, at the top, saves every one.</span>
            {more && <button onClick={more}>Show more</button>}
          </div>
        )}
      </div>
    </section>
  );
}
