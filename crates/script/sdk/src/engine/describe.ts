// Writes the manifest that the worker's `manifest.rs` reads.

import { z } from 'zod';

import { type DeclaredHandler, type Upgrade, declarations } from '../declarations.js';
import { jsonSchemaOf, shapeOf } from './schemas.js';

export type Exported = (...parts: never[]) => unknown;

const ANY = z.unknown();

/** Each thread's engine needs the places of the functions, and only the first needs the rest, which is deferred. */
export function describe(place: (it: Exported) => number, placeParser: (schema: z.ZodType) => number): () => unknown {
  const placeAny = (it?: Exported) => it && place(it);
  const form = (what: string, schema: z.ZodType, upgrade?: Upgrade) => {
    const shape = shapeOf(schema, what);
    return { shape, parse: placeParser(schema), upgrade: placeAny(upgrade) };
  };
  const timeout = (service: string, time?: number) => {
    if (time === undefined || (Number.isSafeInteger(time) && time > 0)) return time;
    throw new Error(`a timeout for ${service} is not a whole number of milliseconds`);
  };

  const entities = declarations.entities.map(({ name, state, schema = 1, shared = false, carried = [], indexes = {}, migrate, upgrade }) => {
    if (!Number.isInteger(schema) || schema < 0 || schema >= 2 ** 32) throw new Error(`the schema of ${name} is not a whole number`);
    const fields = state instanceof z.ZodObject && (state.def.catchall?._zod.def.type ?? 'never') === 'never' ? Object.keys(state.shape) : undefined;
    return { name, schema, shared, carried, indexes, fields, state: form(`the state of ${name}`, state, upgrade), migrate: placeAny(migrate) };
  });
  const handlers = declarations.handlers.map(({ entity, name, kind, input, result, upgrade, effect, run }) => ({
    entity,
    name,
    kind,
    effect,
    input: form(`the input of ${name}`, input, upgrade),
    result: result && form(`the result of ${name}`, result),
    run: placeAny(run),
  }));
  const lookups = declarations.lookups.map(({ service, answer = ANY, ...it }) => ({
    service,
    timeout: timeout(service, it.timeout),
    answer: form(`an answer of ${service}`, answer),
    interpret: place(it.interpret),
  }));
  const effects = declarations.effects.map(({ service, answer = ANY, ...it }) => ({
    service,
    timeout: timeout(service, it.timeout),
    input: form(`an effect on ${service}`, it.input, it.upgrade),
    answer: form(`an answer of ${service}`, answer),
    judge: place(it.judge),
    lookup: placeAny(it.lookup),
    judgeLookup: placeAny(it.judgeLookup),
  }));
  return () => ({ entities, lookups, effects, handlers: declarations.handlers.map((it, index) => ({ ...handlers[index], schemas: schemasOf(it) })) });
}

function schemasOf({ kind, input, result = ANY }: DeclaredHandler) {
  return kind === 'public' || kind === 'query' ? { input: jsonSchemaOf(input, 'input'), result: jsonSchemaOf(result, 'output') } : undefined;
}
