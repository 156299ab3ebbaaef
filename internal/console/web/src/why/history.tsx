import { count, interval, zone } from "../format";
import type { Live } from "../live";
import { Caveat } from "../marks";
import type { History as Past, Key } from "../types";
import { Remarks, Says } from "./report";

/** Every report on a fact, newest first, including those that their sources have since replaced. */
export function History({ live, fact, more }: { live: Live<Past>; fact: Key; more?: () => void }) {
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
                  <td><Says of={fact} report={o} /></td>
                  <td>{o.network}</td>
                  <td title={`Report ${o.seq.digits} of boot ${o.boot}, id ${o.id}`}><bdi>{o.source}</bdi><div class="quiet small"><bdi>{o.authority}</bdi>, <bdi>{o.level}</bdi></div></td>
                  <td><Remarks report={o} /></td>
                </tr>
              ))}
            </tbody>
          </table>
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
