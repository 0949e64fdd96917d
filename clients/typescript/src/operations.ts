// Each request of the API, and what its answer means.

import type { ChangesOptions, HistoryOptions, LookupOptions } from './client.js';
import { Bounced, Cancelled, CursorExpired, Declined, EntityDeleted, HandlerFailed, KeyExpired, KeyReused, Pending, Refused, Rejected, ReplyErased, type TwinrunError } from './errors.js';
import { encode, memberText } from './json.js';
import type { BouncedSend, Commit, Committed, State } from './results.js';

const PAGE_SIZE = 1000;
const PAGE_NAMES = 10_000;
const KEY_BYTES = 256;
/** A keeper takes 16 KiB for the request line and the headers together. */
const TARGET_BYTES = 15 * 1024;
const PLAIN_NAME = /^[\w-]+$/;
/** A keeper drops a malformed trace. Any other than these could spoil its request, and so a payment. */
const SENDABLE_TRACE = /^[!-~]{1,256}$/;

export interface Operation {
  method: 'GET' | 'POST' | 'DELETE';
  target: string;
  key?: string;
  body?: string;
  /** The keeper is not asked to wait for news. */
  isImmediate?: boolean;
  /** A sound keeper may be silent for the whole wait. */
  isPoll?: boolean;
  isWrite?: boolean;
  /** A batch cannot carry it. */
  goesAlone?: boolean;
  traceparent?: string;
}

/** The body of any answer, with the fields that decide whether to ask again. Only a problem has a `code`. */
export interface Answer {
  code?: string;
  detail?: string;
  sends?: 'pending' | 'bounced';
  /** The whole body, undecoded. */
  text: string;
}

interface Problem extends Answer {
  code: string;
  detail: string;
  reason: string;
  attempts: number;
  effects?: string[];
  committed: boolean;
}

interface Outcome<Result> extends Answer, Omit<Committed<Result>, 'sendsPending' | 'resultJson'> {
  bounced?: BouncedSend[];
}

interface Page<Event, Next> {
  commits: (Omit<Commit<Event>, 'idempotencyKey'> & { idempotency_key: string | null })[];
  next: Next;
  more: boolean;
  missing_through?: number;
}

/** A serialized request. Store it with `JSON.stringify`: the Python and Rust clients read the same form. */
export interface Invocation {
  readonly entity: string;
  readonly handler: string;
  /** The idempotency key. */
  readonly key: string;
  /** The input, as JSON. */
  readonly body: string;
}

export function prepare(entity: string, handler: string, body: unknown, key: string): Invocation {
  // A name that can never be sent is refused before the caller stores it.
  handlerPath(entity, handler);
  return { entity, handler, key: idempotencyKey(key), body: encode(body) };
}

/** The same as `prepare` and then `submit`, which would check the names twice. */
export const invoke = (entity: string, handler: string, body: unknown, key: string, trace?: string) => submit({ entity, handler, key, body: encode(body) }, trace);

export function submit({ entity, handler, key, body }: Invocation, trace?: string): Operation {
  if (typeof body !== 'string') throw new TypeError("an invocation's body is a text of JSON, as `prepare` gives it");
  const traceparent = typeof trace === 'string' && SENDABLE_TRACE.test(trace) ? trace : undefined;
  return { method: 'POST', target: handlerPath(entity, handler), key: idempotencyKey(key), body, isWrite: true, traceparent };
}

export function recall(entity: string, key: string): Operation {
  return { method: 'GET', target: invocationPath(entity, key) };
}

export function cancel(entity: string, key: string): Operation {
  return { method: 'POST', target: `${invocationPath(entity, key)}/cancel`, isWrite: true };
}

export function remove(entity: string, key?: string): Operation {
  return { method: 'DELETE', target: entityPath(entity), key: key === undefined ? key : idempotencyKey(key), isWrite: true, goesAlone: true };
}

export function get(entity: string): Operation {
  return { method: 'GET', target: entityPath(entity) };
}

export function getAll(entities: readonly string[]): Operation {
  return { method: 'POST', target: '/v1/reads', body: encode({ entities }) };
}

export function runQuery(entity: string, name: string, input: unknown): Operation {
  const target = `${entityPath(entity)}/queries/${segment('query', name)}?${query({ input: encode(input) })}`;
  return { method: 'GET', target: unlessTooLong(target, "the query's input") };
}

function unlessTooLong(target: string, what: string): string {
  if (target.length > TARGET_BYTES) throw new Refused(`${what} makes its URL over ${TARGET_BYTES} bytes`, 'too_large');
  return target;
}

export function history(entity: string, { after, before, order, pageSize = PAGE_SIZE }: HistoryOptions, cursor: string | undefined): Operation {
  const selection = query({ after: time(after), before: time(before), order, cursor, limit: pageSize });
  return { method: 'GET', target: `${entityPath(entity)}/history?${selection}` };
}

export function changes({ since, entityType, part, follow = false, pageSize = PAGE_SIZE }: ChangesOptions, cursor: string | undefined): Operation {
  const target = `/v1/changes?${query({ since: time(since), type: entityType, part, limit: pageSize })}`;
  // Until the client has a cursor, a resend would start the feed at a later "now".
  const isPoll = follow && Boolean(cursor);
  // The cursor of a cluster with thousands of shards does not fit in a URL.
  return { method: 'POST', target, body: encode({ cursor: cursor || null }), isImmediate: !isPoll, isPoll, goesAlone: true };
}

export function list(entityType: string, prefix: string | undefined, cursor: string | undefined): Operation {
  return { method: 'GET', target: `/v1/entities/${segment('entity type', entityType)}?${query({ prefix, cursor, limit: PAGE_NAMES })}`, goesAlone: true };
}

export function lookup(entityType: string, index: string, options: LookupOptions): Operation {
  const [prefix, from, before] = [options.prefix, options.from, options.before].map((it) => (it === undefined ? it : encode(it)));
  const asked = query({ prefix, from, before, order: options.descending ? 'desc' : 'asc', limit: options.limit, cursor: options.cursor ?? undefined });
  const target = `/v1/indexes/${segment('entity type', entityType)}/${segment('index', index)}?${asked}`;
  return { method: 'GET', target: unlessTooLong(target, 'a value of the lookup'), goesAlone: true };
}

export function exportPage(types: readonly string[], cursor: string | undefined): Operation {
  return { method: 'POST', target: `/v1/exports?${query({ types: types.join(',') })}`, body: encode({ cursor: cursor ?? null }), goesAlone: true };
}

const time = (at: Date | string | undefined) => (at instanceof Date ? at.toISOString() : at);

function query(values: Record<string, string | number | undefined>): string {
  return Object.entries(values).flatMap(([name, it]) => (it === undefined ? [] : `${name}=${encodeURIComponent(it)}`)).join('&');
}

function checked(what: string, name: string): string {
  // A URL drops the segments "." and "..", and UTF-8 cannot hold half of a surrogate pair. Either
  // would make the request name something else.
  if (/^\.{0,2}$|[\p{Cc}\p{Cs}]/u.test(name)) throw new RangeError(`${JSON.stringify(name)} is not a valid ${what}`);
  return name;
}

const segment = (what: string, name: string) => (PLAIN_NAME.test(name) ? name : encodeURIComponent(checked(what, name)));

function idempotencyKey(key: unknown): string {
  if (typeof key !== 'string') throw new TypeError(`an idempotency key is a string, and not of the type ${typeof key}`);
  if (PLAIN_NAME.test(key)) return key;
  const bare = checked('idempotency key', withoutSpaces(key));
  // A keeper drops the spaces, unless release 0.1 stored the key with them.
  return Buffer.byteLength(key) <= KEY_BYTES ? key : bare;
}

const withoutSpaces = (key: string) => key.replace(/^ +| +$/g, '');

const handlerPath = (entity: string, handler: string) => `${entityPath(entity)}/${segment('handler', handler)}`;

const invocationPath = (entity: string, key: string) => `${entityPath(entity)}/invocations/${encodeURIComponent(idempotencyKey(key))}`;

function entityPath(entity: string): string {
  const slash = entity.indexOf('/');
  if (slash < 0) throw new RangeError(`an entity is TYPE/KEY, as in "account/alice", and not ${JSON.stringify(entity)}`);
  return `/v1/entities/${segment('entity type', entity.slice(0, slash))}/${segment('entity key', entity.slice(slash + 1))}`;
}

export function unlessProblem<Body>(answer: Answer): Body {
  if (answer.code !== undefined) throw error(answer as Problem);
  return answer as Body;
}

export function committed<Result>(answer: Answer): Committed<Result> {
  const hasBounced = answer.code === 'bounced';
  const { result, version, copies, attempts, bounced = [] } = hasBounced ? (answer as Outcome<Result>) : unlessProblem<Outcome<Result>>(answer);
  const commit = { result, version, copies, attempts, sendsPending: answer.sends === 'pending', resultJson: memberText(answer.text, 'result') };
  if (hasBounced) throw new Bounced(commit, bounced);
  if (commit.sendsPending) throw new Pending(commit);
  return commit;
}

export function state<Value>(answer: Answer): State<Value> {
  const { version, schema, state } = unlessProblem<State<Value>>(answer);
  return { version, schema, state };
}

export function page<Event, Next>(answer: Answer): Omit<Page<Event, Next>, 'commits'> & { commits: Commit<Event>[] } {
  const { commits, ...rest } = unlessProblem<Page<Event, Next>>(answer);
  return { commits: commits.map(({ idempotency_key, ...commit }) => ({ ...commit, idempotencyKey: idempotency_key })), ...rest };
}

function error({ code, detail, reason, attempts, effects = [], committed: hasCommitted }: Problem): TwinrunError {
  switch (code) {
    case 'declined':
      return new Declined(detail, reason, effects);
    case 'diverged':
      return new Rejected(detail, attempts, effects);
    case 'handler_failed':
      return new HandlerFailed(detail, effects);
    case 'cancelled':
      return new Cancelled(detail);
    case 'key_expired':
      return new KeyExpired(detail);
    case 'entity_deleted':
      return new EntityDeleted(detail);
    case 'reply_erased':
      return new ReplyErased(detail, hasCommitted);
    case 'key_reused':
      return new KeyReused(detail);
    case 'cursor_expired':
      return new CursorExpired(detail);
    default:
      return new Refused(detail, code);
  }
}
