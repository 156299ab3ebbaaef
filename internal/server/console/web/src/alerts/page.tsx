import { useContext } from "preact/hooks";
import { mayPass, messageOf } from "../api";
import { count, moment, plain, plural } from "../format";
import { Name, Origin, Shown } from "../marks";
import { kindsIn } from "../meaning";
import { Became, FactLink, usePresent, type Present } from "../present";
import { useSituation } from "../situation";
import { FollowerContext, keyOf, type Alert, type Follower } from "./follow";

/** Returns what the top bar and the tab's title say of a follower. */
export const badgeOf = ({ error, total, seen }: Follower) => `${total > seen ? count(total - seen) : ""}${error ? "!" : ""}`;

/** Hazards that begin or end, which enter no queue unless somebody disputes them. */
export function Alerts() {
  const { interest, cursor, warnings, alerts, total, seen, error, follow, markSeen } = useContext(FollowerContext);
  const present = usePresent(alerts, total);
  const unlisted = total - seen - alerts.filter((f) => f.n > seen).length;
  return (
    <article class="page alerts changes">
      <header>
        <h1>Hazards that begin or end</h1>
        {interest && (
          <div class="actions">
            {total > seen && <button class="primary" onClick={markSeen}>Mark {count(total - seen)} as seen</button>}
            <button onClick={() => follow()}>Stop following</button>
          </div>
        )}
      </header>
      {!interest && <Choose follow={follow} />}
      {interest && !cursor && <p class="notice" role="status">This tab is not following yet. If no store answers at once, it will catch up when one does.</p>}
      {!!error && (
        <p class="notice bad" role="alert">
          <b>{mayPass(error) ? "Alerts are held up, and will come when a store answers." : "Alerts have stopped, and some may be missed. Stop following, and begin again."}</b> {messageOf(error)}
        </p>
      )}
      {interest && cursor && !error && (
        <p class="story" role="status">
          This tab follows <b>{interest.kind ? <Name of={interest.kind} /> : "all kinds"}</b> {interest.area ? <>in <b><Name of={interest.area} /></b>, and those with no place</> : "everywhere"}, until it is closed.
          {total === 0 && " No hazard has begun or ended yet."}
        </p>
      )}
      {warnings?.map((warning) => <p key={warning} class="notice">When you began to follow: {warning}</p>)}
      {alerts.length > 0 && (
        <div class="card">
          <table>
            <thead><tr><th>Fact</th><th>Was</th><th>Became</th><th>Change</th></tr></thead>
            <tbody>{alerts.map((f) => <Row key={keyOf(f)} fact={f} {...(!f.outside && present(f))} unseen={f.n > seen} />)}</tbody>
          </table>
          <p class="pager small">
            Each fact's last alert, newest first, and what it says now if that differs.
            {unlisted > 0 && ` Not listed: ${plural(unlisted, "earlier alert")}. Merges has all that a merge changed.`}
          </p>
        </div>
      )}
    </article>
  );
}

function Choose({ follow }: Pick<Follower, "follow">) {
  const { terms, areas = [] } = useSituation();
  const submit = (e: Event) => {
    e.preventDefault();
    const form = new FormData(e.currentTarget as HTMLFormElement);
    follow({ area: (form.get("area") as string | null) ?? "", kind: (form.getAll("kind") as string[]).join() });
  };
  return (
    <form onSubmit={submit}>
      <p>A hazard enters no queue unless somebody disputes it. Follow them here, and this tab counts new ones on every page, and in its title.</p>
      <div class="actions" role="group" aria-label="Kinds">
        Only these kinds, if you tick any:
        {[...new Set(kindsIn(terms))].filter(Boolean).sort().map((kind) => <label key={kind}><input type="checkbox" name="kind" value={kind} /> <Name of={kind} /></label>)}
      </div>
      {areas.length > 0 && (
        <label>Area <select name="area"><option value="">any</option>{areas.map(({ name }) => <option key={name} value={name}>{plain(name)}</option>)}</select></label>
      )}
      <button class="primary">Follow in this tab</button>
    </form>
  );
}

function changeOf(f: Alert) {
  if (f.outside) return "Now outside your area";
  if (f.unlisted) return "May be a hazard";
  if (!f.hazard && (f.rank || f.value === null)) return "No longer shown as a hazard, and not known to be safe";
  if (f.n === 0) return `${f.hazard ? "Hazard stands" : "Hazard is over"}; may be old news`;
  return f.hazard ? "Hazard began" : "Hazard ended";
}

function Row({ fact: f, name, now, unseen }: Present & { fact: Alert; unseen: boolean }) {
  return (
    <tr class={unseen ? "unread" : undefined}>
      <th scope="row"><FactLink fact={f} name={name} row /> <Name class="quiet" of={f.attribute} />{f.home_only && <span class="quiet small"> home-only</span>}</th>
      <td>{f.before && <Shown outcome={{ ...f.before, partial: f.partial, rule: "" }} />}</td>
      <td><Became then={f} now={now}><Origin of={f} /></Became></td>
      <td class="kind">{unseen && <span class="badge">new</span>} {changeOf(f)} {f.heard && <span class="quiet small">heard {moment(f.heard)}</span>}</td>
    </tr>
  );
}
