// What the worker calls. The bundler runs this before any of the program's own modules.

import './globals.js';

import type { z } from 'zod';

import { declarations } from '../declarations.js';
import { Declined, Unavailable } from '../endings.js';
import { type Exported, describe } from './describe.js';
import { explain, parserOf } from './schemas.js';

/** Raise this with `INTERFACE` in the worker's `package.rs`. */
const INTERFACE = 1;

function freeze(value: unknown): unknown {
  if (typeof value === 'object' && value !== null) Object.values(Object.freeze(value)).forEach(freeze);
  return value;
}

function endingOf(thrown: unknown): string | undefined {
  if (thrown instanceof Declined) return 'decline';
  return thrown instanceof Unavailable ? 'retry' : undefined;
}

/** Gives the worker's functions. The first ones are in the order of `Export` in its `exports.rs`. */
function finishLoading(workers: number): Exported[] {
  if (workers !== INTERFACE) throw new Error('@twinrun/sdk is of another version than this program; run `twinrun sdk`');
  Object.values(declarations).forEach(Object.freeze);
  const functions: Exported[] = [
    () => manifest(),
    BigInt,
    freeze,
    (reason: string) => new Declined(reason),
    (cause: string) => new Unavailable(cause),
    endingOf,
    explain,
  ];
  const place = (it: Exported) => functions.push(it) - 1;
  const parsers = new Map<z.ZodType, number>();
  const manifest = describe(place, (schema) => {
    if (!parsers.has(schema)) parsers.set(schema, place(parserOf(schema)));
    return parsers.get(schema) as number;
  });
  return functions;
}

Object.assign(globalThis, { __finishLoading: finishLoading });
