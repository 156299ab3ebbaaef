import { count, listed } from "../format";
import { Name, Shown } from "../marks";
import { own } from "../meaning";
import { Brief } from "../why/report";
import type { BulkResult } from "./types";

/** Whether a ruling takes caution away, and so must be read before it is made. */
export const eases = ({ before, after }: BulkResult) => !!after && !after.hazard && (!!after.clear || !!before?.hazard || !!before?.inputs.some((i) => i.hazard));

/** More than this of what is left out would bury what has to be read. */
const few = 10;

/** The results of a bulk ruling, in groups that go alike. Those that are left out come first, and then those that take caution away, which lie open. */
export function Preview({ results, names }: { results: BulkResult[]; names: Map<string, string | undefined> }) {
  const shape = (o: BulkResult["after" | "before"]) => o && [o.status, o.hazard, o.clear, o.partial, !!(o.queued ?? o.rank), typeof o.value === "string" && o.value];
  const groups = new Map<string, BulkResult[]>();
  for (const r of results.toSorted((a, b) => Number(!!b.error) - Number(!!a.error) || Number(eases(b)) - Number(eases(a)))) {
    const key = r.error ?? JSON.stringify([r.attribute, eases(r), shape(r.before), shape(r.after), r.after?.shares, r.after?.not_told, r.after?.warning]);
    if (!groups.get(key)?.push(r)) groups.set(key, [r]);
  }
  return (
    <div class="preview">
      {[...groups].map(([key, [first, ...rest]]) => first && (
        <details key={key} open={eases(first) || (!!first.error && (rest.length < few || !results.some(eases))) || groups.size === 1}>
          <summary>
            <b>{count(rest.length + 1)} ×</b>{" "}
            {first.error ? <>left out: {first.error.replace(/^\w+: /, "")}</> : <><Name class="quiet" of={first.attribute} /> {rest.length > 0 && typeof first.after?.value !== "string" && "such as "}<Change result={first} /></>}
            {first.after?.shares === "nothing" && first.before && " Other networks will not be told."}
            {first.after?.not_told && ` Withheld from ${listed(first.after.not_told)}.`} {first.after?.warning}
          </summary>
          {[first, ...rest].map((r) => (
            <div key={`${r.thing} ${r.attribute}`} class="previewed">
              <p><b><Name of={names.get(r.thing) ?? ""} /></b> <Name of={r.thing} /> <Change result={r} /></p>
              {r.after && <ul>{r.before?.inputs.map((i, n) => <Brief key={n} report={i} role={i.role} note={own(r.notes, i.id)} />)}</ul>}
            </div>
          ))}
        </details>
      ))}
    </div>
  );
}

function Change({ result: { before, after } }: { result: BulkResult }) {
  return after ? <>{before && <><Shown outcome={before} /> becomes </>}<Shown outcome={after} /></> : null;
}
