import type { Report } from "../outbox/outbox";
import { outbox, type Device } from "./device";
import type { Place } from "./places";
import { words } from "./vocabulary";

const count = (reports: Report[], state: Report["state"]) => reports.filter((report) => report.state === state).length;

/** Says at a glance whether the network has every report. */
export function Tally({ reports, trouble }: Device) {
  const waiting = count(reports, "waiting"), refused = count(reports, "refused");
  const any = reports.some((report) => !report.former);
  const parts = [refused && `${refused} refused`, waiting && `${waiting} waiting`].filter(Boolean);
  return (
    <a class={`tally ${refused || trouble?.status === 401 ? "refused" : waiting ? "waiting" : any ? "saved" : ""}`} href="#reports">
      <b role="status">{parts.join(", ") || (any ? "All saved" : "No reports yet")}</b>
      <span>{trouble?.status === 401 ? "Not enrolled" : trouble ? "No connection" : "Connected"} ›</span>
    </a>
  );
}

const states = { waiting: "Waiting", saved: "Saved", refused: "Refused" };

const when = new Intl.DateTimeFormat(undefined, { weekday: "short", hour: "numeric", minute: "2-digit" });

/** Lists reports, newest first. */
export function Reports({ reports, known }: { reports: Report[]; known: Place[] }) {
  const names = new Map(known.map((place) => [place.thing, place.name]));
  return (
    <ul class="reports">
      {[...reports].reverse().map(({ seq, observation: { thing, attribute, value, note }, state, made, warnings, error, former }) => (
        <li key={seq}>
          {former && state === "saved" ? <span class="state">Not yours</span> : <span class={`state ${state}`}>{states[state]}</span>}
          <b>{names.get(thing) ?? thing}</b>
          <span>{words(attribute)}: <b>{words(value ?? "withdrawn")}</b></span>
          <small class="note">{when.format(made)}{note && ` · ${note}`}</small>
          {former && state === "saved" && <p class="warning">{former.name} made this report. It no longer counts if that name has been revoked. Report it yourself if you see that it holds.</p>}
          {state === "refused" && <p class="warning">{!former && "The network will not take this report. Make it again, or pass it on by radio."}<small>{error}</small></p>}
          {warnings?.map((text) => <p key={text} class="warning">{text}</p>)}
          {state === "refused" && <button onClick={() => void outbox.dismiss(seq)}>Dismiss</button>}
        </li>
      ))}
    </ul>
  );
}
