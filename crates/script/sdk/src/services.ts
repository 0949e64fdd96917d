// Typed reads of, and changes to, outside services.

import type { z } from 'zod';

import { type Upgrade, declarations, declare } from './declarations.js';
import { interpreting } from './endings.js';

/** The worker adds the service's address and its credentials. */
export interface Request {
  /** GET for a lookup and POST for an effect, unless it is given. */
  method?: string;
  path: string;
  /** Each is escaped, and appended to the path. */
  segments?: readonly (string | number | bigint)[];
  /** Each is escaped. One that is `undefined` is left out. */
  query?: Record<string, string | number | bigint | boolean | undefined>;
  /** They are recorded, so credentials belong in the worker's file of services instead. */
  headers?: Record<string, string | undefined>;
  json?: unknown;
  /** In place of `json`. */
  body?: { type: string; content: string | Uint8Array };
}

export interface Answer<Json = unknown> {
  status: number;
  /** By their names in lower case. */
  headers: Record<string, string>;
  text: string;
  /** `undefined` unless the body is JSON that fits the schema `answer`. */
  json: Json | undefined;
}

/** `unknown` means that it may have happened. */
export type Finding = 'performed' | 'refused' | 'unknown';

export interface Outcome<E, Json = unknown> {
  effect: E;
  finding: Finding;
  /** Absent if there was no readable answer, as when an operator or a lookup settled the effect. */
  answer?: Answer<Json>;
}

export interface LookupOptions<Question, Json, Output> {
  /** In milliseconds. The default is 5 seconds. */
  timeout?: number;
  answer?: z.ZodType<Json>;
  request: (question: Question) => Request;
  /** Every copy runs this on the one recorded answer. Call `retry` if that is of no use. */
  interpret: (answer: Answer<NoInfer<Json>>) => Output;
}

export interface EffectOptions<E, Json> {
  /** With no answer after so many milliseconds, the effect is unknown. The default is 30 seconds. */
  timeout?: number;
  /** The value is stored with the effect, and handed back in its outcome. */
  input: z.ZodType<E>;
  answer?: z.ZodType<Json>;
  upgrade?: Upgrade;
  request: (effect: NoInfer<E>) => Request;
  /**
   * What an answer proves. Anything short of proof, such as a 500, must be `unknown`.
   * `try_later` has the request sent again, so a wrong one performs the effect twice.
   */
  judge: (answer: Answer<NoInfer<Json>>) => Finding | 'try_later';
  /** A request that only reads, and asks what became of an unknown effect. `key` is its `Idempotency-Key`. */
  lookup?: (effect: NoInfer<E>, key: string) => Request;
  /** What the answer to `lookup` proves. "Not found" is `unknown`, as the request may still wait in a queue. */
  judgeLookup?: (effect: NoInfer<E>, answer: Answer<NoInfer<Json>>) => Finding;
}

export interface Lookup<Question, Output> {
  readonly index: number;
  readonly request: (question: Question) => Request;
  readonly interpret: (answer: never) => Output;
}

export interface Effect<E, Json> extends Readonly<EffectOptions<E, Json>> {
  readonly index: number;
}

/** A question to a service that changes nothing, and so may be asked again. */
export function lookup<Question, Output, Json = unknown>(service: string, options: LookupOptions<Question, Json, Output>): Lookup<Question, Output> {
  const interpret = (answer: Answer<Json>) => interpreting(() => options.interpret(answer));
  return { request: options.request, interpret, index: declare(declarations.lookups, { ...options, service, interpret }) };
}

/** A change to the outside world, which happens at most once. */
export function effect<E, Json = unknown>(service: string, options: EffectOptions<E, Json>): Effect<E, Json> {
  if (!options.lookup !== !options.judgeLookup) throw new Error(`an effect on ${service} needs both of lookup and judgeLookup, or neither`);
  return { ...options, index: declare(declarations.effects, { ...options, service }) };
}
