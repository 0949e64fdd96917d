// The parts of the HTTP API's answers that the dashboard reads. docs/openapi.yaml has them all.

type Counts = Record<string, number>;
type Content = string | Node;

interface Member {
  name: string;
  role: 'keeper' | 'worker';
  state: string;
  machine: string;
  counters?: Counts;
  answers?: Counts;
  effects_answered?: Counts;
  effects_failed?: Counts;
  sync_ms?: number;
}

interface Cluster {
  served_by: string;
  copies: number;
  nodes: Member[];
  latency: { bounds_us: number[]; buckets: number[] };
  hot: { entity: string; shard: number; per_s: number }[];
  last_error: { at: string; handler: string; message: string } | null;
  effects: Record<string, { in_flight: number; waiting: Counts }>;
  shards: { shard: number; leader: string | null; replicas: string[]; spare_replicas: number; open: number; per_s: number }[];
  recovering: { keeper: string; shard: number; waits_for: string }[];
  warnings: string[];
}

interface Settlement {
  performed: boolean;
  by: string;
  note: string;
  at: string;
}

interface Effect {
  key: string;
  entity: string;
  idempotency_key: string | null;
  state: string;
  service: string;
  issued: string;
  detail: string;
  request?: string;
  settlement: Settlement | null;
  first_settlement?: Settlement;
}

interface ParkedSend {
  from: string | null;
  to: string | null;
  handler: string | null;
  state: string;
  reason: string;
  since: string;
}

interface Committed {
  result: unknown;
  version: number;
  copies: string[];
  sends?: string;
  bounced?: unknown[];
}

interface Commit {
  version: number;
  at: string;
  handler: string;
  origin: string | null;
  idempotency_key: string | null;
  events: unknown[];
  deleted?: boolean;
}

interface Difference {
  place: string;
  values: { worker: string; value: string }[];
}

interface Divergence {
  id: string;
  at: string;
  entity: string;
  handler: string;
  cause: string;
  blamed: string | null;
  call: Difference | null;
  field: Difference | null;
  finding: string;
  advice: string;
}

interface Divergences {
  divergences: Divergence[];
  unreachable: string[];
}

interface Machine {
  name: string;
  workers: string[];
  since: string | null;
  note: string | null;
  strikes: { at: string; worker: string; handler: string }[];
}

/** The first items of a list, which are all of them unless `hasMore`. */
interface Listed<Item> {
  items: Item[];
  hasMore: boolean;
}

/** What happened between two polls. */
interface Sample {
  at: number;
  ms: number;
  counts: Counts;
  /** The keepers' answers to invocations, by HTTP status. */
  answers: Counts;
  /** How many clients' calls ended, over HTTP or not. */
  calls: number;
  /** By service, how many attempts at effects got a decision, how many failed, and what was still open at the end. */
  effectsAnswered: Counts;
  effectsFailed: Counts;
  effects: Cluster['effects'];
  open: number;
  p50?: number;
  p99?: number;
}

/** Something that an operator should know. `title` says what it means for payments. */
interface Finding {
  level: 'stopped' | 'impaired' | 'risk' | 'well' | 'idle';
  title?: string;
  text: string;
  /** A user's words, which follow `text` exactly as they are. */
  quote?: string;
}

interface JSON {
  rawJSON(text: string): unknown;
  parse(text: string, reviver: (key: string, value: unknown, context?: { source?: string }) => unknown): unknown;
}
