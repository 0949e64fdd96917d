// Lookups in indexes.

import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { test } from 'node:test';

import { client } from './cluster.js';

const WIDE = 2n ** 64n;

test('a lookup finds a range in pages, and in either order', async () => {
  const merchant = `${randomUUID()} &+"é`;
  const entries = [0n, 1n, 2n, 3n].map((nth) => ({ entity: `slip/${randomUUID()}`, values: [merchant, 'paid', WIDE + nth] }));
  for (const { entity, values } of entries) await client.invoke(entity, 'file', { merchant, status: 'paid', at: values[2] }, { key: 'k' });
  const whole = { entries, next: null, complete: true, fields: ['merchant', 'status', 'at'] };
  assert.deepEqual(await client.lookup('slip', 'by_merchant', { prefix: [merchant] }), whole);

  const newest = { prefix: [merchant, 'paid'], from: WIDE + 1n, before: WIDE + 9n, descending: true, limit: 2 };
  const first = await client.lookup('slip', 'by_merchant', newest);
  const second = await client.lookup('slip', 'by_merchant', { ...newest, cursor: first.next });
  assert.deepEqual([first.entries, second.entries, second.next], [[entries[3], entries[2]], [entries[1]], null]);
});

test('a mistake in a lookup is named', async () => {
  await assert.rejects(client.lookup('slip', 'by_shop'), { name: 'Refused', code: 'not_found' });
  await assert.rejects(client.lookup('slip', 'by_merchant', { prefix: ['x'.repeat(600)] }), /512 bytes/);
  await assert.rejects(client.lookup('slip', 'by_merchant', { prefix: ['x'.repeat(60_000)] }), /URL over/);
});
