// The API's answers, as /v1/openapi.json describes them.
import type { Geometry } from "geojson";

/** A number as the store spelt it. A float would round some. */
export class Decimal {
  constructor(readonly digits: string) {}
  toString() {
    return this.digits;
  }
}

export type Value = string | boolean | Decimal;
export type Status = "settled" | "contested" | "hearsay" | "unknown";
export type Point = { lon: number; lat: number };
export type Key = { thing: string; attribute: string };
export type Import = {
  as_of: string | null;
  partial?: string[];
  era?: string;
  link: "up" | "down" | "paused";
  relayed?: boolean;
  picture_as_of: string | null;
  urgent_as_of: string | null;
  picture_era?: string;
  summary?: boolean;
  history_to_come?: number;
};
export type Imports = Record<string, Import>;
export type Loss = { at: string; rolled_back?: boolean; suspected?: boolean; ended?: "restored" | "accepted" };
export type Freshness = { imports: Imports; policy_version: string; stale?: boolean; unconfirmed?: boolean; loss?: Loss };
export type Outcome = { status: Status; value: Value | null; hazard?: boolean; unlisted?: boolean; clear?: boolean; overdue?: boolean; partial?: boolean; due?: string; rule: string; rank?: number; queued?: boolean };
export type Interval = { earliest: string | null; latest: string | null };

export type Summary = Key & Outcome & {
  name?: string;
  reasons?: string[];
  home_only?: boolean;
  network?: string;
  authority?: string;
  source?: string;
  reported_by?: string;
  reported_era?: string;
  input_count: number;
  same_as?: string[];
  position?: Point;
  geometry?: Geometry;
};

export type Report = Interval & {
  id: string;
  value?: Value;
  hazard?: boolean;
  network: string;
  authority: string;
  source: string;
  level: string;
  boot: string;
  seq: Decimal;
  observed_at?: string;
  until?: string;
  witness?: string;
  confidence?: number;
  withdrawn?: boolean;
  home_only?: boolean;
  repeats?: unknown;
  cites?: unknown;
  bulletin?: string;
  ruling?: { weighed: string[]; lasts_seconds?: number };
  flags?: string[];
  note?: string;
};

export type Input = Report & { thing: string; class: string; weight: number; role: string; aligned?: Interval; from_summary?: boolean };
export type Verdict = Summary & { sentence: string; support: number; opposition: number; inputs: Input[]; inputs_digest: string; next_offset?: number; withheld?: { abroad: Value }; texts?: { network: string; value: Value }[]; twins?: Key[]; links?: Pair[] };

/** Two ids, and what the networks say of them. */
export type Pair = { things: [string, string]; state: "agreed" | "proposed" | "disputed" | "apart" | "ambiguous" | "part"; same?: string[]; apart?: string[]; part?: string[]; whole?: string[] };
export type Thing = Freshness & { thing: string; facts: Verdict[]; next?: string };
export type Page<T = Summary> = Freshness & { facts: T[]; total: number; next?: string; warnings?: string[] };
export type History = Freshness & { observations: Report[]; total: number; notes: Record<string, string> };
export type Cell = Record<Status, number> & { position: Point; hazards: number; overdue: number; partial?: number };
export type Tile = Freshness & { things: Summary[]; cells: Cell[]; wide?: Summary[]; total: number; unplaced?: number };
export type Overview = Freshness & { observations: Record<string, number>; facts: number; contested: number; twins_unread?: boolean };
export type Partner = Import & { now: string | null; age_at_least_seconds: number | null; backlog: number; urgent_backlog: number; to_come: number | null; eta_seconds: number | null; linked_at: string | null; merging: boolean; stalled?: "home" | "partner" | "backlog"; stalls: string[] };
export type Links = { store: string; now: string | null; era?: string; partners: Record<string, Partner> };
export type Member = { network: string; name: string; role: "source" | "crew" | "officer" | "reader" | "operator"; authority?: string; level?: string; ends_in_seconds?: number };
export type Alarm = { node: string; kind: string; severity: "page" | "ticket"; subject: string; message: string };
export type Glossary = Record<"reasons" | "roles" | "flags", Record<string, string>>;
export type Ruled = Outcome & { id: string; sentence: string; shares: "all" | "value" | "nothing"; not_told?: string[]; warning?: string };
export type Features = { basemap: boolean; lab: boolean; stores?: string[] };
export type Areas = { areas: { name: string; bbox: number[] }[]; warnings?: string[] };

export type Standing = { digest: string; version: number; status: string; signed?: string[]; unsigned?: string[]; refusals?: Record<string, string> };
export type Admission = { network: string; root_key: string; status: string; signed?: string[]; partial?: boolean; paused_by?: string[] };
export type Treaties = { in_force: string; treaties: Standing[]; admissions?: Admission[] };
export type Mandate = { kinds?: string[]; by: string[]; together: boolean; class: number };
export type Scale = { kinds?: string[]; hazards?: Value[]; clear?: Value[]; hazard_at?: Decimal; low_is_cautious: boolean };
export type Terms = {
  digest: string;
  version: number;
  text: string;
  urgent?: string[];
  classes: { name: string; weight: number }[];
  levels: Record<string, { name: string; class: number }[]>;
  mandates?: Mandate[];
  default: Scale;
  scales: Record<string, Scale[]>;
};

export type Preview = Freshness & {
  examined: number;
  changed: number;
  value_changed: number;
  hazard_changed: number;
  newly_contested: number;
  newly_settled: number;
  facts: (Key & { now: Outcome; draft: Outcome })[];
  next?: string;
};
