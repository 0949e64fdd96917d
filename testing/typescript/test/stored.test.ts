import assert from 'node:assert/strict';
import { mkdtempSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';

import { TestKit } from '@twinrun/sdk/testing';

import { fill, jar, purse, shake } from '../src/stored';

const kit = new TestKit();

test('state that a build would not store again whole is left as it is', async () => {
  for (const [stored, schema, reason] of [
    [{ cents: 1n, colour: 'red' }, 1, /`colour` is stored, and this build would drop it; .* the option `upgrade`/],
    [{ cents: '1' }, 1, /cents: Invalid input/],
    [{ cents: 1n, rate: 2n ** 60n + 1n }, 1, /rate: Invalid input/],
    [{ cents: 1n }, 2, /the state has schema 2, and this build knows 1/],
  ] as const) {
    await kit.store(jar, 'a', schema, stored);
    await assert.rejects(kit.invoke('a', shake, {}), { code: 'unavailable', reason });
  }
});

test('bigints are found in unions, tuples and lists, at any size', async () => {
  const holds = [{ kind: 'cash', amount: -(2n ** 127n) }, { kind: 'share', part: [2, 3n] }];
  await kit.store(purse, 'a', 2, { cents: 1n, holds });
  await kit.invoke('a', fill, { cents: 1n });
  assert.deepEqual(await kit.state(purse, 'a'), { cents: 2n, holds });
});

test('an earlier schema is migrated, and an earlier shape is upgraded', async () => {
  await kit.store(purse, 'old', 1, { euros: 2n ** 53n + 1n });
  assert.equal(await kit.invoke('old', fill, { cents: 1n }), (2n ** 53n + 1n) * 100n + 1n);
  await kit.store(purse, 'renamed', 2, { pence: 5n });
  assert.equal(await kit.invoke('renamed', fill, { cents: 1n }), 6n);
  await kit.store(purse, 'odd', 2, { pence: 5n, colour: 'red' });
  await assert.rejects(kit.invoke('odd', fill, { cents: 1n }), { code: 'unavailable', reason: /after the option `upgrade`, `colour` is stored/ });
  await kit.store(purse, 'broken', 1, {});
  await assert.rejects(kit.invoke('broken', fill, { cents: 1n }), { code: 'unavailable', reason: /TypeError[^]*src\/stored\.ts:\d+/ });
});

const HEAD = `import { entity } from '@twinrun/sdk'; import { z } from 'zod';\n`;
const withState = (state: string, options = '{}') => `entity('a', z.object({ ${state} }), ${options}).public('go', { input: z.null() }, () => 1);`;

for (const [program, why] of [
  [withState('at: z.date().optional()'), /the state of a, at `at`, has a date, which JSON cannot hold/],
  [withState('n: z.string().transform(Number).optional()'), /has a transform/],
  [withState('n: z.union([z.number(), z.bigint()]).optional()'), /a number or a bigint in one place/],
  [withState('n: z.json().optional()'), /holds itself/],
  [withState('n: z.bigint()'), /a new a has no state: n: .*give each field a default/],
  [withState('n: z.bigint().positive().default(0n)'), /a new a has no state: n: Too small/],
  [withState('', `{ carried: ['note'] }`), /`note` is not the stored name of a top-level field/],
  [withState('').replace('go', 'Go!'), /cannot register a\/Go!/],
  [withState('') + withState(''), /two entity types are both called a/],
  [`Date.now();`, /exist only in a handler[^]*index\.ts:2/],
  [`import 'node:fs';`, /Could not resolve "node:fs"/],
  [`for (;;);`, /passed the limit/],
  [``, /there is no handler/],
] as const) {
  test(`a program is refused as it loads: ${why.source}`, async () => {
    const entry = `${mkdtempSync('dist/refused-')}/index.ts`;
    writeFileSync(entry, HEAD + program);
    await assert.rejects(new TestKit(entry).now(), why);
  });
}
