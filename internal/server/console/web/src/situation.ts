import { createContext } from "preact";
import { useContext } from "preact/hooks";
import { useLive, type Live } from "./live";
import { own } from "./meaning";
import { learnStores } from "./stores";
import type { Areas, Features, Glossary, Import, Imports, Links, Member, Overview, Partner, Terms } from "./types";

/** What every page knows: who is signed in, and how the network stands. */
export type Situation = { me: Member; links: Live<Links>; overview: Live<Overview>; terms?: Terms; features?: Features; glossary?: Glossary; areas?: Areas["areas"] };

export const SituationContext = createContext<Situation>(undefined as never);

export const useSituation = () => useContext(SituationContext);

export function useLiveSituation(me: Member): Situation {
  const links = useLive<Links>("/v1/links", {}, 1000, undefined, 5000);
  const overview = useLive<Overview>("/v1/status", { stale: true }, 2000);
  // The policy's version is in the address only so that a new treaty is read at once. It is not sent.
  const terms = useLive<Terms>(`/v1/treaty#${overview.data?.policy_version}`, {}, Infinity, "in force").data;
  const features = useLive<Features>("/console/features", {}, Infinity).data;
  const glossary = useLive<Glossary>("/console/glossary", {}, Infinity).data;
  const areas = useLive<Areas>("/v1/areas", { stale: true }, 60_000).data?.areas;
  learnStores(features?.stores);
  return { me, links, overview, terms, features, glossary, areas };
}

/** Reports whether the store lacks a majority of its network. */
export const isAlone = ({ overview }: Situation) => (overview.data?.stale === true && !overview.data.twins_unread) || overview.error?.status === 503;

/**
 * Returns at least how long ago an era of a network read some time. This computer's clock plays no part.
 * Nothing is returned for any era but the present one, since the gap between two may be of any length.
 */
export function ageOn(situation: Situation, network: string, at: string | null | undefined, era: string | undefined) {
  const { me, links } = situation;
  // A store on its own cannot confirm the time, so its ages would stand still.
  if (links.error || isAlone(situation)) return undefined;
  const present = network === me.network ? links.data : own(links.data?.partners, network);
  return present?.now && at && present.era === era ? Math.max(0, Date.parse(present.now) - Date.parse(at)) : undefined;
}

/** How old an import point may be before the partner's reports are marked stale. */
export const staleAfter = 120_000;

/** Reports whether a partner may know things that the verdicts of an answer with these points lack. */
export function isBehind(p: Partner, point: Import = p) {
  const asOf = point.picture_as_of;
  const vouched = point.summary && p.now !== null && point.picture_era === (p.era ?? p.picture_era);
  if ((p.link !== "up" && !p.relayed) || !asOf || ((p.merging || point.summary) && !vouched)) return true;
  const before = (at: string | null, slack = 0) => at !== null && Date.parse(asOf) + slack < Date.parse(at);
  return before(p.linked_at) || before(p.now, staleAfter);
}

/** Returns the partners whose reports may be missing: now, or from an answer that is on the page. */
export function staleNetworks({ links }: Pick<Situation, "links">, imports?: Imports) {
  return Object.entries(links.data?.partners ?? {}).filter(([name, p]) => isBehind(p, own(imports, name))).map(([name]) => name);
}
