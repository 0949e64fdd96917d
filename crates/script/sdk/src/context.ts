// A handler's only way to its state, the clock, random numbers, other entities and the outside.

import type { Kind } from './declarations.js';
import { Unavailable } from './endings.js';
import * as host from './host.js';
import type { Effect, Lookup, Outcome } from './services.js';

/** An entity type, as far as a context needs to know it. */
export interface EntityType<State = unknown, Name extends string = string> {
  readonly index: number;
  readonly name: Name;
  /** Only the compiler sees this. */
  readonly types?: { state: State };
}

export type StateOf<E extends EntityType> = NonNullable<E['types']>['state'];

/** Names a handler, so that the compiler checks what is sent to it. */
export interface Handler<Of extends string, K extends Kind, Input, Result = unknown> {
  readonly index: number;
  readonly entity: Of;
  readonly name: string;
  readonly kind: K;
  /** Only the compiler sees this. */
  readonly types?: (input: Input) => Result;
}

type Receiver<Input, Result = unknown, Of extends string = string> = Handler<Of, 'public' | 'internal', Input, Result>;

export type Frozen<T> = T extends object ? { readonly [Field in keyof T]: Frozen<T[Field]> } : T;

export interface SendOptions<Of extends string, Input> {
  /** Runs on the sender if the receiver declines. Without it, a declined send is parked. */
  bounce?: Handler<Of, 'bounce', Input>;
  /** Delays the send by so many milliseconds. The caller's reply does not wait for it. */
  after?: number;
  /** Delays the send until this time. */
  at?: Date | number;
}

const milliseconds = (time: Date | number) => (time instanceof Date ? time.getTime() : time);

/** All that a query may do. Times are in milliseconds. */
export class ReadingContext<E extends EntityType, State = Frozen<StateOf<E>>> {
  readonly #type: E;
  #state: Promise<State> | undefined;

  constructor(type: E) {
    this.#type = type;
  }

  /** The entity's key, such as `alice`. */
  get key(): string {
    return host.key();
  }

  /** Its type and key, such as `account/alice`. */
  get entity(): string {
    return `${this.#type.name}/${host.key()}`;
  }

  /** The caller's idempotency key. Only invocations by clients have one. */
  get idempotencyKey(): string | undefined {
    return host.idempotencyKey();
  }

  /** The token that a client has invoked this with, as its name and a fingerprint, such as `checkout:3fa9c1`. */
  get caller(): string | undefined {
    return host.caller();
  }

  /** Waits for the entity's turn, so make slow lookups first. Change the object in place. */
  state(): Promise<State> {
    return (this.#state ??= host.state());
  }

  /** Reads an entity of a shared type, with no lock and no commit on it. It too waits for the turn. */
  shared<S>(type: EntityType<S> & { readonly shared: true }, key: string): Promise<Frozen<S>> {
    return host.shared(type.index, key);
  }

  /** The recorded clock, as `Date.now()` gives it. It moves on only when a lookup, sleep or effect ends. */
  now(): number {
    return Date.now();
  }

  /** The same in microseconds, which is how a Rust handler stores a `Timestamp`. */
  nowMicros(): number {
    return host.now();
  }

  /** From 0 up to 1, as `Math.random()` gives it, from a cryptographic generator. */
  random(): number {
    return host.random();
  }

  /** An integer from `low` up to `high`, which is left out. */
  randomRange(low: number, high: number): number {
    return low + host.randomBelow(high - low);
  }

  /** Asks a service. One copy does so, and every copy gets that answer. It rejects with `Unavailable`. */
  lookup<Question, Output>(of: Lookup<Question, Output>, question: NoInfer<Question>): Promise<Output> {
    return host.lookup(of.index, of.request(question));
  }

  /** Waits within this attempt. For more than a few seconds, use `sendAfter`. */
  sleep(time: number): Promise<void> {
    return host.sleep(time);
  }

  /**
   * Rejects with `Unavailable` unless the promise is settled in time. An inline effect keeps its own timeout.
   * That gives up the promise of a `lookup`, `shared` or `sleep`. Any other goes on, and must end before the handler.
   */
  async timeout<T>(time: number, promise: Promise<T>): Promise<T> {
    const sleep = host.timeOut(time);
    try {
      return await Promise.race([promise, sleep.then(() => Promise.reject(new Unavailable(`timed out after ${time} ms`)))]);
    } finally {
      host.withdraw(sleep, promise);
    }
  }
}

/** Name it by its entity type, as in `Context<typeof account>`. */
export class Context<E extends EntityType> extends ReadingContext<E, StateOf<E>> {
  /** Adds an event to this commit's entry in the entity's history. */
  emit(event: unknown): void {
    host.emit(event);
  }

  /** Invokes a handler on the entity with this key, exactly once, if this handler commits. */
  send<I>(key: string, to: Receiver<I>, input: NoInfer<I>, options?: SendOptions<E['name'], NoInfer<I>>): void {
    const at = options?.at;
    host.send(to.index, key, input, options?.bounce?.index, options?.after, at === undefined ? at : milliseconds(at));
  }

  /** Like `send`, to a handler that cannot decline. It costs a busy receiver far less than a call. */
  post<I>(key: string, to: Handler<string, 'posting', I>, input: NoInfer<I>): void {
    host.post(to.index, key, input);
  }

  /** Sets a durable timer on this entity. Keep its ID in the state in order to cancel it. */
  sendAfter<I>(delay: number, to: Receiver<I, unknown, E['name']>, input: NoInfer<I>): string {
    return host.sendAfter(to.index, delay, input);
  }

  /** The same, for a time. */
  sendAt<I>(time: Date | number, to: Receiver<I, unknown, E['name']>, input: NoInfer<I>): string {
    return host.sendAt(to.index, milliseconds(time), input);
  }

  /** Cancels a timer of this entity, if this handler commits. */
  cancel(timer: string): void {
    host.cancel(timer);
  }

  /** Runs a handler on another entity, which commits only together with this one. It rejects with `Declined`. */
  call<I, O>(key: string, to: Receiver<I, O>, input: NoInfer<I>): Promise<O> {
    return host.call(to.index, key, input);
  }

  /** Commits an effect with this handler's writes. `onOutcome` runs once it is known whether it happened. */
  effect<V, Json>(of: Effect<V, Json>, value: NoInfer<V>, onOutcome: Handler<E['name'], 'outcome', NoInfer<V>>): void {
    host.effect(of.index, value, of.request(value), onOutcome.index);
  }

  /**
   * Performs an effect now, and holds the entity meanwhile. If its finding is `unknown`, `onLateOutcome`
   * runs once it is known. If this invocation never commits, `onOrphan` runs to make up for the effect.
   */
  effectNow<V, Json>(
    of: Effect<V, Json>,
    value: NoInfer<V>,
    handlers: { onLateOutcome: Handler<E['name'], 'outcome', NoInfer<V>>; onOrphan: Handler<E['name'], 'repair', NoInfer<V>> },
  ): Promise<Outcome<V, Json>> {
    return host.effectNow(of.index, value, of.request(value), handlers.onLateOutcome.index, handlers.onOrphan.index);
  }

  /** The ID of the effect that the next `effect` or `effectNow` makes. */
  nextEffectId(): string {
    return host.nextEffectId();
  }

  /** Settles an effect of this entity, whose outcome it has learned some other way. Its outcome handler then runs. */
  settle(effect: string, performed: boolean): void {
    host.settle(effect, performed);
  }
}
