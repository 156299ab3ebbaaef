import { interval, moment, plain, plural, span } from "../format";
import { Icon, Name, Said } from "../marks";
import { own } from "../meaning";
import { useSituation } from "../situation";
import { Decimal, type Glossary, type Report } from "../types";

export function Says({ report }: { report: Report }) {
  return (
    <>
      <span class="shown">{report.hazard && <Icon name="hazard" />}{report.withdrawn ? <i>{report.boot === "entente:acknowledgements" ? "leaves other networks untold" : "takes it back"}</i> : <Said value={report.value} />}</span>
      {report.confidence !== undefined && report.confidence < 100 && <div class="quiet small">{report.confidence}% sure</div>}
    </>
  );
}

/** Words a reference to another report. A partner's record may hold any JSON there. */
function reference(to: unknown): string {
  if (Array.isArray(to)) return to.map(reference).join("; ");
  if (typeof to === "string") return to;
  const { network, source, boot, seq } = (to ?? {}) as Partial<Report>;
  return [network, source, boot].every((part) => typeof part === "string") && seq instanceof Decimal
    ? `report ${seq.digits} of ${source} in ${network} (boot ${boot})`
    : JSON.stringify(to);
}

/** Returns where a report comes from, if not first-hand, and whatever is odd about it. */
export function lineage(r: Report, glossary?: Glossary) {
  const lines = [];
  if (r.ruling && !r.withdrawn) lines.push(`A ruling that weighed ${plural(r.ruling.weighed.length, "input")}`);
  if (r.ruling?.lasts_seconds) lines.push(`It ends ${span(1000 * r.ruling.lasts_seconds)} after it was made, once a later report comes`);
  if (r.until) lines.push(`It was said to hold until ${moment(r.until)}`);
  if (r.repeats) lines.push(`Repeats ${reference(r.repeats)}`);
  if (r.bulletin) lines.push(`Retells the bulletin ${r.bulletin}`);
  // A store has a ruling cite only marks of its request, which tell a person nothing.
  if (r.cites && !(r.ruling && r.boot.startsWith("rulings"))) lines.push(`Cites ${reference(r.cites)}`);
  if (r.home_only) lines.push("Home only: no other network sees it");
  if (r.observed_at) {
    const read = Date.parse(r.observed_at);
    const wrong = Math.max(r.latest ? read - Date.parse(r.latest) : 0, r.earliest ? Date.parse(r.earliest) - read : 0);
    if (wrong > 60_000) lines.push(`The device's own clock read ${moment(read)}, at least ${span(wrong)} off`);
  }
  return [...lines, ...(r.flags ?? []).map((flag) => own(glossary?.flags, flag) ?? flag)];
}

/** A report's note and lineage. */
export function Remarks({ report, note = report.note }: { report: Report; note?: string }) {
  const { glossary } = useSituation();
  return (
    <>
      {note && <blockquote dir="auto">{plain(note)}</blockquote>}
      {lineage(report, glossary).map((line) => <div key={line} class="lineage quiet small">{plain(line)}</div>)}
    </>
  );
}

/** A report's source, with the witness behind it if it names one. */
export function Teller({ report }: { report: Report }) {
  return <><Name of={report.source} />{report.witness && <div class="small">witness <Name of={report.witness} /></div>}</>;
}

/** A report as an item of a list, for a dialog. */
export function Brief({ report: r, role, note }: { report: Report; role?: string; note?: string }) {
  return (
    <li>
      <Says report={r} />{" "}
      <span class="quiet small"><Teller report={r} />, <Name of={r.authority} />, {r.network}, {interval(r)}{r.home_only && ", home only"}{role && !["supports", "opposes"].includes(role) && ` (${role.replace("-", " ")})`}</span>
      {note && <blockquote dir="auto">{plain(note)}</blockquote>}
    </li>
  );
}
