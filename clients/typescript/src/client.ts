import { Refused } from './errors.js';
import { Keepers } from './keepers.js';
import * as operations from './operations.js';
import type { Changes, Commit, Committed, State } from './results.js';

const PAGE_SIZE = 1000;

export interface Options {
  /** How long a call goes on trying. It is 30 seconds by default. */
  timeoutMs?: number;
  /** Takes the place of the global `fetch`. */
  fetch?: typeof fetch;
}

export interface HistoryOptions {
  /** Starts at the last commit before this time. */
  before?: Date | string;
  pageSize?: number;
}

export interface ChangesOptions {
  /** Starts after the page that had this cursor, and not at the oldest commit. */
  cursor?: string;
  /** Waits for more commits, and does not end. */
  follow?: boolean;
  pageSize?: number;
  /** Ends the feed once the request that is under way has been answered. */
  signal?: AbortSignal;
}

/** A connection to a cluster. A call is sent to one keeper after another until it has an answer. */
export class Client {
  readonly #keepers: Keepers;

  constructor(urls: string | readonly string[], token: string, options: Options = {}) {
    this.#keepers = new Keepers([urls].flat(), token, options.timeoutMs ?? 30_000, options.fetch ?? fetch);
  }

  /** Runs a handler, or gives the outcome that the idempotency `key` already has. */
  async invoke<Result = unknown>(entity: string, handler: string, body: unknown, { key }: { key: string }): Promise<Committed<Result>> {
    return this.#outcome(operations.invoke(entity, handler, body, key));
  }

  /** Gives the outcome of an idempotency key, or `null` if it is unused. It starts nothing. */
  async recall<Result = unknown>(entity: string, key: string): Promise<Committed<Result> | null> {
    return this.#outcome<Result>(operations.recall(entity, key)).catch(nullIfAbsent);
  }

  /** Reads an entity's latest state, or `null` if it was never written. */
  async get<Value = unknown>(entity: string): Promise<State<Value> | null> {
    return this.#keepers.call<State<Value>>(operations.get(entity)).catch(nullIfAbsent);
  }

  /** Yields an entity's commits, newest first, and fetches pages as they are needed. */
  async *history<Event = unknown>(entity: string, { before, pageSize = PAGE_SIZE }: HistoryOptions = {}): AsyncGenerator<Commit<Event>, void> {
    let cursor: string | undefined;
    do {
      const page = await this.#keepers.call<operations.Page<Event, string | null>>(operations.history(entity, before, cursor, pageSize));
      yield* operations.commits(page);
      cursor = page.next ?? undefined;
    } while (cursor !== undefined);
  }

  /** Yields pages of all entities' commits. Each entity's are in order. */
  async *changes<Event = unknown>({ cursor, follow = false, pageSize = PAGE_SIZE, signal }: ChangesOptions = {}): AsyncGenerator<Changes<Event>, void> {
    while (!signal?.aborted) {
      const page = await this.#keepers.call<operations.Page<Event, string>>(operations.changes(cursor, pageSize, follow));
      cursor = page.next;
      if (page.commits.length > 0) yield { commits: operations.commits(page), cursor };
      else if (!follow) return;
    }
  }

  async #outcome<Result>(operation: operations.Operation): Promise<Committed<Result>> {
    return operations.committed(await this.#keepers.call<operations.Outcome<Result>>(operation));
  }
}

function nullIfAbsent(error: unknown): null {
  if (error instanceof Refused && error.code === 'not_found') return null;
  throw error;
}
