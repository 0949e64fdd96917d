// Read-only handlers.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { client, newAccount } from './cluster.js';

test('a query sees the latest commit, and makes none', async () => {
  const [account, amount] = [newAccount(), 9007199254740993n];
  assert.deepEqual(await client.query(account, 'covers', { amount }), { result: false, version: 0 });
  await client.invoke(account, 'deposit', { amount }, { key: 'k' });
  assert.deepEqual(await client.query(account, 'covers', { amount }), { result: true, version: 1 });
  assert.deepEqual(await client.query(account, 'covers', { amount: amount + 1n }), { result: false, version: 1 });
  await assert.rejects(client.query(account, 'deposit', { amount }), { name: 'Refused', code: 'unknown_handler' });
  await assert.rejects(client.query(account, 'covers', { "a+b &=%20é#'": 1 }), /a\+b &=%20é#'/);
});

test('an entity is listed and exported', async () => {
  const [account, amount] = [newAccount(), 9007199254740993n];
  await client.invoke(account, 'deposit', { amount }, { key: 'k' });
  const found: unknown[] = [];
  for await (const entity of client.list('account', { prefix: account.slice('account/'.length) })) found.push(entity);
  for await (const page of client.export('account')) found.push(...page.entities.filter((it) => it.entity === account).map((it) => it.state));
  assert.deepEqual(found, [account, { balance: amount }]);
});
