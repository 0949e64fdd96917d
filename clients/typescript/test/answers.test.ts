// Each kind of answer, from a healthy cluster.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { Bounced, Cancelled, Client, Declined, EntityDeleted, type Invocation, KeyExpired, KeyReused, LosslessNumber, newKey, Pending, Refused, Rejected, ReplyErased } from 'twinrun';

import { admin, client, newAccount, token, urls } from './cluster.js';
import { answerWith, type Fault, faulty } from './proxy.js';

const key = 'k';

test('a repeat gives the same commit, and large integers stay exact', async () => {
  const [account, amount] = [newAccount(), 9007199254740993n];
  assert.deepEqual([await client.get(account), await client.recall(account, key)], [null, null]);
  const paid = await client.invoke(account, 'deposit', { amount }, { key });
  assert.deepEqual([paid.result, paid.version], [{ balance: amount }, 1]);
  assert.deepEqual(await client.invoke(account, 'deposit', { amount }, { key }), paid);
  assert.deepEqual(await client.recall(account, key), paid);
  assert.deepEqual(await client.get(account), { version: 1, schema: 1, state: { balance: amount } });
});

test('a number that has lost digits is not sent', async () => {
  for (const amount of [2 ** 53, NaN]) {
    await assert.rejects(client.invoke(newAccount(), 'deposit', { amount }, { key }), RangeError);
  }
});

test('a Map is sent as an object, and a value with no JSON form is not sent', async () => {
  assert.deepEqual((await client.invoke(newAccount(), 'deposit', new Map([['amount', 3]]), { key })).result, { balance: 3 });
  for (const amount of [new Map([[{}, 1]]), Promise.resolve(1), new Uint8Array(1)]) {
    await assert.rejects(client.invoke(newAccount(), 'deposit', { amount }, { key }), TypeError);
  }
});

test('what toJSON gives is checked and converted like any other value', async () => {
  await assert.rejects(client.invoke(newAccount(), 'deposit', { amount: { toJSON: () => 2 ** 53 } }, { key }), RangeError);
  const body = { toJSON: () => new Map([['amount', { toJSON: () => 3 }]]) };
  assert.deepEqual((await client.invoke(newAccount(), 'deposit', body, { key })).result, { balance: 3 });
});

test('an invalid Date is not sent as null', async (t) => {
  const echo: Fault = async (request) => answerWith(`{"result": ${await request.text()}}`)(request);
  const echoing = new Client(await faulty(t, Array<Fault>(99).fill(echo)), token);
  const sent = async (due: unknown) => (await echoing.invoke(newAccount(), 'deposit', { due }, { key })).result;
  await assert.rejects(sent(new Date('31/12/2030')), RangeError);
  assert.deepEqual(await sent([new Date(0), { toJSON: () => null }]), { due: ['1970-01-01T00:00:00.000Z', null] });
});

test('a value whose valueOf throws is sent as its toJSON gives it', async (t) => {
  const echo: Fault = async (request) => answerWith(`{"result": ${await request.text()}}`)(request);
  const echoing = new Client(await faulty(t, Array<Fault>(99).fill(echo)), token);
  const body = ['12.50', null].map((json) => ({ toJSON: () => json, valueOf: () => assert.fail('no number') }));
  assert.deepEqual((await echoing.invoke(newAccount(), 'deposit', body, { key })).result, ['12.50', null]);
});

test('a field that is named __proto__ is sent and read like any other', async (t) => {
  const echo: Fault = async (request) => answerWith(`{"result": ${await request.text()}}`)(request);
  const echoing = new Client(await faulty(t, Array<Fault>(99).fill(echo)), token);
  // An answer with a long number has a parser of its own.
  for (const amount of [1, 2n ** 60n]) {
    const body = { ['__proto__']: { amount } };
    for (const sent of [body, new Map(Object.entries(body))]) assert.deepEqual((await echoing.invoke('till/a', 'echo', sent, { key })).result, body);
  }
});

test('any key reaches the cluster as it is', async () => {
  for (const name of ['a/b?c#d', '100% é+😀', '../x', ' %2e%2e ']) {
    await client.invoke(`account/payer ${name}`, 'deposit', { amount: 2 }, { key: 'funds' });
    const paid = await client.invoke(`account/payer ${name}`, 'transfer', { to: name, amount: 2 }, { key: name });
    assert.deepEqual(await client.recall(`account/payer ${name}`, name), paid);
    assert.deepEqual(await client.get(`account/${name}`), { version: 1, schema: 1, state: { balance: 2 } });
  }
});

test('a name that HTTP would change is not sent', async () => {
  for (const [entity, key] of [['account/..', 'k'], ['alice', 'k'], ['account/a', 'k\r\nx: y'], ['account/a', '\ud800']] as const) {
    await assert.rejects(client.invoke(entity, 'deposit', { amount: 1 }, { key }), RangeError);
  }
});

test('a decline gives its reason', async () => {
  const account = newAccount();
  const isDecline = (error: unknown) => error instanceof Declined && error.reason === 'insufficient_funds';
  await assert.rejects(client.invoke(account, 'withdraw', { amount: 1 }, { key }), isDecline);
  await assert.rejects(client.invoke(account, 'withdraw', { amount: 2 }, { key }), KeyReused);
});

test('a new key has the present date, and an old one has expired', async () => {
  const [account, key] = [newAccount(), newKey()];
  assert.deepEqual(await client.invoke(account, 'deposit', { amount: 1 }, { key }), await client.recall(account, key));
  const old = key.replace('dated_01', 'dated_00');
  await assert.rejects(client.invoke(account, 'deposit', { amount: 1 }, { key: old }), KeyExpired);
  await assert.rejects(client.recall(account, old), KeyExpired);
  await assert.rejects(client.cancel(account, old), KeyExpired);
});

test('a deleted account takes no call', async () => {
  const account = newAccount();
  await client.invoke(account, 'deposit', { amount: 1 }, { key });
  for (const key of [undefined, 'first']) await assert.rejects(client.delete(account, { key }), Declined);
  await client.invoke(account, 'withdraw', { amount: 1 }, { key: 'out' });
  await assert.rejects(client.delete(account, { key: 'first' }), Declined);
  await assert.rejects(client.delete(account), /new idempotency key/);
  for (const key of ['second', 'second', undefined]) await client.delete(account, { key });
  assert.deepEqual([await client.get(account), ...(await client.getAll([account]))], [null, null]);
  await assert.rejects(client.invoke(account, 'deposit', { amount: 1 }, { key: 'new' }), EntityDeleted);
  await assert.rejects(client.recall(account, key), (error) => error instanceof ReplyErased && error.hasCommitted);
});

test('a key is cancelled unless it has run', async () => {
  const account = newAccount();
  const paid = await client.invoke(account, 'deposit', { amount: 1 }, { key });
  assert.deepEqual([await client.cancel(account, key), await client.cancel(account, 'a/b'), await client.cancel(account, 'a/b')], [false, true, true]);
  assert.deepEqual(await client.recall(account, key), paid);
  await assert.rejects(client.invoke(account, 'deposit', { amount: 1 }, { key: 'a/b' }), Cancelled);
  await assert.rejects(client.recall(account, 'a/b'), Cancelled);
  assert.equal((await client.get(account))?.version, 1);
});

test('a bounce names the send, and keeps the commit', async () => {
  const account = newAccount();
  await client.invoke('account/closed', 'close', {}, { key });
  await client.invoke(account, 'deposit', { amount: 5 }, { key: 'funds' });
  const error: unknown = await client.invoke(account, 'transfer', { to: 'closed', amount: 5 }, { key }).catch((it: unknown) => it);
  assert.ok(error instanceof Bounced);
  assert.match(error.message, /itself committed/);
  assert.deepEqual(error.committed.result, { balance: 0 });
  assert.deepEqual(error.sends, [{ index: 0, to: 'account/closed', handler: 'credit', reason: 'account_closed' }]);
});

test('a send that cannot commit is pending at the timeout', async (t) => {
  const account = newAccount();
  await client.invoke(account, 'deposit', { amount: 5 }, { key: 'funds' });
  await admin('POST', 'faults', { node: 'workers', kind: 'flip_write', entity: 'account/stuck' });
  t.after(() => admin('DELETE', 'faults'));
  const hasty = new Client(urls, token, { timeoutMs: 4000 });
  const isPending = (error: unknown) => error instanceof Pending && error.committed.version === 2 && error.message.includes('itself committed');
  await assert.rejects(hasty.invoke(account, 'transfer', { to: 'stuck', amount: 5 }, { key }), isPending);
  await assert.rejects(hasty.recall(account, key, { timeoutMs: 2000 }), isPending);
});

test('copies that never agree are a rejection', async (t) => {
  const account = newAccount();
  await admin('POST', 'faults', { node: 'workers', kind: 'flip_write', entity: account });
  t.after(() => admin('DELETE', 'faults'));
  await assert.rejects(client.invoke(account, 'deposit', { amount: 1 }, { key }), (error) => error instanceof Rejected && error.attempts === 4);
});

test('a request that cannot run is refused', async () => {
  const refusedAs = (code: string) => (error: unknown) => error instanceof Refused && error.code === code;
  await assert.rejects(client.invoke(newAccount(), 'deposit', { amuont: 1 }, { key }), refusedAs('bad_request'));
  await assert.rejects(client.get('acount/a'), refusedAs('unknown_type'));
  await assert.rejects(new Client(urls, 'wrong').get(newAccount()), refusedAs('unauthorized'));
});

test('the spaces round a key reach the keeper', async (t) => {
  const seen = new Set<string | undefined>();
  const note: Fault = (request) => {
    seen.add(request.headers.get('twinrun-key-padding') ?? request.url.split('/').at(-1));
    return fetch(request);
  };
  const [watched, account] = [new Client(await faulty(t, Array<Fault>(99).fill(note)), token), newAccount()];
  const paid = await watched.invoke(account, 'deposit', { amount: 1 }, { key: ' k     ' });
  assert.deepEqual(await watched.recall(account, 'k  '), paid);
  assert.deepEqual(await watched.invoke(account, 'deposit', { amount: 1 }, { key: 'k' }), paid);
  assert.deepEqual(seen, new Set(['1 5', 'k%20%20', 'deposit']));
});

test('a stored invocation is the same request, whatever becomes of its input', async () => {
  const body = { amount: 2n ** 60n };
  const invocation = client.prepare(newAccount(), 'deposit', body, { key });
  assert.equal(await client.recall(invocation.entity, key), null);
  body.amount = 1n;
  const paid = await client.submit(invocation);
  assert.equal(paid.resultJson, `{"balance":${2n ** 60n}}`);
  assert.deepEqual(await new Client(urls, token).submit(JSON.parse(JSON.stringify(invocation)) as Invocation), paid);
});

test('a result keeps every digit, and its text', async (t) => {
  const echo: Fault = async (request) => answerWith(`{"x":{"result":"result"},"result":${await request.text()},"version":1}`)(request);
  const echoing = new Client(await faulty(t, Array<Fault>(99).fill(echo)), token);
  const long = ['1234567890.123456789012', '0.10000000000000001', '1e400', '-1e-400'];
  const cases = [...long.map((it) => [it, new LosslessNumber(it)] as const), ['0.30000000000000004', 0.1 + 0.2], ['[1,\n -9007199254740993]', [1, -9007199254740993n]],
    ['[1e300,2.0,-0.0]', [1e300, 2, -0]], ['["\\\\","\\"},"]', ['\\', '"},']]] as const;
  for (const [body, result] of cases) {
    const done = await echoing.submit({ entity: 'till/a', handler: 'echo', key, body });
    assert.deepEqual([done.result, done.resultJson], [result, body]);
  }
  for (const it of long) assert.equal(echoing.prepare('till/a', 'echo', new LosslessNumber(it), { key }).body, it);
});

test('a query that no keeper would read is refused', async () => {
  await assert.rejects(client.query('account/a', 'covers', 'x'.repeat(15_200)), { code: 'bad_request' });
  await assert.rejects(client.query('account/a', 'covers', 'x'.repeat(17_000)), { code: 'too_large' });
});

test('several entities are read in the order given', async () => {
  const [payer, payee, amount] = [newAccount(), `${newAccount()} é/?`, 9007199254740993n];
  await client.invoke(payer, 'deposit', { amount }, { key: 'funds' });
  await client.invoke(payer, 'pay', { legs: [{ to: payee.slice('account/'.length), amount }] }, { key });
  const states = [{ version: 1, schema: 1, state: { balance: amount } }, null, { version: 2, schema: 1, state: { balance: 0 } }];
  assert.deepEqual([await client.getAll([payee, newAccount(), payer]), await client.getAll([])], [states, []]);
  for (const bad of [['alice'], ['acount/alice'], Array<string>(1001).fill(payer)]) await assert.rejects(client.getAll(bad), Refused);
});
