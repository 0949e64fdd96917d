// What the client does when the way to the cluster, or a keeper, fails.

import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { subscribe, unsubscribe } from 'node:diagnostics_channel';
import { test, type TestContext } from 'node:test';

import { Client, type Integer } from 'twinrun';

import { client, keepers, newAccount, token, urls } from './cluster.js';
import { type Fault, faulty } from './proxy.js';

const faultyClient = async (t: TestContext, faults: Fault[], timeoutMs?: number) => new Client(await faulty(t, faults), token, { timeoutMs });

const changeHeader = (name: string, value: string): Fault => (request) => {
  request.headers.set(name, value);
  return fetch(request);
};

const changeAnswer = (withDigest: boolean): Fault => async (request) => {
  const answer = await fetch(request);
  const body = (await answer.text()).replace('"balance":7', '"balance":8');
  const headers = new Headers(answer.headers);
  if (withDigest) headers.set('content-digest', `sha-256=:${createHash('sha256').update(body).digest('base64')}:`);
  return new Response(body, { headers });
};

const loseAnswer: Fault = (request) => fetch(request).then(() => Promise.reject(new Error('the connection broke')));

const answerAnotherRequest = (t: TestContext): Fault => () =>
  new Promise((answer) => {
    const keep: Fault = (request) => fetch(request).then((response) => (answer(response.clone()), response));
    void faultyClient(t, [keep]).then((other) => other.invoke('account/another', 'deposit', { amount: 1 }, { key: 'k' }));
  });

const faults: Record<string, Fault> = {
  'a lost answer': loseAnswer,
  'a changed answer': changeAnswer(false),
  'a changed answer with a new digest': changeAnswer(true),
  'a changed key': changeHeader('idempotency-key', 'another'),
  'a changed handler': (request) => fetch(request.url.replace('deposit', 'withdraw'), request),
  'a changed body': (request) => fetch(request, { body: '{"amount":8}' }),
  "a gateway's error page": () => Promise.resolve(new Response('<h1>Bad Gateway</h1>', { status: 502 })),
};

async function changesNothing(t: TestContext, fault: Fault): Promise<void> {
  const account = newAccount();
  const paid = await (await faultyClient(t, [fault])).invoke(account, 'deposit', { amount: 7 }, { key: 'k' });
  assert.deepEqual(paid.result, { balance: 7 });
  assert.deepEqual(await client.get(account), { version: 1, schema: 1, state: { balance: 7 } });
}

for (const [name, fault] of Object.entries(faults)) test(`${name} changes nothing`, (t) => changesNothing(t, fault));
test('a refusal says nothing of an earlier attempt whose answer was lost', async (t) => {
  const faulty = await faultyClient(t, [() => Promise.reject(new Error('the connection broke'))]);
  await assert.rejects(faulty.invoke(newAccount(), 'deposit', { amount: 'no number' }, { key: 'k' }), /Unavailable.*the outcome is unknown/);
});

test('a refusal after the lost answer to a deletion leaves the outcome unknown', async (t) => {
  const revoked = await faultyClient(t, [loseAnswer, ...Array<Fault>(99).fill(changeHeader('authorization', 'Bearer revoked'))]);
  await assert.rejects(revoked.delete(newAccount()), /Unavailable.*the outcome is unknown/);
});

test('a proxy\'s error page after a write has run leads to a resend', async (t) => {
  const errorPage: Fault = (request) => fetch(request).then(() => new Response('<h1>Not Found</h1>', { status: 404 }));
  const [proxied, account] = [new Client((await faulty(t, [fetch, errorPage])).slice(-1), token), newAccount()];
  assert.equal(await proxied.get(account), null);
  assert.equal((await proxied.invoke(account, 'deposit', { amount: 7 }, { key: 'k' })).version, 1);
});

test('the answer to another request changes nothing', (t) => changesNothing(t, answerAnotherRequest(t)));

test('the answer to an earlier read is not taken', async (t) => {
  const [account, seen] = [newAccount(), new Set<string>()];
  let first: Response | undefined;
  const repeatFirstAnswer: Fault = async (request) => {
    const answer = await fetch(request);
    const text = await answer.clone().text();
    if (seen.has(text)) return answer;
    seen.add(text);
    return (first ??= answer).clone();
  };
  const reader = await faultyClient(t, Array<Fault>(99).fill(repeatFirstAnswer));
  for (const version of [1, 2]) {
    await client.invoke(account, 'deposit', { amount: 1 }, { key: `${version}` });
    assert.deepEqual(await reader.get(account), { version, schema: 1, state: { balance: version } });
  }
});

test('a proxy that decodes slashes makes nothing look absent', async (t) => {
  const decodeSlashes: Fault = (request) => fetch(request.url.replaceAll('%2F', '/'), request);
  const proxied = await faultyClient(t, Array<Fault>(99).fill(decodeSlashes), 1000);
  for (const key of ['eu/de/7', 'a/invocations/k']) await assert.rejects(proxied.get(`account/${key}`), /Misconfigured|Unavailable/);
});

test('a proxy that decodes a query gets no other question answered', async (t) => {
  for (const sign of '+&') {
    const decode: Fault = (request) => fetch(request.url.replaceAll(encodeURIComponent(sign), sign), request);
    const prefix = `${newAccount().slice('account/'.length)}= é${sign}`;
    await client.invoke(`account/${prefix}1`, 'deposit', { amount: 1 }, { key: 'k' });
    assert.equal((await client.list('account', { prefix }).next()).value, `account/${prefix}1`);
    const proxied = await faultyClient(t, Array<Fault>(99).fill(decode), 1000);
    await assert.rejects(proxied.list('account', { prefix }).next(), /Misconfigured|Unavailable/);
  }
});

test('a refusal after a lost answer leaves the outcome unknown', async (t) => {
  const unlucky = await faultyClient(t, [loseAnswer, ...Array<Fault>(99).fill(changeHeader('authorization', 'Bearer revoked'))]);
  await assert.rejects(unlucky.invoke(newAccount(), 'deposit', { amount: 7 }, { key: 'k' }), { name: 'Unavailable', message: /unknown.*token/ });
});

test('attempts back off, and go round the keepers until the timeout', async (t) => {
  const tried: string[] = [];
  const hangUp: Fault = (request) => (tried.push(request.url), Promise.reject(new Error('the connection broke')));
  const unlucky = await faultyClient(t, Array<Fault>(100).fill(hangUp), 2000);
  await assert.rejects(unlucky.get(newAccount()), { name: 'Unavailable', message: /other side closed/ });
  assert.equal(new Set(tried.slice(0, 3)).size, 3);
  assert.ok(tried.length < 20);
});

test('ten thousand payments add up, in the feed too, while a keeper is killed', async (t) => {
  const [payments, payers, funds] = [10_000, 32, 2n ** 60n];
  let lastUrl = '';
  const noteUrl = (message: unknown) => (lastUrl = (message as { request: { origin: string } }).request.origin);
  subscribe('undici:request:create', noteUrl);
  t.after(() => unsubscribe('undici:request:create', noteUrl));
  const shared = new Client(urls, token, { timeoutMs: 120_000 });
  const killKeeperInUse = () => process.kill(keepers.find(({ http }) => http === lastUrl)!.pid, 'SIGKILL');

  const pay = async (payer: number) => {
    const account = `account/payer-${payer}`;
    let { version, result: { balance } } = await shared.invoke<{ balance: Integer }>(account, 'deposit', { amount: funds }, { key: 'funds' });
    for (let number = payer; number < payments; number += payers) {
      if (number === Math.floor(payments / 3)) killKeeperInUse();
      const paid = await shared.invoke(account, 'transfer', { to: 'shop', amount: number + 1 }, { key: `${number}` });
      assert.ok(!paid.sendsPending);
      [version, balance] = [version + 1, BigInt(balance) - BigInt(number + 1)];
    }
    assert.deepEqual(await shared.get(account), { version, schema: 1, state: { balance } });
  };
  const followShop = async () => {
    let [version, total] = [0, 0];
    for await (const { commits } of shared.changes<{ amount: number }>({ follow: true })) {
      for (const commit of commits.filter((it) => it.entity === 'account/shop')) {
        assert.equal(commit.version, ++version);
        total += Number(commit.events[0]?.amount);
      }
      if (version === payments) return total;
    }
  };
  const [followed] = await Promise.all([followShop(), ...Array.from({ length: payers }, (_, payer) => pay(payer))]);
  assert.equal(followed, (payments * (payments + 1)) / 2);
  assert.deepEqual(await shared.get('account/shop'), { version: payments, schema: 1, state: { balance: (payments * (payments + 1)) / 2 } });
});
