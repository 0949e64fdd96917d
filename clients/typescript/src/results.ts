// What calls return. The type of a result or a state is the caller's word, and is not checked.

import type { LosslessNumber } from 'lossless-json';

/** An integer from the cluster: a `number` if that holds it exactly, and otherwise a `bigint`. */
export type Integer = number | bigint;

/** `Value` as the client reads and writes it: each `number` in it may be a `bigint`. */
export type Exact<Value> = Value extends number
  ? number extends Value ? Integer : Value
  : Value extends object ? { [Field in keyof Value]: Exact<Value[Field]> } : Value;

export interface Committed<Result = unknown> {
  result: Result;
  version: number;
  /** The workers that agreed. */
  copies: string[];
  attempts: number;
  /** Whether a send is still on its way, as it is in the commit that `Pending` carries. */
  sendsPending: boolean;
  /** The result, exactly as the copies wrote it. */
  resultJson: string;
}

export interface BouncedSend {
  /** Its place among the handler's undelayed sends, from 0. */
  index: number;
  to: string | null;
  handler: string | null;
  reason: string;
}

export interface State<Value = unknown> {
  version: number;
  state: Value;
  /** The schema that `state` was written in. A read does not migrate it. */
  schema: number;
}

export interface Queried<Result = unknown> {
  result: Result;
  /** That of the state which the query saw, or 0 if the entity was never written. */
  version: number;
}

/** A commit in an entity's history, or in the change feed. */
export interface Commit<Event = unknown> {
  entity: string;
  version: number;
  /** In RFC 3339 form. It has microseconds, which a `Date` would lose. */
  at: string;
  handler: string;
  /** That of the client's invocation that led to the commit. */
  idempotencyKey: string | null;
  /** The entity on which that invocation began. A key is unique only for one entity. */
  origin: string | null;
  /** The token that its client showed: a name, a colon, and the first digits of a SHA-256. */
  token: string | null;
  events: Event[];
  /** It deleted its entity. */
  deleted?: true;
  /** Its entity is deleted, and it has lost its events, its origin and its key. */
  erased?: true;
}

export interface Changes<Event = unknown> {
  commits: Commit<Event>[];
  /** Resumes the feed after these commits. Store it together with what you make of them. */
  cursor: string;
}

export interface ExportPage<Value = unknown> {
  /** When the cut was asked for, in RFC 3339 form. */
  taken: string;
  entities: (State<Value> & { entity: string })[];
  /** Those in flight from or to the exported types. */
  sends: { kind: string; from: string; to: string; handler: string; input: unknown; parked: string | null }[];
}

export type IndexValue = string | number | bigint | boolean | LosslessNumber;

export interface IndexPage {
  /** Each has a value for each of `fields`. */
  entries: { entity: string; values: IndexValue[] }[];
  /** The next page's cursor. A page may be short, or even empty, and still have one. */
  next: string | null;
  /** If false, the index has yet to be filled, and entities may be missing. */
  complete: boolean;
  fields: string[];
}
