// Concurrent calls travel together, and each still has its own outcome.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { Client, Declined } from 'twinrun';

import { client, newAccount, token, urls } from './cluster.js';
import { answerWith, type Fault, faulty, holding } from './proxy.js';

const AMOUNTS = [1, 2, 3];
const deposits = (from: Client, account: string, timeoutMs?: number) => AMOUNTS.map((amount) => from.invoke(`${account}-${amount}`, 'deposit', { amount }, { key: 'k', timeoutMs }));
const changing = (change: (lines: string) => string): Fault => async (request) => new Response(change(await (await fetch(request)).text()));

test('each call of a batch has its own outcome', async (t) => {
  const [empty, key, amount] = [newAccount(), ' "a/b\\ é😀\u2028 ', 2n ** 53n + 1n];
  const [account, seen] = [empty + key, [] as unknown[]];
  const paid = await client.invoke(account, 'deposit', { amount }, { key });
  const note: Fault = async (request) => {
    seen.push(new URL(request.url).pathname, (await request.clone().text()).trim().split('\n').length);
    return fetch(request);
  };
  const watched = new Client(await faulty(t, [note]), token);
  const outcomes = await Promise.all([
    watched.submit({ entity: account, handler: 'deposit', key, body: `{\n"amount": ${amount}}` }),
    watched.recall(account, key),
    watched.get(account),
    watched.query(account, 'covers', { amount }),
    watched.get(empty),
    watched.cancel(empty, 'unused'),
    watched.invoke(empty, 'withdraw', { amount: 1 }, { key }).catch((error) => error instanceof Declined),
    watched.history(account).next().then(({ value }) => value?.version),
  ]);
  assert.deepEqual(seen, ['/v1/batch', 8]);
  assert.deepEqual(outcomes, [paid, paid, { version: 1, schema: 1, state: paid.result }, { result: true, version: 1 }, null, true, true, 1]);
});

test('a bad call spoils no other, and a bad token refuses all', async () => {
  const [entity, stranger] = [newAccount(), new Client(urls, 'wrong')];
  const bad = ['1,"key":"x"', '{\n', '"\ud800"', ' '.repeat(5_000_000)];
  const spoilers = bad.map((body) => assert.rejects(client.submit({ entity, handler: 'deposit', key: 'k', body }, { timeoutMs: 1000 }), (error) => !/batch/.test(String(error))));
  await Promise.all([...spoilers, ...deposits(client, entity)]);
  await Promise.all(AMOUNTS.map(() => assert.rejects(stranger.get(entity), { code: 'unauthorized' })));
});

const faults: Record<string, Fault> = {
  'a lost answer': (request) => fetch(request).then(() => Promise.reject(new Error('the connection broke'))),
  "a gateway's error page": () => Promise.resolve(new Response('<h1>Bad Gateway</h1>', { status: 502 })),
  'a stream that is cut after a line': changing((lines) => lines.slice(0, lines.indexOf('\n') + 1)),
  'a stream that is cut in a line': changing((lines) => lines.slice(0, -80)),
  'a changed answer': changing((lines) => lines.replace('"balance":2', '"balance":8')),
  'a changed number of a line': changing((lines) => lines.replace(/"line":(\d)/g, (_, line: string) => `"line":${(Number(line) % 3) + 1}`)),
  'a changed call': async (request) => fetch(request.url, { method: 'POST', headers: request.headers, body: (await request.text()).replace(':2', ':8') }),
};
for (const [name, fault] of Object.entries(faults)) {
  test(`${name} changes nothing in a batch`, async (t) => {
    const account = newAccount();
    const paid = await Promise.all(deposits(new Client(await faulty(t, [fault]), token), account));
    assert.deepEqual(paid.map((it) => it.result), AMOUNTS.map((balance) => ({ balance })));
    for (const balance of AMOUNTS) assert.deepEqual(await client.get(`${account}-${balance}`), { version: 1, schema: 1, state: { balance } });
  });
}

test('a stream that is always cut leaves each outcome unknown', async (t) => {
  const cut = new Client(await faulty(t, Array<Fault>(99).fill(changing(() => ''))), token);
  await Promise.all(deposits(cut, newAccount(), 1000).map((call) => assert.rejects(call, /Unavailable.*the outcome is unknown/)));
});

test('neither the lines of an earlier batch nor the 404 for a whole one pass for a read', async (t) => {
  let first: string | undefined;
  const [account, repeatFirst] = [newAccount(), changing((lines) => (first ??= lines))];
  for (const [earlier, fault] of [repeatFirst, repeatFirst, answerWith('{"code":"not_found"}', 404)].entries()) {
    const { version } = await client.invoke(account, 'deposit', { amount: 1 }, { key: `${earlier}` });
    const reader = new Client(await faulty(t, [fault]), token);
    for (const state of await Promise.all([reader.get(account), reader.get(account)])) assert.equal(state?.version, version);
  }
});

test('every call of a burst gets its turn', async () => {
  const [patient, account] = [new Client(urls, token, { timeoutMs: 300_000 }), newAccount()];
  assert.deepEqual(await Promise.all(Array.from({ length: 12_000 }, (_, it) => patient.get(`${account}-${it}`))), Array(12_000).fill(null));
});

test("a handler's slow calls hold up none of its quick ones, and take few connections", async (t) => {
  const keeper = await holding(t, (key) => key.startsWith('quick'));
  const [shared, ending] = [new Client(keeper.url, token, { timeoutMs: 120_000 }), new AbortController()];
  t.after(() => ending.abort());
  const pay = (key: string) => shared.invoke('till/a', 'pay', 1, { key, signal: ending.signal });
  const began = performance.now();
  for (let number = 0; number < 3000; number++) {
    pay(`${number}`).catch(() => null);
    await new Promise(setImmediate);
  }
  await Promise.all(Array.from({ length: 100 }, (_, number) => pay(`quick-${number}`)));
  assert.ok(keeper.requests <= 16 + (performance.now() - began) / 8, `${keeper.requests} requests`);
});

test('large calls are not sent again while a slow link still carries them', async (t) => {
  const [keepers, ending] = [[await holding(t), await holding(t)], new AbortController()];
  t.after(() => ending.abort());
  const slow = new Client(keepers.map(({ url }) => url), token);
  for (let number = 0; number < 150; number++) slow.invoke('till/a', 'pay', 'x'.repeat(100_000), { key: `${number}`, signal: ending.signal }).catch(() => null);
  // Each keeper is sent about 256 KiB, the second one once the first has seemed silent.
  const sent = () => keepers.flatMap(({ keys }) => keys);
  while (sent().length < 6) await sleep(50);
  assert.ok(new Set(sent()).size === sent().length && sent().length < 150);
});

for (const [waitedMs, nextKey] of [[400_000, '3'], [600_000, '39']] as const) {
  test(`a backlog is sent in order unless its oldest call is late: ${nextKey} is next`, async (t) => {
    // Time passes only as the test says.
    let now = 0;
    t.mock.method(performance, 'now', () => now);
    const [keeper, ending] = [await holding(t), new AbortController()];
    t.after(() => ending.abort());
    const slow = new Client(keeper.url, token);
    const pay = (key: string, timeoutMs: number) => slow.invoke('till/a', 'pay', 'x'.repeat(100_000), { key, timeoutMs, signal: ending.signal });
    for (let number = 0; number < 40; number++) pay(`${number}`, 1_000_000).catch(() => null);
    while (keeper.keys.length < 3) await sleep(10);
    const hasty = pay('hasty', 10);
    now = waitedMs;
    await assert.rejects(hasty, /started nothing/);
    keeper.answers[0]?.flushHeaders();
    while (keeper.keys.length < 4) await sleep(10);
    assert.equal(keeper.keys[3], nextKey);
  });
}

test('a traceparent goes with its own call, alone or in a batch', async (t) => {
  const [entity, trace, seen] = [newAccount(), `00-${'a'.repeat(32)}-${'1'.repeat(16)}-01`, [] as unknown[]];
  const note: Fault = async (request) => {
    const lines = (await request.clone().text()).trim().split('\n');
    seen.push([request.headers.get('traceparent'), ...lines.map((line) => (JSON.parse(line) as { traceparent?: string }).traceparent)]);
    return fetch(request);
  };
  await new Client(await faulty(t, [note]), token).submit(client.prepare(entity, 'deposit', { amount: 1 }, { key: 'k' }), { traceparent: trace });
  const watched = new Client(await faulty(t, [note]), token);
  await Promise.all([undefined, trace, 'bad\r\n\ud800'].map((traceparent, key) => watched.invoke(entity, 'deposit', { amount: 1 }, { key: String(key), traceparent })));
  assert.deepEqual(seen, [
    [trace, undefined],
    [null, undefined, trace, undefined],
  ]);
});
