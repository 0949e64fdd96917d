// The worker's calls. Every rule is on its side, so this package only gives them types.

type Host = (op: string | number, ...rest: unknown[]) => unknown;

const host = (globalThis as { __host?: Host }).__host;

/** False in Node, where tests import handlers for their names and types. */
export const isInWorker = host !== undefined;

function op<Call>(name: string): Call {
  const outside = () => {
    throw new Error('a handler runs only in a worker; invoke it with a TestKit');
  };
  return (host ? host.bind(undefined, host(name) as number) : outside) as Call;
}

export const log = op<(line: string) => void>('log');
export const fail = op<(why: string) => never>('fail');
export const keyFault = op<(key: unknown) => string | undefined>('keyFault');
export const encodeText = op<(text: string) => Uint8Array<ArrayBuffer>>('encodeText');
export const decodeText = op<(bytes: Uint8Array, isStrict: boolean) => string | undefined>('decodeText');
export const digest = op<(algorithm: string, bytes: Uint8Array) => Uint8Array<ArrayBuffer> | undefined>('digest');
export const parseUrl = op<(url: string, base?: string) => { href: string; search: string } | undefined>('parseUrl');
export const parseQuery = op<(query: string) => [string, string][]>('parseQuery');
export const writeQuery = op<(pairs: [string, string][]) => string>('writeQuery');

// Handlers, entity types, lookups and effects are passed by their places in `declarations`.
export const end = op<(ending: 'decline' | 'retry' | 'bad_request', message: string) => never>('end');
/** The handler may still decline, and fails if it returns. */
export const barCommit = op<(why: string) => void>('barCommit');
export const key = op<() => string>('key');
export const idempotencyKey = op<() => string | undefined>('idempotencyKey');
export const caller = op<() => string | undefined>('caller');
/** In microseconds. Every other time is in milliseconds. */
export const now = op<() => number>('now');
export const random = op<() => number>('random');
export const randomBelow = op<(limit: number) => number>('randomBelow');
export const emit = op<(event: unknown) => void>('emit');
export const state = op<<S>() => Promise<S>>('state');
export const shared = op<<S>(entity: number, key: string) => Promise<S>>('shared');
export const send = op<(to: number, key: string, input: unknown, bounce?: number, after?: number, at?: number) => void>('send');
export const post = op<(to: number, key: string, input: unknown) => void>('post');
export const sendAfter = op<(to: number, delay: number, input: unknown) => string>('sendAfter');
export const sendAt = op<(to: number, time: number, input: unknown) => string>('sendAt');
export const cancel = op<(timer: string) => void>('cancel');
export const call = op<<O>(to: number, key: string, input: unknown) => Promise<O>>('call');
export const lookup = op<<O>(lookup: number, request: unknown) => Promise<O>>('lookup');
export const effect = op<(effect: number, value: unknown, request: unknown, onOutcome: number) => void>('effect');
export const effectNow = op<<O>(effect: number, value: unknown, request: unknown, onLate: number, onOrphan: number) => Promise<O>>('effectNow');
export const nextEffectId = op<() => string>('nextEffectId');
export const settle = op<(effect: string, performed: boolean) => void>('settle');
export const sleep = op<(time: number) => Promise<void>>('sleep');
export const timeOut = op<(time: number) => Promise<void>>('timeOut');
export const withdraw = op<(sleep: Promise<void>, timed: Promise<unknown>) => void>('withdraw');
