/** The answer of `GET /v1/health`. */
export type Report = {
  network: string;
  store: string;
  status: "ok" | "degraded" | "unavailable";
  steps: Step[];
  map: { version: number; repair: number; settled: boolean };
  nodes: NodeHealth[];
  partitions: { whole: number; at_risk: number; unavailable: number; groups: PartitionGroup[] };
  backlogs: Backlog[];
};

export type Step = { severity: "page" | "ticket"; problem: string; next: string };

export type NodeHealth = {
  name: string;
  role: "store" | "gateway";
  zone?: string;
  state: "up" | "catching_up" | "disk_failing" | "moved" | "down" | "unreached" | "replaced";
  down_seconds?: number;
  replicas: number;
  behind?: number;
};

export type PartitionGroup = { unavailable: boolean; partitions: number[]; copies: number; missing: string[] };

export type Backlog = {
  network: string;
  records: number;
  urgent: number;
  waits_for: "nothing" | "transfer" | "relay" | "link" | "pause" | "majority" | "stall";
  detail: string;
};
