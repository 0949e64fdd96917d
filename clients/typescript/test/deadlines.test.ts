// A call ends by its deadline, and a keeper that is silent costs it little.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { Client, Unavailable } from 'twinrun';

import { client, keepers, newAccount, startingAtFirst, token, urls } from './cluster.js';
import { broken, type Fault, faulty, paused } from './proxy.js';

/** How late a busy host may make a call. */
const SLACK_MS = 2000;

const trickle = (ms: number): Fault => async (request) => {
  const answer = await fetch(request);
  const bytes = Buffer.from(await answer.arrayBuffer());
  async function* pieces() {
    for (const byte of bytes) yield await sleep(ms / bytes.length, Uint8Array.of(byte));
  }
  return new Response(pieces() as unknown as ReadableStream, answer);
};

async function timed(work: Promise<unknown>): Promise<number> {
  const began = performance.now();
  await work;
  return performance.now() - began;
}

test('a thousand calls keep their deadline when every keeper is paused', async (t) => {
  const stuck = new Client(await Promise.all(urls.map(() => paused(t))), token, { timeoutMs: 3000 });
  const calls = Array.from({ length: 1000 }, (_, it) => stuck.invoke('account/a', 'deposit', { amount: 1 }, { key: `${it}` }));
  assert.ok((await timed(Promise.all(calls.map((call) => assert.rejects(call, /Unavailable.*unknown/))))) < 3000 + SLACK_MS);
});

test("an answer that trickles ends at the call's own deadline", async (t) => {
  const slow = new Client(await faulty(t, Array<Fault>(9).fill(trickle(18_000))), token);
  assert.ok((await timed(assert.rejects(slow.get(newAccount(), { timeoutMs: 1000 }), Unavailable))) < 1000 + SLACK_MS);
});

test('an answer may take as long as the deadline allows', async (t) => {
  const slow = new Client(await faulty(t, Array<Fault>(99).fill(trickle(6000))), token);
  assert.equal((await slow.invoke(newAccount(), 'deposit', { amount: 1 }, { key: 'k' })).version, 1);
});

test('connections that stay silent are replaced', async (t) => {
  const stall: Fault = () => Promise.resolve(new Response(new ReadableStream()));
  assert.equal(await new Client(await faulty(t, [stall, stall, stall]), token, { timeoutMs: 15_000 }).get(newAccount()), null);
});

test('a signal ends a call and a feed at once', async (t) => {
  const [stuck, signal] = [new Client(await paused(t), token), AbortSignal.timeout(100)];
  const call = assert.rejects(stuck.invoke(newAccount(), 'deposit', { amount: 1 }, { key: 'k', signal }), (error) => error === signal.reason);
  const feed = stuck.changes({ follow: true, signal }).next();
  assert.ok((await timed(Promise.all([call, feed]))) < SLACK_MS);
  assert.ok((await feed).done);
});

test('aborted calls leave the client whole', async () => {
  const [single, account] = [new Client(urls.slice(0, 1), token), newAccount()];
  const many = (signal?: AbortSignal) => Array.from({ length: 600 }, () => single.get(account, { signal }));
  for (const ms of [0, 1, 2, 5, 10, 20]) await Promise.allSettled(many(AbortSignal.timeout(ms)));
  assert.deepEqual(await Promise.all(many()), Array(600).fill(null));
});

test('a short timeout is enough to pass a paused and a broken keeper', async (t) => {
  const hasty = startingAtFirst(t, [await paused(t), await broken(t), ...urls], 2000);
  assert.equal((await hasty.invoke(newAccount(), 'deposit', { amount: 1 }, { key: 'k' })).version, 1);
});

test('the feed is followed past a paused keeper', async (t) => {
  await client.invoke(newAccount(), 'deposit', { amount: 1 }, { key: 'k' });
  const follower = startingAtFirst(t, [await paused(t), ...urls], 3000);
  assert.equal((await follower.changes({ follow: true, pageSize: 1 }).next()).value?.commits.length, 1);
});

test('p99 stays under a second while one keeper is paused', async (t) => {
  const [callers, calls, times] = [8, 250, [] as number[]];
  const [shared, { pid }] = [startingAtFirst(t, urls, 5000), keepers[0]!];
  t.after(() => process.kill(pid, 'SIGCONT'));
  const pay = async (_: unknown, caller: number) => {
    const account = newAccount();
    for (let number = 0; number < calls; number++) {
      if (caller === 0 && number === 10) process.kill(pid, 'SIGSTOP');
      times.push(await timed(shared.invoke(account, 'deposit', { amount: 1 }, { key: `${number}` })));
    }
    assert.deepEqual(await shared.get(account), { version: calls, schema: 1, state: { balance: calls } });
  };
  await Promise.all(Array.from({ length: callers }, pay));
  assert.ok(times.filter((ms) => ms >= 1000).length < times.length / 100);
});
