import { listed, plain } from "./format";
import { useLive } from "./live";
import { Caveat } from "./marks";
import { isOfKind, own, partialIn } from "./meaning";
import { useSituation } from "./situation";
import type { Imports } from "./types";

type Sharing = { rules: { network: string; kind: string; all?: boolean; members: Record<string, string> }[]; unaware?: string[]; declined?: Record<string, string[]>; stale?: never };

const standings: Record<string, string> = {
  gets: "Gets them",
  "catching-up": "Gets them, and is catching up",
  declined: "Has declined them",
  "needs-rule": "Withheld until its own rule is as strict",
  excluded: "Withheld",
};

/** Reports whether a sharing rule keeps a thing's reports out of files for partners. It is undefined until that is known. */
export function useRestricted(thing: string) {
  const { me } = useSituation();
  const rules = useLive<Sharing>("/v1/sharing", {}, 15_000).data?.rules.filter((rule) => isOfKind(thing, rule.kind));
  return rules && rules.some((rule) => !rule.all) && rules.some((rule) => rule.network === me.network);
}

/** Returns the networks that keep their reports and rulings on a thing from this one. It is undefined until that is known. */
export function useWithholding(thing: string) {
  const { me } = useSituation();
  const rules = useLive<Sharing>("/v1/sharing", {}, 15_000).data?.rules;
  return rules?.filter((rule) => isOfKind(thing, rule.kind) && ["excluded", "needs-rule"].includes(own(rule.members, me.network) ?? "")).map((rule) => rule.network);
}

/** Says which partners' reports on a thing an answer lacks, where it has no fact to mark. */
export function PartialNote({ thing, imports }: { thing: string; imports?: Imports }) {
  const names = partialIn(imports, thing);
  return names.length > 0 ? <p><b>It is partial:</b> this network does not get the reports of {listed(names)} on this kind of thing.</p> : null;
}

/** Who gets each kind that some member has restricted. */
export function WhoGetsWhat({ members }: { members: string[] }) {
  const live = useLive<Sharing>("/v1/sharing", {}, 5000);
  const declined = Object.entries(live.data?.declined ?? {});
  return (
    <section>
      <h2>Who gets what</h2>
      <div class="card wide">
        <Caveat live={live} />
        {!!live.data?.rules.length && (
          <table>
            <thead><tr><th>Reports by</th><th>Of the kind</th>{members.map((name) => <th key={name}>{name}</th>)}</tr></thead>
            <tbody>
              {live.data.rules.map((rule) => (
                <tr key={`${rule.network}/${rule.kind}`}>
                  <td>{rule.network}</td><td><b dir="auto">{plain(rule.kind)}</b></td>
                  {members.map((name) => <td key={name}>{own(standings, own(rule.members, name) ?? "") ?? "Its own"}</td>)}
                </tr>
              ))}
            </tbody>
          </table>
        )}
        {live.data && (
          <p class="empty">
            {live.data.rules.length ? "Every member may have all other kinds. Where a kind is withheld, its facts are partial, and never clear." : "Every member may have every kind."}
            {declined.map(([name, kinds]) => ` ${name} has declined ${listed(kinds.map(plain))}.`)}
            {live.data.unaware && ` Not known to obey these rules: ${listed(live.data.unaware)}.`}
          </p>
        )}
      </div>
    </section>
  );
}
