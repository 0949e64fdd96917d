import assert from 'node:assert/strict';
import { test } from 'node:test';

import { TestKit } from '@twinrun/sdk/testing';

import { addEuro, balance, declineAll, echoes, giveUp, noteProto, owe, wallet, slips, withNoLocale } from '../src/slips';

const kit = new TestKit();
await kit.service('risk', () => ({}));
await kit.service('bank', () => ({}));

const VAST = 'would not read back whole: .* declare it as a bigint';
const reasons: Record<keyof typeof slips, string> = {
  unawaitedShared: 'without awaiting cx.shared',
  unawaitedLookup: 'without awaiting cx.lookup',
  unawaitedSleep: 'without awaiting cx.sleep',
  lostRace: 'without awaiting cx.sleep',
  timedOutHelper: 'without awaiting cx.sleep',
  caughtFirstDecline: 'caught a decline from Promise.all',
  caughtLastDecline: 'caught a decline from Promise.all',
  vastInState: `the state ${VAST}`,
  vastInSend: `a send's input ${VAST}`,
  vastInEffect: `an effect ${VAST}`,
  orderOfKeys: 'queue: a is first',
  protoKey: 'drop the key `__proto__`',
  symbolKey: '`notes` has a symbol as a key',
  negativeIndex: '`slots` is an array, and has the key "-1"',
  vastIndex: '`slots` is an array, and has the key "4294967296"',
  bounceLacksADefault: "a bounce's input would not read back whole",
  twoDelays: 'both `after` and `at`',
  unknownPart: 'a request has no field `data`',
  undefinedSegment: 'segment must be a string',
  notANumberInQuery: 'query value is bad: the value is NaN',
  queryOfAClass: '`query` must be a plain object',
  timeZone: 'toLocaleDateString takes no locale',
  currency: 'toLocaleString takes no locale',
  collation: 'localeCompare takes no locale',
  misfitResult: 'the result does not fit its schema: Too small',
};
for (const name of Object.keys(slips) as (keyof typeof slips)[]) {
  test(`${name} fails its invocation, and writes nothing`, async () => {
    await assert.rejects(kit.invoke<null, unknown>(name, slips[name], null), { code: 'failed', reason: new RegExp(reasons[name]) });
    assert.equal((await kit.state(wallet, name)).balance, 100n);
  });
}

test('a decline that is caught from Promise.all may become another', async () => {
  await assert.rejects(kit.invoke('g', declineAll, null), { code: 'declined', reason: 'not all' });
  assert.equal((await kit.state(wallet, 'g-0')).balance, 100n);
});

test('a timeout gives up the call that it was given', async () => {
  await kit.invoke('a', giveUp, null);
  assert.equal((await kit.state(wallet, 'a')).balance, 90n);
});

test('`__proto__` is a key like any other, and an input is refused if its schema would drop it', async () => {
  await kit.invoke('b', noteProto, null);
  assert.deepEqual(Object.entries((await kit.state(wallet, 'b')).notes.inner as object), [['__proto__', 1]]);
  await assert.rejects(kit.invoke('b', owe, { ['__proto__']: 1n }), { code: 'refused', reason: /__proto__/ });
});

test('a result holds only what its schema names', async () => {
  assert.deepEqual(await kit.invoke('c', balance, null), { balance: 100n });
});

test('a callee with no schema for its result gives every integer as a bigint', async () => {
  for (const amount of [5n, 2n ** 60n, 2n ** 70n]) assert.equal(await kit.invoke('f', echoes, amount), true);
});

test('two new fields whose default is one object are changed apart', async () => {
  await kit.store(wallet, 'd', 1, { balance: 100n });
  await kit.invoke('d', addEuro, null);
  assert.deepEqual((await kit.state(wallet, 'd')).pockets, { eur: { amount: 10n }, usd: { amount: 0n } });
});

test('the methods that take a locale work without one', async () => {
  assert.deepEqual(await kit.invoke('e', withNoLocale, null), ['12', -1n]);
});
