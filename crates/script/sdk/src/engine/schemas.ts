// What the worker needs of a zod schema: a parser, the places of its bigints, and its JSON Schema.

import { z } from 'zod';

type Schema = z.core.$ZodType;

/** Where a schema has its integers. The worker's `json/mod.rs` reads it. */
export interface Shape {
  bigint?: true;
  number?: true;
  fields?: Record<string, Shape>;
  rest?: Shape;
}

const INSTEAD: Record<string, string> = {
  date: 'use a number or z.iso.datetime()',
  map: 'use z.record()',
  set: 'use z.array()',
  pipe: 'convert the value in the handler',
  transform: 'convert the value in the handler',
  undefined: 'use z.null()',
  void: 'use z.null(), or leave `result` out',
};

/** Throws unless a value of this schema is what its JSON reads back as. */
export function shapeOf(schema: Schema, what: string, path = '', above: Schema[] = []): Shape {
  const refuse = (why: string): never => {
    throw new Error(`${what}${path && `, at \`${path.slice(1)}\`,`} ${why}`);
  };
  if (above.includes(schema)) refuse('holds itself; use z.unknown() there');
  if (above.length > 256) refuse('nests too deep');
  const inner = (it: Schema, step = '') => shapeOf(it, what, path + step, [...above, schema]);
  const fields = (of: [string, Schema][]) => Object.fromEntries(of.map(([name, it]) => [name, inner(it, `.${name}`)]));
  const rest = (it?: Schema | null) => (it && it._zod.def.type !== 'never' ? { rest: inner(it, '.*') } : {});
  const either = (shapes: Shape[]) => shapes.reduce((a, b) => merge(a, b, refuse), {});
  const ofValue = (it: unknown): Shape => (typeof it === 'bigint' ? { bigint: true } : typeof it === 'number' ? { number: true } : {});

  const { def } = (schema as z.core.$ZodTypes)._zod;
  switch (def.type) {
    case 'string':
    case 'template_literal':
    case 'boolean':
    case 'null':
    case 'never':
    case 'any':
    case 'unknown':
      return {};
    case 'bigint':
      return { bigint: true };
    case 'number':
      return { number: true };
    case 'literal':
      return either(def.values.map(ofValue));
    case 'enum':
      return either(Object.values(def.entries).map(ofValue));
    case 'object':
      return { fields: fields(Object.entries(def.shape)), ...rest(def.catchall) };
    case 'tuple':
      return { fields: fields(Object.entries(def.items)), ...rest(def.rest) };
    case 'array':
      return rest(def.element);
    case 'record':
      return rest(def.valueType);
    case 'union':
      return either(def.options.map((it) => inner(it)));
    case 'intersection':
      return either([inner(def.left), inner(def.right)]);
    case 'lazy':
      return inner(def.getter());
    case 'optional':
    case 'nullable':
    case 'nonoptional':
    case 'default':
    case 'prefault':
    case 'catch':
    case 'readonly':
      return inner(def.innerType);
    default:
      return refuse(`has a ${def.type === 'pipe' ? 'transform' : def.type}, which JSON cannot hold; ${INSTEAD[def.type] ?? 'use plain data'}`);
  }
}

function merge(a: Shape, b: Shape, refuse: (why: string) => never): Shape {
  if ((a.bigint && b.number) || (a.number && b.bigint)) refuse('may have a number or a bigint in one place, and JSON writes both alike');
  const names = Object.keys({ ...a.fields, ...b.fields });
  const field = (of: Shape, name: string) => (of.fields && Object.hasOwn(of.fields, name) ? of.fields[name] : of.rest) ?? {};
  const fields = Object.fromEntries(names.map((name) => [name, merge(field(a, name), field(b, name), refuse)]));
  return { ...a, ...b, fields, ...(a.rest && b.rest && { rest: merge(a.rest, b.rest, refuse) }) };
}

export function parserOf(schema: z.ZodType): (value: unknown) => unknown {
  // What zod builds at a schema's first uses would otherwise be built again for every invocation.
  const compiled = z.compile(schema);
  return compiled.parse.bind(compiled);
}

/** Names the first few fields that did not fit, if that is why a parser has thrown. */
export function explain(thrown: unknown): string | undefined {
  const line = ({ path, message }: z.core.$ZodIssue) => (path.length > 0 ? `${z.core.toDotPath(path)}: ${message}` : message);
  return thrown instanceof z.ZodError ? thrown.issues.slice(0, 3).map(line).join('; ') : undefined;
}

/** Zod copies its document with `JSON.stringify`, so a bound goes through as a text that starts with this. */
const BOUND = '\0bigint:';

/** A `bigint` is a plain integer. The schema refers to no other, as it is embedded in the OpenAPI document. */
export function jsonSchemaOf(schema: z.ZodType, io: 'input' | 'output'): unknown {
  const document = z.toJSONSchema(schema, {
    io,
    unrepresentable: 'any',
    override({ zodSchema, jsonSchema }) {
      if (zodSchema instanceof z.ZodBigInt) Object.assign(jsonSchema, { type: 'integer', ...boundsOf(zodSchema) });
    },
  });
  const inline = (part: unknown): unknown => {
    if (typeof part === 'string' && part.startsWith(BOUND)) return BigInt(part.slice(BOUND.length));
    if (typeof part === 'number' && Math.abs(part) > Number.MAX_SAFE_INTEGER) return undefined;
    if (typeof part !== 'object' || part === null) return part;
    if (Array.isArray(part)) return part.map(inline);
    const { $ref, ...own } = part as { $ref?: unknown };
    const whole = typeof $ref === 'string' ? { ...(inline(document.$defs?.[$ref.replace('#/$defs/', '')]) as object), ...own } : part;
    return Object.fromEntries(Object.entries(whole).map(([name, it]) => [name, inline(it)]));
  };
  return inline({ ...document, $schema: undefined, $defs: undefined });
}

function boundsOf(schema: z.ZodBigInt): { minimum?: string; maximum?: string } {
  const checks = (schema.def.checks ?? []).map((it) => (it as z.core.$ZodChecks)._zod.def);
  const lows = checks.flatMap((it) => (it.check === 'greater_than' ? BigInt(it.value as bigint) + (it.inclusive ? 0n : 1n) : []));
  const highs = checks.flatMap((it) => (it.check === 'less_than' ? BigInt(it.value as bigint) - (it.inclusive ? 0n : 1n) : []));
  return {
    ...(lows.length > 0 && { minimum: `${BOUND}${lows.reduce((a, b) => (a > b ? a : b))}` }),
    ...(highs.length > 0 && { maximum: `${BOUND}${highs.reduce((a, b) => (a < b ? a : b))}` }),
  };
}
