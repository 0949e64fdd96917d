// A cluster in miniature, with virtual time and fake services. Each handler runs as three copies on a worker's own engine.

import type { EntityType, Handler } from '../context.js';
import { KitProcess, toJson } from './process.js';

export type Code = 'declined' | 'refused' | 'unavailable' | 'failed' | 'deleted' | 'diverged' | 'bounced' | 'pending';

/** Why an invocation is no success. With `bounced` and `pending` it has committed, and one of its sends has not. */
export class Rejection extends Error {
  override name = 'Rejection';

  constructor(
    readonly code: Code,
    readonly reason: string | null,
    message: string,
  ) {
    super(message);
  }
}

export interface FakeRequest {
  method: string;
  /** With the query. */
  path: string;
  headers: Record<string, string>;
  text: string;
  /** Every integer in it is a `bigint`. It is `null` unless the body is JSON. */
  json: unknown;
}

export interface FakeAnswer {
  /** The default is 200. */
  status?: number;
  headers?: Record<string, string>;
  json?: unknown;
  text?: string;
  /** Milliseconds of the kit's time. Past the caller's timeout, this makes a late answer. */
  after?: number;
}

export type Fake = (request: FakeRequest) => FakeAnswer | 'never' | Promise<FakeAnswer | 'never'>;

export type Fault = 'flip_read' | 'flip_write' | 'flip_call' | 'wrong_result' | 'flip_outcome' | 'flip_late' | 'flip_shared';

type Ending<T> = { result: T } | { rejection: { code: Code; reason: string | null; message: string } };

const nameOf = (type: EntityType, key: string) => `${type.name}/${key}`;

export class TestKit {
  readonly #process: KitProcess;
  readonly #fakes = new Map<string, Fake>();

  /** `entry` is the file that `twinrun pack` would take. The clock starts at midnight UTC on 1 January 2030. */
  constructor(entry = 'src/index.ts', { seed = 0 } = {}) {
    this.#process = new KitProcess([`--seed=${seed}`, '--', entry], async (service, request) => {
      const answer = await (this.#fakes.get(service) as Fake)(request as FakeRequest);
      if (answer === 'never') return null;
      const { status = 200, headers = {}, json, text = json === undefined ? '' : toJson(json), after = 0 } = answer;
      return { status, headers, text, after };
    });
  }

  /** Fakes a service, for both lookups and effects. It replaces any earlier fake. */
  async service(name: string, fake: Fake): Promise<void> {
    await this.#process.order('service', name).then(() => this.#fakes.set(name, fake));
  }

  /**
   * Invokes a public handler or a query, and then all that follows from it without delay. It rejects with
   * a `Rejection`. Unless the handler has a `result` schema, every integer in its result is a `bigint`.
   */
  invoke<I, O>(key: string, handler: Handler<string, 'public' | 'query', I, O>, input: NoInfer<I>): Promise<O> {
    return this.#end('invoke', { entity: `${handler.entity}/${key}`, handler: handler.name, input: input ?? null });
  }

  /** Runs an entity's deletion handler. */
  async delete(type: EntityType, key: string): Promise<void> {
    await this.#end('delete', nameOf(type, key));
  }

  /** The committed state, or that of a new entity. */
  state<S>(type: EntityType<S>, key: string): Promise<S> {
    return this.#process.order('state', nameOf(type, key));
  }

  /** Stores state as a build with this schema would have, to test a migration. */
  async store(type: EntityType, key: string, schema: number, state: unknown): Promise<void> {
    await this.#process.order('store', { entity: nameOf(type, key), schema, state });
  }

  /** What an entity's commits have emitted, oldest first. Every integer is a `bigint`. */
  events(type: EntityType, key: string): Promise<unknown[]> {
    return this.#process.order('events', nameOf(type, key));
  }

  /** How many of an entity's timers have neither fired nor been cancelled. */
  timers(type: EntityType, key: string): Promise<number> {
    return this.#process.order('timers', nameOf(type, key));
  }

  /** The keys of a type's entities that begin with `prefix`, in order. */
  list(type: EntityType, prefix = ''): Promise<string[]> {
    return this.#process.order('list', { kind: type.name, prefix });
  }

  /** Finds entries of an index. `from` and `before` bound the field after the prefix. Every integer is a `bigint`. */
  lookup(
    type: EntityType,
    index: string,
    options: { prefix?: unknown[]; from?: unknown; before?: unknown; descending?: boolean; limit?: number } = {},
  ): Promise<{ entries: { entity: string; values: unknown[] }[]; complete: boolean }> {
    return this.#process.order('lookup', { prefix: [], descending: false, ...options, kind: type.name, index });
  }

  /** Makes the later invocations with a token of this name, in place of `test`. */
  async callAs(name: string): Promise<void> {
    await this.#process.order('callAs', name);
  }

  /** In milliseconds since 1970. */
  now(): Promise<number> {
    return this.#process.order('now');
  }

  /** Offers what is parked again, and lets so many milliseconds pass: timers fire and slow answers arrive. */
  async advance(time: number): Promise<void> {
    await this.#process.order('advance', time);
  }

  /** The sends, bounces and outcomes that did not commit. */
  parked(): Promise<{ to: string; handler: string; why: string }[]> {
    return this.#process.order('parked');
  }

  /** The effects that have no conclusive answer, or whose answer contradicts their settlement. */
  effectsInDoubt(): Promise<{ key: string; entity: string; service: string; conflict: boolean }[]> {
    return this.#process.order('effectsInDoubt');
  }

  /** Settles an effect in doubt as an operator would. */
  async settle(key: string, performed: boolean): Promise<void> {
    await this.#process.order('settle', { key, performed });
  }

  /** Injects a worker's fault into one copy, `count` times or for good. Copy 0 is the lead. */
  async inject(copy: 0 | 1 | 2, kind: Fault, count?: number): Promise<void> {
    await this.#process.order('inject', { copy, kind, count });
  }

  async clearFaults(): Promise<void> {
    await this.#process.order('clearFaults');
  }

  /** How many attempts the injected faults have spoiled. */
  divergences(): Promise<number> {
    return this.#process.order('divergences');
  }

  /** Ends the kit's process, which otherwise lasts as long as Node. */
  close(): Promise<void> {
    return this.#process.close();
  }

  async #end<T>(order: string, details: unknown): Promise<T> {
    const ending = await this.#process.order<Ending<T>>(order, details);
    if ('result' in ending) return ending.result;
    throw new Rejection(ending.rejection.code, ending.rejection.reason, ending.rejection.message);
  }
}
