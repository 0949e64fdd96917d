// The web's globals that only compute. `globals.d.ts` declares them.

import * as host from '../host.js';

type Bytes = ArrayBuffer | ArrayBufferView;

const bytesOf = (it: Bytes) => (ArrayBuffer.isView(it) ? new Uint8Array(it.buffer, it.byteOffset, it.byteLength) : new Uint8Array(it));

function show(value: unknown): string {
  if (typeof value !== 'object' || value === null || value instanceof Error) return String(value);
  try {
    return JSON.stringify(value, (_, it: unknown) => (typeof it === 'bigint' ? `${it}n` : it));
  } catch {
    return '(an object that holds itself)';
  }
}

const log = (...parts: unknown[]) => host.log(parts.map(show).join(' '));

export const console = { log, debug: log, info: log, warn: log, error: log };

export class TextEncoder {
  readonly encoding = 'utf-8';

  encode(text = ''): Uint8Array {
    return host.encodeText(wellFormed(text));
  }
}

export class TextDecoder {
  readonly encoding = 'utf-8';
  readonly fatal: boolean;

  constructor(label = 'utf-8', { fatal = false } = {}) {
    if (!/^utf-?8$/i.test(label)) throw new RangeError('only UTF-8 can be decoded');
    this.fatal = fatal;
  }

  decode(bytes: Bytes = new Uint8Array()): string {
    const text = host.decodeText(bytesOf(bytes), this.fatal);
    if (text === undefined) throw new TypeError('the bytes are not UTF-8');
    return text.replace(/^\uFEFF/, '');
  }
}

const wellFormed = (text: unknown) => String(text).replace(/\p{Surrogate}/gu, '\uFFFD');

export class URLSearchParams {
  #pairs: [string, string][] = [];

  constructor(from: string | Iterable<[string, string]> | Record<string, string> = '') {
    const pairs = typeof from === 'string' ? host.parseQuery(from.replace(/^\?/, '')) : Symbol.iterator in from ? from : Object.entries(from);
    for (const [name, value] of pairs) this.append(name, value);
  }

  append(name: string, value: string): void {
    this.#change([...this.#pairs, [wellFormed(name), wellFormed(value)]]);
  }

  set(name: string, value: string): void {
    const first = this.#pairs.findIndex(([it]) => it === name);
    if (first < 0) return this.append(name, value);
    this.#change(this.#pairs.with(first, [name, wellFormed(value)]).filter(([it], at) => it !== name || at === first));
  }

  delete(name: string): void {
    this.#change(this.#pairs.filter(([it]) => it !== name));
  }

  get(name: string): string | null {
    return this.getAll(name)[0] ?? null;
  }

  getAll(name: string): string[] {
    return this.#pairs.filter(([it]) => it === name).map(([, value]) => value);
  }

  has(name: string): boolean {
    return this.get(name) !== null;
  }

  [Symbol.iterator](): Iterator<[string, string]> {
    return this.#pairs.values();
  }

  toString(): string {
    return host.writeQuery(this.#pairs);
  }

  #change(pairs: [string, string][]): void {
    if (Object.isFrozen(this)) throw new TypeError('a URL cannot be changed; make a new one');
    this.#pairs = pairs;
  }
}

/** It is frozen, so that a change throws and is not lost. */
export class URL {
  declare readonly href: string;
  readonly searchParams: URLSearchParams;

  constructor(url: string | URL, base?: string | URL) {
    const parts = host.parseUrl(String(url), base?.toString());
    if (!parts) throw new TypeError('Invalid URL');
    this.searchParams = new URLSearchParams(parts.search);
    Object.freeze(this.searchParams);
    Object.freeze(Object.assign(this, parts));
  }

  static canParse(url: string | URL, base?: string | URL): boolean {
    return host.parseUrl(String(url), base?.toString()) !== undefined;
  }

  toString(): string {
    return this.href;
  }

  toJSON(): string {
    return this.href;
  }
}

function getRandomValues<T extends ArrayBufferView>(array: T): T {
  const bytes = bytesOf(array);
  for (let at = 0, word = 0; at < bytes.length; at++, word >>>= 8) {
    if (at % 4 === 0) word = host.randomBelow(2 ** 32);
    bytes[at] = word;
  }
  return array;
}

export const crypto = {
  getRandomValues,
  randomUUID(): string {
    const marked = getRandomValues(new Uint8Array(16)).map((it, at) => (at === 6 ? (it & 0x0f) | 0x40 : at === 8 ? (it & 0x3f) | 0x80 : it));
    const digits = Array.from(marked, (it) => it.toString(16).padStart(2, '0')).join('');
    return digits.replace(/(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-');
  },
  subtle: {
    digest(algorithm: string, data: Bytes): Promise<ArrayBuffer> {
      const hash = host.digest(algorithm.toUpperCase(), bytesOf(data));
      return hash ? Promise.resolve(hash.buffer) : Promise.reject(new Error('only SHA-256, SHA-384 and SHA-512 exist'));
    },
  },
};

/** Copies plain data, which is all that a state can hold. */
export function structuredClone<T>(value: T): T {
  if (typeof value !== 'object' || value === null) return value;
  if (Array.isArray(value)) return value.map(structuredClone) as T;
  if (Object.getPrototypeOf(value) !== Object.prototype) throw new TypeError('structuredClone copies only plain objects and arrays');
  return Object.fromEntries(Object.entries(value).map(([name, it]) => [name, structuredClone(it)])) as T;
}
