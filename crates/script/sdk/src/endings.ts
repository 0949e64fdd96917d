// The ways in which a handler ends with nothing written. Any other exception is `handler_failed`.

import * as host from './host.js';

/** A called handler has declined. Unless it is caught, it becomes this handler's decline. */
export class Declined extends Error {
  override name = 'Declined';

  get reason(): string {
    return this.message;
  }
}

/** A lookup gave no usable answer, or a timeout passed. Unless it is caught, the caller is told to retry. */
export class Unavailable extends Error {
  override name = 'Unavailable';
}

let isInterpreting = false;

/** Final: a repeat of this invocation gets the same reason. No `catch` or `finally` runs. */
export function decline(reason: string): never {
  return host.end('decline', reason);
}

/** Not final: the caller is told to send the same request again. In `interpret`, it fails only the lookup. */
export function retry(cause: string): never {
  if (isInterpreting) throw new Unavailable(cause);
  return host.end('retry', cause);
}

/** The input is wrong whatever the state. The caller gets 400, and its key is not used up. */
export function badRequest(cause: string): never {
  return host.end('bad_request', cause);
}

export function interpreting<T>(interpret: () => T): T {
  isInterpreting = true;
  try {
    return interpret();
  } finally {
    isInterpreting = false;
  }
}
