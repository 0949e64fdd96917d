// JSON in which no integer is rounded.

import { isInteger, parse, stringify } from 'lossless-json';

export function decode(text: string): unknown {
  const number = (digits: string) => (isInteger(digits) && !Number.isSafeInteger(Number(digits)) ? BigInt(digits) : Number(digits));
  return parse(text, null, number);
}

export function encode(value: unknown): string {
  const text = stringify(value, (_, part) => {
    if (typeof part === 'number' && !(Math.abs(part) <= Number.MAX_SAFE_INTEGER)) {
      throw new RangeError(`the number ${part} may not be exact; give an integer over 2^53 as a bigint`);
    }
    return part;
  });
  if (text === undefined) throw new TypeError('the body has no JSON form');
  return text;
}
