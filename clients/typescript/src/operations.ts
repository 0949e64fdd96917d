// Each request of the API, and what its answer means.

import { Bounced, Declined, HandlerFailed, KeyReused, Refused, Rejected, type TwinrunError } from './errors.js';
import { encode } from './json.js';
import type { BouncedSend, Committed } from './results.js';

export interface Operation {
  method: 'GET' | 'POST';
  target: string;
  key?: string;
  body?: string;
}

export interface Problem {
  code: string;
  detail: string;
  reason: string;
  attempts: number;
  effects?: string[];
}

export interface Outcome<Result> extends Omit<Committed<Result>, 'sendsPending'> {
  sends?: 'pending' | 'bounced';
  bounced?: BouncedSend[];
}

export function invoke(entity: string, handler: string, body: unknown, key: string): Operation {
  const target = `${entityPath(entity)}/${segment('handler', handler)}`;
  return { method: 'POST', target, key: idempotencyKey(key), body: encode(body) };
}

export function recall(entity: string, key: string): Operation {
  return { method: 'GET', target: `${entityPath(entity)}/invocations/${encodeURIComponent(idempotencyKey(key))}` };
}

export function get(entity: string): Operation {
  return { method: 'GET', target: entityPath(entity) };
}

function checked(what: string, name: string): string {
  // A URL drops the segments "." and "..", and UTF-8 cannot hold half of a surrogate pair. Either
  // would make the request name something else.
  if (/^\.{0,2}$|[\p{Cc}\p{Cs}]/u.test(name)) throw new RangeError(`${JSON.stringify(name)} is not a valid ${what}`);
  return name;
}

const segment = (what: string, name: string) => encodeURIComponent(checked(what, name));

// Every interface of Twinrun drops these spaces, because a header cannot carry them.
const idempotencyKey = (key: string) => checked('idempotency key', key.replace(/^ +| +$/g, ''));

function entityPath(entity: string): string {
  const slash = entity.indexOf('/');
  if (slash < 0) throw new RangeError(`an entity is TYPE/KEY, as in "account/alice", and not ${JSON.stringify(entity)}`);
  return `/v1/entities/${segment('entity type', entity.slice(0, slash))}/${segment('entity key', entity.slice(slash + 1))}`;
}

export function committed<Result>({ result, version, copies, attempts, sends, bounced = [] }: Outcome<Result>): Committed<Result> {
  const commit = { result, version, copies, attempts, sendsPending: sends === 'pending' };
  if (sends === 'bounced') throw new Bounced(commit, bounced);
  return commit;
}

export function error({ code, detail, reason, attempts, effects = [] }: Problem): TwinrunError {
  switch (code) {
    case 'declined':
      return new Declined(detail, reason, effects);
    case 'diverged':
      return new Rejected(detail, attempts, effects);
    case 'handler_failed':
      return new HandlerFailed(detail, effects);
    case 'key_reused':
      return new KeyReused(detail);
    default:
      return new Refused(detail, code);
  }
}
