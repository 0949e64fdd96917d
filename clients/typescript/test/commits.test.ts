// An entity's history, and the change feed.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { type ChangesOptions, Client } from 'twinrun';

import { client, newAccount, token, urls } from './cluster.js';
import { answerWith, type Fault, faulty } from './proxy.js';

async function all<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const gathered = [];
  for await (const item of items) gathered.push(item);
  return gathered;
}

test('history is paged from the newest commit, or from a time', async () => {
  const [account, amount] = [newAccount(), 9007199254740993n];
  for (const key of 'abcde') await client.invoke(account, 'deposit', { amount }, { key });
  const commits = await all(client.history(account, { pageSize: 2 }));
  assert.equal(commits.map((it) => it.idempotencyKey).join(''), 'edcba');
  assert.deepEqual(commits.at(-1)?.events, [{ amount, balance: amount }]);
  assert.deepEqual(await all(client.history(account, { before: commits[1]?.at, pageSize: 2 })), commits.slice(2));
  const period = { after: commits[3]?.at, before: commits[1]?.at, order: 'oldest', whole: true } as const;
  assert.deepEqual(await all(client.history(account, period)), [commits[3], commits[2]]);
  assert.equal(commits[0]?.origin, account);
  assert.deepEqual(await all(client.history(account, { before: new Date(2020, 0) })), []);
});

test('a history that is cut is not whole', async (t) => {
  const cut = answerWith('{"commits": [], "next": null, "more": false, "missing_through": 7}');
  const reader = new Client(await faulty(t, Array<Fault>(9).fill(cut)), token);
  assert.deepEqual(await all(reader.history(newAccount())), []);
  await assert.rejects(all(reader.history(newAccount(), { whole: true })), { name: 'HistoryCut', missingThrough: 7 });
});

test('the feed starts at a time, and keeps to a type', async () => {
  const account = newAccount();
  for (const key of 'ab') await client.invoke(account, 'deposit', { amount: 1 }, { key });
  const [latest] = await all(client.history(account));
  const own = async (options: ChangesOptions) => (await all(client.changes(options))).flatMap((page) => page.commits).filter((it) => it.entity === account);
  assert.deepEqual(await own({ since: latest?.at, entityType: 'account', pageSize: 1 }), [latest]);
  assert.deepEqual([await own({ entityType: 'card' }), await own({ since: 'now' })], [[], []]);
});

test('a feed that starts now has a cursor before it waits', async (t) => {
  const [account, waits] = [newAccount(), [] as unknown[]];
  const noteWait: Fault = (request) => (waits.push(request.headers.get('prefer')), fetch(request));
  assert.deepEqual((await all(client.changes({ since: 'now', entityType: 'card' }))).map((page) => page.commits), [[]]);
  const start = await new Client(await faulty(t, [noteWait]), token).changes({ since: 'now', follow: true }).next();
  assert.deepEqual(waits, [null]);
  await client.invoke(account, 'deposit', { amount: 1 }, { key: 'k' });
  const later = await all(client.changes({ cursor: start.value?.cursor }));
  assert.ok(later.some((page) => page.commits.some((it) => it.entity === account)));
});

test('a reader of a quiet type gets a cursor past the commits of others', async () => {
  const [start] = await all(client.changes({ since: 'now', entityType: 'card' }));
  await client.invoke(newAccount(), 'deposit', { amount: 1 }, { key: 'k' });
  const pages = await all(client.changes({ cursor: start?.cursor }));
  assert.deepEqual(pages.map((page) => page.commits), [[]]);
  assert.notEqual(pages[0]?.cursor, start?.cursor);
});

test('a feed that is not followed ends although commits keep coming', async () => {
  const [account, [start]] = [newAccount(), await all(client.changes({ since: 'now' }))];
  let deposits = 0;
  const deposit = () => client.invoke(account, 'deposit', { amount: 1 }, { key: `${deposits++}` });
  await deposit();
  for await (const page of client.changes({ cursor: start?.cursor })) {
    assert.ok(page.commits.length > 0 && deposits < 20);
    await deposit();
  }
});

test('the feed resumes from a cursor, and waits for news until it is stopped', async () => {
  const account = newAccount();
  await client.invoke(account, 'deposit', { amount: 1 }, { key: 'old' });
  const old = await all(client.changes({ pageSize: 3 }));
  const keys = (pages: typeof old) => pages.flatMap((page) => page.commits).filter((it) => it.entity === account).map((it) => it.idempotencyKey);
  assert.deepEqual(keys(old), ['old']);

  // The deposit comes after the first wait has ended with an empty page.
  const deposit = sleep(1500).then(() => client.invoke(account, 'deposit', { amount: 1 }, { key: 'new' }));
  const [stop, news]: [AbortController, typeof old] = [new AbortController(), []];
  for await (const page of new Client(urls, token, { timeoutMs: 1000 }).changes({ cursor: old.at(-1)?.cursor, follow: true, signal: stop.signal })) {
    news.push(page);
    if (keys(news).length > 0) stop.abort();
  }
  assert.deepEqual(keys(news), ['new']);
  await deposit;
});

test('an entity is in one part of the feed', async () => {
  const [account, [start]] = [newAccount(), await all(client.changes({ since: 'now' }))];
  await client.invoke(account, 'deposit', { amount: 1 }, { key: 'k' });
  const pages = (await Promise.all(['1/3', '2/3', '3/3'].map((part) => all(client.changes({ cursor: start?.cursor, part }))))).flat();
  assert.equal(pages.flatMap((page) => page.commits).filter((it) => it.entity === account).length, 1);
  await assert.rejects(all(client.changes({ cursor: pages[0]?.cursor, part: '1/4' })), /follows the part/);
});
