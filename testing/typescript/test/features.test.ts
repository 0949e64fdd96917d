import assert from 'node:assert/strict';
import { test } from 'node:test';

import { HOUR, MINUTE, SECOND } from '@twinrun/sdk';
import { TestKit } from '@twinrun/sdk/testing';

import { add, addToEach, card, convert, hold, later, postInVain, readReceipt, release, send, tick, webhook, whoAmI } from '../src/features';

const heldBy = async (kit: TestKit, key: string) => (await kit.state(card, key)).held;

test('an amount is exact, and only an integer is one', async () => {
  const kit = new TestKit();
  assert.equal(await kit.invoke('a', add, 9007199254740993n), 9007199254740993n);
  assert.equal(await kit.invoke('b', add, 2n ** 100n + 1n), 2n ** 100n + 1n);
  assert.deepEqual(await kit.events(card, 'b'), [2n ** 100n + 1n]);
  for (const wrong of [1.5, '1', -1]) await assert.rejects(kit.invoke('a', add, wrong as never), { code: 'refused' });
  await assert.rejects(kit.invoke('a', add, 10n ** 100n), { code: 'refused', reason: /over 100 digits/ });
  await assert.rejects(kit.invoke('a', later, ''), { code: 'refused', reason: /the entity key must be/ });
});

test('timers fire after a delay or at a time, unless they are cancelled', async () => {
  const kit = new TestKit();
  await kit.invoke('a', hold, { amount: 5n });
  await kit.invoke('a', hold, { amount: 7n, until: (await kit.now()) + 2 * HOUR });
  await kit.invoke('a', hold, { amount: 100n });
  await kit.invoke('a', release, null);
  await kit.invoke('a', later, 'b');
  await kit.invoke('c', tick, 3);
  assert.equal(await kit.timers(card, 'a'), 2);
  const held = () => Promise.all(['a', 'b', 'c'].map((key) => heldBy(kit, key)));
  await kit.advance(HOUR + MINUTE);
  assert.deepEqual(await held(), [5n, 1n, 3n]);
  await kit.advance(HOUR);
  assert.deepEqual(await held(), [12n, 3n, 3n]);
});

test('a handler knows its entity and its caller', async () => {
  const kit = new TestKit();
  await kit.callAs('checkout');
  assert.deepEqual(await kit.invoke('a', whoAmI, null), ['card/a', 'a', 'test-1', 'checkout:000000']);
});

test('an index follows each commit', async () => {
  const kit = new TestKit();
  for (const [key, amount] of [['a', 9n], ['b', 2n ** 70n], ['c', 1n], ['a', 1n]] as const) await kit.invoke(key, add, amount);
  const { entries, complete } = await kit.lookup(card, 'by_status', { prefix: ['new'], from: 2n, descending: true });
  assert.deepEqual(entries, [{ entity: 'card/b', values: ['new', 2n ** 70n] }, { entity: 'card/a', values: ['new', 10n] }]);
  assert.ok(complete);
});

test('a call gives a typed result, or a decline that can be caught', async () => {
  const kit = new TestKit();
  assert.deepEqual(await kit.invoke('a', addToEach, { b: 1n, c: 13n, d: 3n }), [2n, 'unlucky', 4n]);
  assert.deepEqual(await kit.list(card), ['a', 'b', 'd']);
});

test('a posting that declines is parked', async () => {
  const kit = new TestKit();
  await assert.rejects(kit.invoke('a', postInVain, 'b'), { code: 'pending' });
  assert.match((await kit.parked())[0]?.why ?? '', /a posting cannot decline: no/);
});

test('a number in an answer matters only if its schema keeps it, and is then never rounded', async () => {
  const kit = new TestKit();
  const read = async (field: string) => {
    await kit.service('receipts', () => ({ text: `{"paid":true,${field}}` }));
    return kit.invoke('a', readReceipt, null);
  };
  const [large, inexact] = [2n ** 70n + 1n, ['1.2e17', '-1e999', '9'.repeat(101)]];
  for (const number of [large, ...inexact]) {
    assert.deepEqual(await read(`"count":3,"other":[${number}]`), { paid: true, count: 3n });
    assert.equal(await read(`"count":${number}`), 'no json');
  }
  assert.deepEqual(await read(`"note":[${large}]`), { paid: true, note: [large] });
  for (const number of inexact) assert.equal(await read(`"note":[${number}]`), 'no json');
});

test('a lookup is escaped, read by its schema, and can be given up', async () => {
  const kit = new TestKit();
  await kit.service('rates', ({ method, path, headers }) => {
    assert.deepEqual([method, path, headers], ['GET', '/rates/EUR%2FUSD?day=1', { accept: 'a/b' }]);
    return { json: { rate: 2n ** 60n + 1n, other: 1 }, headers: { 'X-Scale': '2' } };
  });
  assert.equal(await kit.invoke('a', convert, 'EUR/USD'), 2n ** 61n + 2n);
  await assert.rejects(kit.invoke('a', convert, 'other'), assert.AssertionError);
  await kit.service('rates', () => ({ json: { rate: 1.5 } }));
  assert.equal(await kit.invoke('a', convert, 'EUR'), 'rates: no rate');
  await kit.service('rates', () => ({ json: { rate: 1 }, after: 2 * SECOND }));
  assert.equal(await kit.invoke('a', convert, 'EUR'), 'timed out after 1000 ms');
});

test('an effect is sent again only when its service asks for that', async () => {
  const kit = new TestKit();
  const bodies: string[] = [];
  await kit.service('bank', ({ method, text }) => (bodies.push(`${method} ${text}`) < 3 ? { status: 429 } : { text: 'done' }));
  await kit.invoke('a', send, 5n);
  await kit.advance(HOUR);
  assert.deepEqual([bodies, (await kit.state(card, 'a')).status], [['PUT 5', 'PUT 5', 'PUT 5'], 'performed done']);
});

test('an effect in doubt is settled by a handler or an operator', async () => {
  const kit = new TestKit();
  await kit.service('bank', () => 'never');
  for (const key of ['a', 'b']) await kit.invoke(key, send, 5n);
  await kit.advance(MINUTE);
  await kit.invoke('a', webhook, true);
  const [inDoubt, ...others] = await kit.effectsInDoubt();
  assert.deepEqual([inDoubt?.entity, others], ['card/b', []]);
  await kit.settle(inDoubt?.key ?? '', false);
  const statuses = await Promise.all(['a', 'b'].map(async (key) => (await kit.state(card, key)).status));
  assert.deepEqual(statuses, ['performed with no answer', 'refused with no answer']);
});

test('an injected fault is caught, and a missing fake is named', async () => {
  const kit = new TestKit();
  await kit.inject(1, 'flip_write', 1);
  assert.deepEqual([await kit.invoke('a', add, 1n), await kit.divergences()], [1n, 1]);
  await kit.inject(1, 'flip_read');
  await assert.rejects(kit.invoke('a', add, 1n), { code: 'diverged' });
  await kit.clearFaults();
  await assert.rejects(kit.invoke('a', convert, 'EUR'), /a handler called "rates"/);
});
