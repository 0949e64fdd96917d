// JSON in which no number is rounded, and no value is dropped in silence.

import { compareNumber, isInteger, LosslessNumber, parse, stringify } from 'lossless-json';

/**
 * Every number that a `number` cannot hold has this many digits, or an exponent of this many. It must be
 * where a value can begin, or each card number and many a UUID would take the slow parser.
 */
const LONG_NUMBER = /(?:^|[:,[])\s*-?(?:[\d.]{16}|[\d.]+e[+-]?\d{3})/i;
const [QUOTE, BACKSLASH, COLON, COMMA, OPEN_OBJECT, OPEN_ARRAY, CLOSE_OBJECT, CLOSE_ARRAY] = Buffer.from('"\\:,{[}]');

export function decode(text: string): unknown {
  return LONG_NUMBER.test(text) ? parse(text, null, exactNumber) : JSON.parse(text);
}

function exactNumber(digits: string): number | bigint | LosslessNumber {
  const rounded = Number(digits);
  if (isInteger(digits)) return Number.isSafeInteger(rounded) ? rounded : BigInt(digits);
  return Number.isFinite(rounded) && compareNumber(digits, String(rounded)) === 0 ? rounded : new LosslessNumber(digits);
}

/** The value of one member of a JSON object, exactly as `text` has it. */
export function memberText(text: string, name: string): string {
  let depth = 0, start = 0, lastString = 0;
  for (let at = 0; at < text.length; at++) {
    const code = text.charCodeAt(at);
    if (code === QUOTE) {
      for (lastString = at++; at < text.length && text.charCodeAt(at) !== QUOTE; ) at += text.charCodeAt(at) === BACKSLASH ? 2 : 1;
    } else if (depth === 1 && start > 0 && (code === COMMA || code === CLOSE_OBJECT)) return text.slice(start, at).trim();
    else if (depth === 1 && code === COLON && text.startsWith(`"${name}"`, lastString)) start = at + 1;
    else if (code === OPEN_OBJECT || code === OPEN_ARRAY) depth += 1;
    else if (code === CLOSE_OBJECT || code === CLOSE_ARRAY) depth -= 1;
  }
  throw new RangeError(`the answer has no ${name}`);
}

export function encode(value: unknown): string {
  const text = stringify(value, (_, part) => plain(part));
  if (text === undefined) throw new TypeError('the body has no JSON form');
  return text;
}

function plain(part: unknown): unknown {
  if (typeof part === 'number' && !(Math.abs(part) <= Number.MAX_SAFE_INTEGER)) {
    throw new RangeError(`the number ${part} may not be exact; give an integer over 2^53 as a bigint`);
  }
  if (typeof part !== 'object' || part === null) return part;
  // `lossless-json` would call it after this check, where `JSON.stringify` calls it before.
  if ('toJSON' in part && typeof part.toJSON === 'function') {
    const json = (part.toJSON as () => unknown).call(part);
    // A handler would take that null for no date at all.
    if (json === null && isInvalidDate(part)) throw new RangeError('an invalid date has no JSON form');
    return plain(json);
  }
  if (Array.isArray(part)) return part;
  if (part instanceof Map) return fields(part);
  if (part instanceof Set) return [...(part as Set<unknown>)];
  // Built-in objects such as promises and typed arrays would be written as `{}`, or as their indices.
  const kind = Object.prototype.toString.call(part).slice('[object '.length, -1);
  if (kind !== 'Object') throw new TypeError(`a value of the type ${kind} has no JSON form`);
  return part;
}

/** The dates of libraries such as Luxon and Day.js are not `Date`s, and their value is NaN too. */
function isInvalidDate(part: object): boolean {
  try {
    return Number.isNaN(part.valueOf());
  } catch {
    // Temporal's types and strict decimals refuse to be numbers.
    return false;
  }
}

function fields(map: Map<unknown, unknown>): object {
  const isName = (key: unknown) => typeof key === 'string' || typeof key === 'bigint' || Number.isSafeInteger(key);
  const object = Object.fromEntries(map as Map<string, unknown>);
  if (![...map.keys()].every(isName) || Object.keys(object).length < map.size) {
    throw new TypeError('the keys of a Map must be strings or integers, and differ as text');
  }
  return object;
}
