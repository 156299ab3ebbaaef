import { count, interval, span, zone } from "../format";
import { Name, Tag } from "../marks";
import { own } from "../meaning";
import { adjust } from "../route";
import { useSituation } from "../situation";
import type { Input, Verdict } from "../types";
import { lineage, Remarks, Says, Teller } from "./report";
import { Axis, Bar, shifted, windowOf, type Window } from "./timeline";

export const inputsPerPage = 50;

const standing = ["supports", "opposes", "ruling", "pending", "reopened"];

/** A page of a fact's inputs, each network's on its own timeline. The stale networks are those whose reports it may lack. */
export function Inputs({ fact, stale, offset, notes }: { fact: Verdict; stale: string[]; offset: number; notes?: Record<string, string> }) {
  const { me, links } = useSituation();
  const networks = [...new Set(fact.inputs.map((i) => i.network))].sort((a, b) => Number(b === me.network) - Number(a === me.network) || a.localeCompare(b));
  const ahead = (network: string) => {
    const [theirs, ours] = [own(links.data?.partners, network)?.now, links.data?.now];
    return theirs && ours ? 1000 * Math.round((Date.parse(theirs) - Date.parse(ours)) / 1000) : 0;
  };
  const home = windowOf(fact.inputs, ahead);
  const heaviest = Math.max(1, ...fact.inputs.map((i) => i.weight));
  return (
    <section>
      <h2>Inputs <span class="quiet">{count(fact.input_count)}</span></h2>
      <div class="card wide">
        <table class="inputs">
          <thead><tr><th>Says</th><th>Role</th><th>Weight</th><th>Source and authority</th><th>Level and class</th><th class="when">Made within ({zone})</th></tr></thead>
          {networks.map((network) => {
            const [lead, lane] = [ahead(network), shifted(home, ahead(network))];
            return (
              <tbody key={network}>
                <tr class="lane">
                  <th colSpan={5} scope="rowgroup">
                    {network}{" "}
                    <span class="quiet">
                      {network === me.network ? "this network" : "on its own timeline"}
                      {Math.abs(lead) >= 5000 && `, which reads about ${span(Math.abs(lead))} ${lead > 0 ? "ahead of" : "behind"} ours`}
                    </span>{" "}
                    {stale.includes(network) && <Tag name="stale" />}
                  </th>
                  <td><Axis window={lane} /></td>
                </tr>
                {fact.inputs.filter((i) => i.network === network).map((i, n) => <Row key={`${i.id} ${i.from_summary ? n : ""}`} fact={fact} input={i} note={own(notes, i.id)} lane={lane} heaviest={heaviest} />)}
              </tbody>
            );
          })}
        </table>
        {(offset > 0 || fact.next_offset) && (
          <div class="pager">
            <span>{count(offset + 1)} to {count(offset + fact.inputs.length)} of {count(fact.input_count)}; those that count come first</span>
            <button disabled={offset === 0} onClick={() => adjust({ offset: Math.max(0, offset - inputsPerPage) || undefined })}>Previous</button>
            <button disabled={!fact.next_offset} onClick={() => adjust({ offset: fact.next_offset })}>Next</button>
          </div>
        )}
      </div>
      <p class="quiet small">
        Each bar holds the true time of its report; a dashed end has no bound.
        {networks.length > 1 && " The networks share no clock, so their timelines are lined up only roughly. The verdict takes one report as later than another only where that is proven."}
      </p>
    </section>
  );
}

/** Returns the last of the inputs that provably came a second or more before one, and by how much. */
function provenBefore(of: Input, inputs: Input[]) {
  const { earliest } = of.aligned ?? of;
  const gaps = inputs.map((input) => ({ input, gap: Date.parse(earliest ?? "") - Date.parse((input.aligned ?? input).latest ?? "") }));
  return gaps.filter(({ gap }) => gap >= 1000).sort((a, b) => a.gap - b.gap)[0];
}

function Row({ fact, input: i, note, lane, heaviest }: { fact: Verdict; input: Input; note?: string; lane: Window; heaviest: number }) {
  const meaning = own(useSituation().glossary?.roles, i.role);
  const counts = standing.includes(i.role) || i.flags?.includes("unanswered");
  const weightless = i.weight === 0 && "It weighs nothing: it is too old, or a heavier report of its source speaks for it.";
  const remark = ["supports", "opposes"].includes(i.role) ? weightless : meaning;
  const before = provenBefore(i, fact.inputs);
  return (
    <>
      <tr class={`input ${counts ? "" : "spent"} role-${i.role}`}>
        <td><Says report={i} /></td>
        <td title={meaning}><span class="role">{i.role.replace("-", " ")}</span>{remark && <div class="quiet small">{remark}</div>}</td>
        <td class="weight">{i.weight > 0 ? <>{count(i.weight)}<b style={{ width: `${(100 * i.weight) / heaviest}%` }} /></> : <span class="quiet">none</span>}</td>
        <td title={i.from_summary ? "From its network's summary" : `Report ${i.seq.digits} of boot ${i.boot}, id ${i.id}`}><Teller report={i} /><div class="quiet small"><Name of={i.authority} /></div>{fact.links && <div class="quiet small">as <Name of={i.thing} /></div>}</td>
        <td><Name of={i.level} /><div class="quiet small">{i.class ? `counts as ${i.class}` : "has no class"}</div></td>
        <td>
          <Bar report={i} window={lane} />
          <div class="quiet small">{interval(i)}</div>
          {before && <div class="small order">At least {span(before.gap)} after <Name of={before.input.source} /></div>}
        </td>
      </tr>
      {(note || lineage(i).length > 0) && <tr class="remarks"><td /><td colSpan={5}><Remarks report={i} note={note} /></td></tr>}
    </>
  );
}
