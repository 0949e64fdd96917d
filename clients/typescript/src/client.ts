import { Call } from './call.js';
import { HistoryCut } from './errors.js';
import { Keepers } from './keepers.js';
import * as operations from './operations.js';
import type { Changes, Commit, Committed, Exact, ExportPage, IndexPage, IndexValue, Queried, State } from './results.js';
import type { TypedClient } from './typed.js';

const TIMEOUT_MS = 30_000;

export interface Options {
  /** How long a call goes on trying, unless it has a timeout of its own. It is 30 seconds by default. */
  timeoutMs?: number;
  /** The cluster's `ca.pem`, as its path or its content. No other authority is then trusted. */
  ca?: string | Buffer;
}

export interface CallOptions {
  /** For an iterator, it applies to each page. */
  timeoutMs?: number;
  /** Ends the call at once, with the signal's reason. It does not withdraw an invocation. */
  signal?: AbortSignal;
}

export interface SubmitOptions extends CallOptions {
  /** The caller's W3C Trace Context, which reaches the services that the handler calls. */
  traceparent?: string;
}

export interface InvokeOptions extends SubmitOptions {
  /** The idempotency key. */
  key: string;
}

export interface DeleteOptions extends CallOptions {
  /** The idempotency key. Deletions without one share a key, so a further try needs its own. */
  key?: string;
}

export interface HistoryOptions extends CallOptions {
  /** Only the commits at or after this time. */
  after?: Date | string;
  /** Only the commits before this time. */
  before?: Date | string;
  /** Which come first. By default the newest do. */
  order?: 'newest' | 'oldest';
  /** Throws `HistoryCut` if older commits of the period may be missing. */
  whole?: boolean;
  pageSize?: number;
}

export interface LookupOptions extends CallOptions {
  /** The values of the index's first fields. */
  prefix?: readonly IndexValue[];
  /** The next field has this value or a later one. */
  from?: IndexValue;
  /** The next field has an earlier value than this. */
  before?: IndexValue;
  descending?: boolean;
  /** The most entries in the page. It is 100 by default. */
  limit?: number;
  /** The `next` of the page before. */
  cursor?: string | null;
}

export interface ChangesOptions extends CallOptions {
  /** Starts after the page that had this cursor, and not at the oldest commit. */
  cursor?: string;
  /** Without a cursor, starts at this time, which may be `'now'`. The first page is then yielded even if it is empty, for the sake of its cursor. */
  since?: Date | string;
  /** Leaves out the entities of other types. */
  entityType?: string;
  /** Only this share of the entities, such as `'3/16'`, each with all its commits. Give each reader another part, from `'1/16'` to `'16/16'`. */
  part?: string;
  /** Waits for more commits, and does not end. */
  follow?: boolean;
  pageSize?: number;
  /** Ends the feed at once, with no error. */
  signal?: AbortSignal;
}

/** A connection to a cluster. A call is sent to one keeper after another until it has an answer. */
export class Client {
  readonly #keepers: Keepers;
  readonly #timeoutMs: number;

  constructor(urls: string | readonly string[], token: string, { ca, timeoutMs = TIMEOUT_MS }: Options = {}) {
    this.#keepers = new Keepers([urls].flat(), token, ca);
    this.#timeoutMs = timeoutMs;
  }

  /** This client, with the handlers' types that openapi-typescript has generated as `paths`. */
  typed<Paths>(): TypedClient<Paths> {
    return {
      invoke: (entity, handler, body, options) => this.invoke<never>(entity, handler, body, options),
      query: (entity, name, input, options) => this.query<never>(entity, name, input, options),
      prepare: (entity, handler, body, options) => this.prepare(entity, handler, body, options),
    };
  }

  /** Runs a handler, or gives the outcome that the idempotency `key` already has. */
  async invoke<Result = unknown>(entity: string, handler: string, body: unknown, options: InvokeOptions): Promise<Committed<Exact<Result>>> {
    return operations.committed(await this.#call(operations.invoke(entity, handler, body, options.key, options.traceparent), options));
  }

  /** Checks and serializes a request, and sends nothing. Store it, and then `submit` it. */
  prepare(entity: string, handler: string, body: unknown, { key }: Pick<InvokeOptions, 'key'>): operations.Invocation {
    return operations.prepare(entity, handler, body, key);
  }

  /** Like `invoke`, for what `prepare` gave. It sends the same bytes each time, from any process. */
  async submit<Result = unknown>(invocation: operations.Invocation, options: SubmitOptions = {}): Promise<Committed<Exact<Result>>> {
    return operations.committed(await this.#call(operations.submit(invocation, options.traceparent), options));
  }

  /** Gives the outcome of an idempotency key, or `null` if it has not run yet. It starts nothing. */
  async recall<Result = unknown>(entity: string, key: string, options: CallOptions = {}): Promise<Committed<Exact<Result>> | null> {
    const answer = await this.#call(operations.recall(entity, key), options);
    return answer.code === 'not_found' ? null : operations.committed(answer);
  }

  /** Ends an idempotency key for good, or gives `false` if it has run. `recall` then has its outcome. */
  async cancel(entity: string, key: string, options: CallOptions = {}): Promise<boolean> {
    return operations.unlessProblem<{ cancelled: boolean }>(await this.#call(operations.cancel(entity, key), options)).cancelled;
  }

  /** Deletes an entity for good, or throws what `invoke` would. It is safe to repeat. */
  async delete(entity: string, options: DeleteOptions = {}): Promise<void> {
    const answer = await this.#call(operations.remove(entity, options.key), options);
    // Any other answer is an invocation's, and is no success.
    if (!('deleted' in answer)) operations.committed(answer);
  }

  /** Reads an entity's latest state, or `null` if it was never written or is deleted. */
  async get<Value = unknown>(entity: string, options: CallOptions = {}): Promise<State<Exact<Value>> | null> {
    const answer = await this.#call(operations.get(entity), options);
    return answer.code === 'not_found' || answer.code === 'entity_deleted' ? null : operations.state(answer);
  }

  /** Reads up to 1,000 entities as of one instant, and gives what `get` would for each. */
  async getAll<Value = unknown>(entities: readonly string[], options: CallOptions = {}): Promise<(State<Exact<Value>> | null)[]> {
    const read = operations.unlessProblem<{ entities: (State<Exact<Value>> & { deleted?: true })[] }>(await this.#call(operations.getAll(entities), options));
    return read.entities.map(({ version, schema, state, deleted }) => (version === 0 || (deleted && state === null) ? null : { version, schema, state }));
  }

  /** Runs a read-only handler on an entity's latest state. */
  async query<Result = unknown>(entity: string, name: string, input: unknown = null, options: CallOptions = {}): Promise<Queried<Exact<Result>>> {
    const { result, version } = operations.unlessProblem<Queried<Exact<Result>>>(await this.#call(operations.runQuery(entity, name, input), options));
    return { result, version };
  }

  /** Yields an entity's commits, and fetches pages as they are needed. */
  async *history<Event = unknown>(entity: string, options: HistoryOptions = {}): AsyncGenerator<Commit<Exact<Event>>, void> {
    let cursor: string | undefined;
    do {
      const page = operations.page<Exact<Event>, string | null>(await this.#call(operations.history(entity, options, cursor), options));
      if (options.whole && page.missing_through !== undefined) throw new HistoryCut(entity, page.missing_through);
      yield* page.commits;
      cursor = page.next ?? undefined;
    } while (cursor !== undefined);
  }

  /** Yields pages of all entities' commits. Each entity's are in order. */
  async *changes<Event = unknown>(options: ChangesOptions = {}): AsyncGenerator<Changes<Exact<Event>>, void> {
    const { follow, signal, since } = options;
    let savesCursors = since !== undefined || Boolean(options.cursor);
    for (let { cursor } = options; ; ) {
      let answer;
      try {
        answer = await this.#call(operations.changes(options, cursor), options);
      } catch (error) {
        if (signal?.aborted) return;
        throw error;
      }
      const { commits, next, more } = operations.page<Exact<Event>, string>(answer);
      savesCursors ||= commits.length > 0;
      // A saved cursor that stood still while other commits passed could expire.
      if (commits.length > 0 || (savesCursors && next !== cursor)) yield { commits, cursor: next };
      cursor = next;
      if (!follow && !more) return;
    }
  }

  /** Yields a type's entities whose keys begin with `prefix`, in order. */
  async *list(entityType: string, options: CallOptions & { prefix?: string } = {}): AsyncGenerator<string, void> {
    for await (const page of this.#pages<{ entities: string[] }>((cursor) => operations.list(entityType, options.prefix, cursor), options)) yield* page.entities;
  }

  /** A page of an index's entries. */
  async lookup(entityType: string, index: string, options: LookupOptions = {}): Promise<IndexPage> {
    const { entries, next, complete, fields } = operations.unlessProblem<IndexPage>(await this.#call(operations.lookup(entityType, index, options), options));
    return { entries, next, complete, fields };
  }

  /** Yields these types' states as of one cut. After `CursorExpired`, start again. */
  async *export<Value = unknown>(types: string | readonly string[], options: CallOptions = {}): AsyncGenerator<ExportPage<Exact<Value>>, void> {
    const pages = this.#pages<ExportPage<Exact<Value>>>((cursor) => operations.exportPage([types].flat(), cursor), options);
    for await (const { taken, entities, sends } of pages) yield { taken, entities, sends };
  }

  async *#pages<Page>(pageAt: (cursor: string | undefined) => operations.Operation, options: CallOptions): AsyncGenerator<Page & { next: string | null }, void> {
    let cursor: string | undefined;
    do {
      const page = operations.unlessProblem<Page & { next: string | null }>(await this.#call(pageAt(cursor), options));
      yield page;
      cursor = page.next ?? undefined;
    } while (cursor !== undefined);
  }

  #call(operation: operations.Operation, { timeoutMs = this.#timeoutMs, signal }: CallOptions): Promise<operations.Answer> {
    return new Call(operation, this.#keepers, timeoutMs).run(signal);
  }
}
