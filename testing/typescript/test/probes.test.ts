import assert from 'node:assert/strict';
import { test } from 'node:test';

import { TestKit } from '@twinrun/sdk/testing';

import { bump, changeInQuery, faulty, probe, sound, swallow, web } from '../src/probes';

// Its copies share a time zone, so only the values themselves can show that they do not see it.
process.env.TZ = 'Asia/Tokyo';
const kit = new TestKit();

test('module state starts afresh in every invocation, and survives a wait', async () => {
  for (const key of ['a', 'b', 'a']) assert.deepEqual(await kit.invoke(key, sound.leak, null), [1n, 1n, 1n]);
  assert.deepEqual(await kit.invoke('a', sound.race, null), [[1n, 1n, 2n, 2n, 0n, 3n], 'a']);
});

test('dates come from the recorded clock, in UTC', async () => {
  const text = 'Tue Jan 01 2030 00:00:00 GMT+0000';
  assert.deepEqual(await kit.invoke('a', sound.clock, null), [BigInt(await kit.now()), text, '2030-06-01T00:00:00.000Z', text]);
});

test('copies agree on random numbers, math, the depth of the stack and the order of promises', async () => {
  const results = new Set<unknown>();
  for (let round = 0; round < 20; round++) {
    for (const handler of Object.values(sound)) await kit.invoke('a', handler, null);
    const [first, second, uuid] = (await kit.invoke('a', sound.random, null)) as [number, number, string];
    assert.match(uuid, /^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
    results.add(first).add(second).add(uuid);
  }
  assert.equal(results.size, 60);
});

test("the web's globals give what Node's do", async () => {
  const url = new URL('../b?q=a+%26&r=1#top', 'https://EXAMPLE.com:8443/x/y/z');
  const hash = Buffer.from(await crypto.subtle.digest('SHA-256', Buffer.from('abc'))).toString('base64');
  const query = String(new URLSearchParams({ name: 'a&b c', é: '1' }));
  assert.deepEqual(await kit.invoke('a', web, null), [url.href, url.port, 'a &', query, hash, '€\uFFFD', { a: [1n] }]);
});

const IN_FILE = String.raw`[^]*src/probes\.ts:\d+`;
const reasons: Record<keyof typeof faulty, string> = {
  thrown: String.raw`^TypeError: .*\n +at feeOf \(src/probes\.ts:\d+:\d+\)`,
  loop: `limit of 10000000 steps\n +at spin${IN_FILE}`,
  promiseLoop: `limit of 10000000 steps`,
  caughtLoop: `limit of 10000000 steps${IN_FILE}`,
  costlyLoop: `1024 MiB allocated${IN_FILE}`,
  busyWait: `limit of \\d+ runtime calls${IN_FILE}`,
  regex: `limit of 10000000 steps${IN_FILE}`,
  memory: `limit of 64 MiB held`,
  smallMemory: `limit of 64 MiB held${IN_FILE}`,
  overflow: `RangeError: Maximum call stack size exceeded${IN_FILE}`,
  never: 'a promise that nothing will settle',
  floating: `nothing awaited a promise that failed: Error: lost${IN_FILE}`,
  unawaitedCall: String.raw`without awaiting cx\.call`,
  unawaitedState: String.raw`without awaiting cx\.state`,
  fetch: String.raw`use cx\.lookup${IN_FILE}`,
  timer: String.raw`use cx\.sleep${IN_FILE}`,
  lateDeclaration: 'both called|at the top of a module',
  undefinedKey: `must be a well-formed string${IN_FILE}`,
  map: '`extra.seen` is a Map',
  misspelt: '`cuont` is stored, and this build would drop it',
  rounded: String.raw`\`count\` is past 2\^53`,
  notANumber: String.raw`\`extra\[0\]\` is NaN`,
  mistyped: 'count: Invalid input: expected number',
  strayBigint: '`extra` is a bigint',
  cycle: 'holds itself',
  vast: 'past the limit of',
};
for (const [name, handler] of Object.entries(faulty)) {
  test(`${name} fails its invocation, and no other`, async () => {
    await assert.rejects(kit.invoke(name, handler, null), { code: 'failed', reason: new RegExp(reasons[name as keyof typeof faulty]) });
    assert.equal(await kit.invoke(name, bump, null), 1n);
  });
}

test('no catch swallows a decline, and a query cannot change its state', async () => {
  await assert.rejects(kit.invoke('c', swallow, null), { code: 'declined', reason: 'final' });
  await assert.rejects(kit.invoke('c', changeInQuery, null), { code: 'failed', reason: /read-only/ });
  assert.deepEqual(await kit.state(probe, 'c'), { count: 0 });
});
