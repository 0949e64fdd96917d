// The ways in which a call ends without a plain result.

import type { BouncedSend, Committed } from './results.js';

const HAS_COMMITTED = 'The invocation itself committed, so do not retry it under a new key.';

export class TwinrunError extends Error {
  override name = this.constructor.name;
  /** Set if the invocation committed, whatever went wrong afterwards. Never retry it under a new key. */
  declare readonly committed?: Committed;
}

/** The handler said no, and nothing was written. This is final for the key. */
export class Declined extends TwinrunError {
  /** @param effects Inline effects that may have happened all the same. */
  constructor(detail: string, readonly reason: string, readonly effects: string[]) {
    super(detail);
  }
}

/** The invocation committed, but a send of it did not. This is final for the key. */
export class Bounced extends TwinrunError {
  constructor(override readonly committed: Committed, readonly sends: BouncedSend[]) {
    const reasons = new Set(sends.map((send) => send.reason));
    super(`a send bounced (${[...reasons].join(', ')}). ${HAS_COMMITTED}`);
  }
}

/** The copies disagreed in every attempt, and nothing was written. This is final for the key. */
export class Rejected extends TwinrunError {
  constructor(detail: string, readonly attempts: number, readonly effects: string[]) {
    super(detail);
  }
}

/** The handler panicked or passed a limit, and nothing was written. This is final for the key. */
export class HandlerFailed extends TwinrunError {
  constructor(detail: string, readonly effects: string[]) {
    super(detail);
  }
}

/** The idempotency key was cancelled before it had run, and it never will. */
export class Cancelled extends TwinrunError {}

/** The key is too old, or its outcome is lost. It never runs again, and may have committed. */
export class KeyExpired extends TwinrunError {}

/** The entity is deleted. The request did not run, and never will. */
export class EntityDeleted extends TwinrunError {}

/** The key has ended and never runs again, but its reply was erased with its entity. */
export class ReplyErased extends TwinrunError {
  constructor(detail: string, readonly hasCommitted: boolean) {
    super(detail);
  }
}

/** The idempotency key belongs to a different request, which may have committed. */
export class KeyReused extends TwinrunError {}

/** The request did not run, and will not until it is corrected. The key is not used up. */
export class Refused extends TwinrunError {
  /** @param code The problem's code, such as `bad_request` or `unauthorized`. */
  constructor(detail: string, readonly code: string) {
    super(detail);
  }
}

/** The feed cannot go on from this cursor, as after a restore. */
export class CursorExpired extends TwinrunError {}

/** The entity's history lacks its oldest commits, as after an upgrade from release 0.1. */
export class HistoryCut extends TwinrunError {
  /** @param missingThrough The last version that it lacks. */
  constructor(entity: string, readonly missingThrough: number) {
    super(`the history of ${entity} lacks the versions up to ${missingThrough}`);
  }
}

/** No URL leads to a keeper whose certificate is trusted. Correct the URLs or `ca`. */
export class Misconfigured extends TwinrunError {}

/** The outcome is unknown. Make the same call again, with the same idempotency key. */
export class Unavailable extends TwinrunError {}

/** The invocation committed, but a send of it is still on its way, and may yet bounce. */
export class Pending extends Unavailable {
  constructor(override readonly committed: Committed) {
    super(`a send is still on its way, and may yet bounce. ${HAS_COMMITTED} Ask again with the same key.`);
  }
}
