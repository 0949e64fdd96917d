// Handlers that misbehave in the ways that JavaScript allows.

import { type Context, decline, entity } from '@twinrun/sdk';
import { z } from 'zod';

export const probe = entity('probe', z.object({ count: z.number().default(0), extra: z.unknown().optional() }));
type Cx = Context<typeof probe>;

const on = (name: string, run: (cx: Cx) => unknown) => probe.public(name, { input: z.null() }, run);
const global = globalThis as unknown as Record<string, (...parts: unknown[]) => unknown>;

export const bump = on('bump', async (cx) => ++(await cx.state()).count);

let counter = 0;
const cache = new Map<string, number>();
const { random } = Math;

/** These must commit, with copies that agree. */
export const sound = {
  leak: on('leak', (cx) => {
    const patched = Array.prototype as unknown as { seen?: number };
    cache.set(cx.key, ++counter);
    patched.seen = (patched.seen ?? 0) + 1;
    return [counter, cache.size, patched.seen];
  }),
  clock: on('clock', () => [Date.now(), new Date().toString(), new Date(2030, 5, 1).toISOString(), Date()]),
  random: on('random', () => [Math.random(), random(), crypto.randomUUID()]),
  math: on('math', () => [Math.sin, Math.exp, Math.log, (it: number) => (1 + it / 100) ** 365].map((of) => of(Math.random()))),
  depth: on('depth', () => {
    let depth = 0;
    const down = (): number => (depth++, down() + 1);
    try {
      return down();
    } catch {
      return depth;
    }
  }),
  weak: on('weak', async () => {
    const cycle: { self?: unknown } = {};
    cycle.self = cycle;
    const refs = [new WeakRef({}), new WeakRef(cycle)];
    await Promise.resolve();
    return refs.map((it) => it.deref() !== undefined);
  }),
  order: on('order', async (cx) => {
    const order: number[] = [];
    const hops = async (count: number): Promise<void> => (count > 0 ? hops(await Promise.resolve(count - 1)) : undefined);
    await Promise.all([0, 1, 2, 3].map((at) => (at === 2 ? cx.state() : hops(cx.randomRange(0, 4))).then(() => order.push(at))));
    return [order, ++counter];
  }),
  race: on('race', async (cx) => {
    const order: number[] = [];
    await Promise.all([3, 1, 2].map((ms, at) => cx.sleep(ms).then(() => order.push(at, ++counter))));
    const racers = [cx.sleep(2).then(() => 'a'), cx.sleep(2).then(() => 'b')];
    const [winner] = await Promise.all([Promise.race(racers), ...racers]);
    return [order, winner];
  }),
};

export const web = on('web', async () => {
  const url = new URL('../b?q=a+%26&r=1#top', 'https://EXAMPLE.com:8443/x/y/z');
  const query = new URLSearchParams({ name: 'a&b c' });
  query.set('é', '1');
  const hash = new Uint8Array(await crypto.subtle.digest('SHA-256', new TextEncoder().encode('abc')));
  const text = new TextDecoder().decode(new TextEncoder().encode('€\ud800'));
  return [url.href, url.port, url.searchParams.get('q'), String(query), btoa(String.fromCharCode(...hash)), text, structuredClone({ a: [1n] })];
});

function feeOf(payment: { tariff?: { rate: number } }): number {
  return (payment.tariff as { rate: number }).rate;
}

function spin(): never {
  for (;;) {
    try {
      for (;;) counter++;
    } catch {
      counter = 0;
    }
  }
}

const store = (name: string, change: (state: Record<string, unknown>) => unknown) => on(name, async (cx) => void change(await cx.state()));

/** These must fail, and write nothing. */
export const faulty = {
  thrown: on('thrown', () => feeOf({})),
  loop: on('loop', () => void spin()),
  promiseLoop: on('promise_loop', async () => {
    for (;;) await Promise.resolve();
  }),
  caughtLoop: on('caught_loop', () => {
    for (;;) void new Promise(spin);
  }),
  costlyLoop: on('costly_loop', () => {
    for (;;) counter += new Uint8Array(1 << 20).length;
  }),
  busyWait: on('busy_wait', () => {
    const until = Date.now() + 10;
    while (Date.now() < until);
  }),
  regex: on('regex', () => /^(a+)+$/.test(`${'a'.repeat(60)}b`)),
  memory: on('memory', () => {
    const all: unknown[] = [];
    try {
      for (;;) all.push(new Array(1000).fill(0));
    } catch {
      return 'survived';
    }
  }),
  smallMemory: on('small_memory', () => {
    for (let list = {}; ; ) list = { list, text: `${counter++}` };
  }),
  overflow: on('overflow', function down(cx): Promise<unknown> {
    return (async () => await down(cx))();
  }),
  never: on('never', () => new Promise(() => undefined)),
  floating: on('floating', async (cx) => {
    void Promise.reject(new Error('lost'));
    (await cx.state()).count++;
  }),
  unawaitedCall: on('unawaited_call', (cx) => void cx.call('other', bump, null)),
  unawaitedState: on('unawaited_state', (cx) => void cx.state().then((state) => state.count++)),
  fetch: on('fetch', () => {
    try {
      return global.fetch?.('http://localhost');
    } catch {
      return 'survived';
    }
  }),
  timer: on('timer', () => global.setTimeout?.(() => undefined)),
  lateDeclaration: on('late_declaration', () => entity('late', z.object({}))),
  undefinedKey: on('undefined_key', (cx) => cx.send(undefined as unknown as string, bump, null)),
  map: store('map', (state) => (state.extra = { seen: new Map([[1, 2]]) })),
  misspelt: store('misspelt', (state) => (state.cuont = 1)),
  rounded: store('rounded', (state) => (state.count = 2 ** 53 + 2)),
  notANumber: store('not_a_number', (state) => (state.extra = [NaN])),
  mistyped: store('mistyped', (state) => (state.count = '1')),
  strayBigint: store('stray_bigint', (state) => (state.extra = 5n)),
  cycle: store('cycle', (state) => (state.extra = state)),
  vast: store('vast', (state) => (state.extra = Array.from({ length: 50 }).reduce((half) => [half, half], 0))),
};

export const swallow = on('swallow', async (cx) => {
  (await cx.state()).count++;
  try {
    decline('final');
  } catch {
    return 'swallowed';
  }
});

export const changeInQuery = probe.query('change', { input: z.null() }, async (cx) => ((await cx.state()) as { count: number }).count++);
