// Entity types and their handlers. Stored sends and timers refer to a handler by its name, so keep that.

import { z } from 'zod';

import { Context, type EntityType, type Handler, ReadingContext } from './context.js';
import { type DeclaredHandler, type Kind, type StateOptions, type Upgrade, declarations, declare } from './declarations.js';
import type { Effect, Outcome } from './services.js';

export interface Signature<Input extends z.ZodType, Result extends z.ZodType> {
  input: Input;
  /** Gives a type to `cx.call`, to tests and to the OpenAPI document. */
  result?: Result;
  upgrade?: Upgrade;
}

/** A send that its receiver has declined. */
export interface Bounced<Input> {
  /** Such as `account/bob`. */
  to: string;
  input: Input;
  reason: string;
}

type Run<Cx, Input, Result = unknown> = (cx: Cx, input: Input) => Result | Promise<Result>;
type Input<I extends z.ZodType> = Omit<Signature<I, never>, 'result'>;
type Named<Name extends string, K extends Kind, I extends z.ZodType, O extends z.ZodType = z.ZodUnknown> = Handler<Name, K, z.input<I>, z.output<O>>;
type Types = Pick<DeclaredHandler, 'input' | 'result' | 'upgrade' | 'effect'>;

function handler<Name extends string, K extends Kind>(of: EntityType<unknown, Name>, kind: K, name: string, declared: Types & Pick<DeclaredHandler, 'run'>) {
  return { index: declare(declarations.handlers, { ...declared, entity: of.index, kind, name }), entity: of.name, kind, name };
}

/** The fields of a state, and paths through them such as `card.last4`. */
type Path<State> = (keyof State & string) | `${keyof State & string}.${string}`;

export interface EntityOptions<State, Shared extends boolean> extends StateOptions {
  shared?: Shared;
  carried?: readonly (keyof State & string)[];
  indexes?: Record<string, readonly Path<State>[]>;
}

/** An entity type whose handlers are written in Rust, in the same worker. */
export class RustEntity<State, Name extends string, Shared extends boolean> implements EntityType<State, Name> {
  declare readonly types?: { state: State };

  constructor(
    readonly index: number,
    readonly name: Name,
    readonly shared: Shared,
  ) {}

  /** Names one of its public or internal handlers. */
  handler<I extends z.ZodType, O extends z.ZodType = z.ZodUnknown>(name: string, types: Signature<I, O>): Named<Name, 'internal', I, O> {
    return handler(this, 'internal', name, types);
  }

  posting<I extends z.ZodType>(name: string, types: Input<I>): Named<Name, 'posting', I> {
    return handler(this, 'posting', name, types);
  }
}

export class Entity<State, Name extends string, Shared extends boolean> implements EntityType<State, Name> {
  declare readonly types?: { state: State };

  constructor(
    readonly index: number,
    readonly name: Name,
    readonly shared: Shared,
  ) {}

  /** Adds a handler that clients, sends and calls may invoke. */
  public<I extends z.ZodType, O extends z.ZodType = z.ZodUnknown>(
    name: string,
    types: Signature<I, O>,
    run: Run<Context<this>, z.output<I>, NoInfer<z.output<O>>>,
  ): Named<Name, 'public', I, O> {
    return this.#add('public', name, types, run);
  }

  /** Adds a handler that only sends, calls and timers may invoke. */
  internal<I extends z.ZodType, O extends z.ZodType = z.ZodUnknown>(
    name: string,
    types: Signature<I, O>,
    run: Run<Context<this>, z.output<I>, NoInfer<z.output<O>>>,
  ): Named<Name, 'internal', I, O> {
    return this.#add('internal', name, types, run);
  }

  /** Adds a handler that only reads. Its state is frozen. */
  query<I extends z.ZodType, O extends z.ZodType = z.ZodUnknown>(
    name: string,
    types: Omit<Signature<I, O>, 'upgrade'>,
    run: Run<ReadingContext<this>, z.output<I>, NoInfer<z.output<O>>>,
  ): Named<Name, 'query', I, O> {
    const cx = new ReadingContext(this);
    return handler(this, 'query', name, { ...types, run: (input) => run(cx, input) });
  }

  /** Adds a handler that only `cx.post` may invoke. It must not decline. */
  posting<I extends z.ZodType>(name: string, types: Input<I>, run: Run<Context<this>, z.output<I>, void>): Named<Name, 'posting', I> {
    return this.#add('posting', name, types, run);
  }

  /** Adds a handler that hears that one of this entity's sends was declined. */
  bounce<I extends z.ZodType>(name: string, types: Input<I>, run: Run<Context<this>, Bounced<z.output<I>>>): Named<Name, 'bounce', I> {
    return this.#add('bounce', name, types, run);
  }

  /** Adds a handler that hears, once, whether an effect was performed. Its finding is never `unknown`. */
  outcome<V, Json>(name: string, of: Effect<V, Json>, run: Run<Context<this>, Outcome<V, Json>>): Handler<Name, 'outcome', V> {
    return this.#add('outcome', name, { input: of.input, effect: of.index }, run);
  }

  /** Adds a handler that makes up for an inline effect whose invocation never committed. */
  repair<V, Json>(name: string, of: Effect<V, Json>, run: Run<Context<this>, Outcome<V, Json>>): Handler<Name, 'repair', V> {
    return this.#add('repair', name, { input: of.input, effect: of.index }, run);
  }

  /** Lets callers delete these entities. The handler sees the state one last time, and declines if it must stay. */
  deletion(run: (cx: Context<this>) => void | Promise<void>): void {
    this.#add('deletion', '', { input: z.null() }, run);
  }

  #add<K extends Kind>(kind: K, name: string, types: Types, run: Run<Context<this>, never>) {
    // One context serves every invocation, as each finds all memory as it was when the program had loaded.
    const cx = new Context(this);
    return handler(this, kind, name, { ...types, run: (input) => run(cx, input) });
  }
}

function declareEntity(name: string, state: z.ZodType, options: StateOptions): number {
  if (declarations.entities.some((it) => it.name === name)) throw new Error(`two entity types are both called ${name}`);
  return declare(declarations.entities, { ...options, name, state });
}

/** A new entity's state is what the schema makes of `{}`, so give each field a default or make it optional. */
export function entity<State extends object, const Name extends string, const Shared extends boolean = false>(
  name: Name,
  state: z.ZodType<State>,
  options: EntityOptions<NoInfer<State>, Shared> = {},
): Entity<State, Name, Shared> {
  return new Entity(declareEntity(name, state, options), name, (options.shared ?? false) as Shared);
}

/** Names a type that the worker's Rust part serves. Its state and options matter only to `cx.shared`. */
export function rustEntity<const Name extends string, State extends object = object, const Shared extends boolean = false>(
  name: Name,
  state?: z.ZodType<State>,
  options: Pick<EntityOptions<NoInfer<State>, Shared>, 'schema' | 'shared' | 'migrate' | 'upgrade'> = {},
): RustEntity<State, Name, Shared> {
  return new RustEntity(declareEntity(name, state ?? z.object({}), options), name, (options.shared ?? false) as Shared);
}
