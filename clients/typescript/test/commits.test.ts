// An entity's history, and the change feed.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { Client } from 'twinrun';

import { client, newAccount, token, urls } from './cluster.js';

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
  assert.deepEqual(await all(client.history(account, { before: new Date(2020, 0) })), []);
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
