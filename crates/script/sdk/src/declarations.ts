// All that a program declares as it loads, with its types erased.

import type { z } from 'zod';

export type Kind = 'public' | 'internal' | 'query' | 'posting' | 'bounce' | 'outcome' | 'repair' | 'deletion';

/** Rewrites stored JSON that the schema cannot read whole. Every integer in it is a `bigint`. */
// eslint-disable-next-line @typescript-eslint/no-explicit-any -- it has the shape of some earlier build
export type Upgrade = (stored: any) => unknown;

export interface StateOptions {
  /** Raise this whenever the stored shape changes, except by a new carried field. The first is 1. */
  schema?: number;
  /** Lets any handler read these entities with `cx.shared`. */
  shared?: boolean;
  /** Top-level fields that other builds of this schema may lack, and then write back unchanged. */
  carried?: readonly string[];
  /** The stored fields by which callers can find these entities, under each index's name. */
  indexes?: Record<string, readonly string[]>;
  /** Converts state of the earlier schema `from`. Every integer in it is a `bigint`. */
  // eslint-disable-next-line @typescript-eslint/no-explicit-any -- as for `Upgrade`
  migrate?: (stored: any, from: number) => unknown;
  upgrade?: Upgrade;
}

export interface DeclaredEntity extends StateOptions {
  name: string;
  state: z.ZodType;
}

export interface DeclaredHandler {
  entity: number;
  name: string;
  kind: Kind;
  input: z.ZodType;
  result?: z.ZodType | undefined;
  upgrade?: Upgrade | undefined;
  effect?: number;
  /** Absent if the handler is written in Rust. */
  run?: (input: never) => unknown;
}

export interface DeclaredLookup {
  service: string;
  timeout?: number;
  answer?: z.ZodType;
  interpret: (answer: never) => unknown;
}

export interface DeclaredEffect {
  service: string;
  timeout?: number;
  input: z.ZodType;
  answer?: z.ZodType;
  upgrade?: Upgrade;
  judge: (answer: never) => string;
  lookup?: (effect: never, key: string) => unknown;
  judgeLookup?: (effect: never, answer: never) => string;
}

export const declarations = {
  entities: [] as DeclaredEntity[],
  handlers: [] as DeclaredHandler[],
  lookups: [] as DeclaredLookup[],
  effects: [] as DeclaredEffect[],
};

/** Gives the declaration's place. The lists are frozen once the program has loaded. */
export function declare<T>(list: T[], declaration: T): number {
  if (Object.isFrozen(list)) throw new Error('declare entities, handlers, lookups and effects at the top of a module');
  return list.push(declaration) - 1;
}
