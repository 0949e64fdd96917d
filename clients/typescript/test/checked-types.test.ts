// Calls with the types that openapi-typescript generates.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';

import { newAccount, token, urls } from './cluster.js';

// The compiler fails on a `@ts-expect-error` that is not needed.
const PROGRAM = `
import { Client } from 'twinrun';
import type { components, paths } from './ledger.js';

const [url = '', token = '', name = ''] = process.argv.slice(2);
const client = new Client(url, token);
const [ledger, account, key] = [client.typed<paths>(), \`account/\${name}\` as const, 'k'];
const paid = await ledger.invoke(account, 'deposit', { amount: 9007199254740993n }, { key });
console.log(\`\${BigInt(paid.result.balance) + 1n}\`);

export async function mistakes() {
  // @ts-expect-error The balance may be a bigint.
  void (paid.result.balance + 1);
  const plain = await client.invoke<components['schemas']['ResultBalance']>(account, 'deposit', {}, { key });
  // @ts-expect-error So it may when the type is given by hand.
  void (plain.result.balance + 1);
  // @ts-expect-error The result has no such field.
  void paid.result.amount;
  // @ts-expect-error The input has no such field.
  await ledger.invoke(account, 'deposit', { amount: 1, to: 'bob' }, { key });
  // @ts-expect-error The input lacks a field.
  await ledger.invoke(account, 'transfer', { amount: 1 }, { key });
  // @ts-expect-error There is no such handler.
  await ledger.invoke(account, 'deposti', { amount: 1 }, { key });
  void ((await ledger.query(account, 'covers', { amount: 1n })).result satisfies boolean);
  // @ts-expect-error The query gives no text.
  void ((await ledger.query(account, 'covers', { amount: 1 })).result satisfies string);
  // @ts-expect-error This handler is no query.
  await ledger.query(account, 'deposit', { amount: 1 });
  // @ts-expect-error There is no such type.
  await ledger.invoke('acount/a', 'deposit', { amount: 1 }, { key });
}
`;

test('generated types pass the compiler, catch mistakes, and make a payment', async (t) => {
  const cwd = mkdtempSync('generated-');
  t.after(() => rmSync(cwd, { recursive: true }));
  const run = (command: string) => execFileSync('sh', ['-c', `${command} 2>&1`], { cwd, encoding: 'utf8' });
  const api = await fetch(`${urls[0]}/v1/openapi.json`, { headers: { authorization: `Bearer ${token}` } });
  writeFileSync(`${cwd}/api.json`, await api.text());
  writeFileSync(`${cwd}/pay.ts`, PROGRAM);
  run('openapi-typescript api.json --default-non-nullable false --output ledger.d.ts');
  assert.equal(run('tsc --strict --skipLibCheck --module nodenext --target es2023 pay.ts || true'), '');
  assert.equal(run(`node pay.js ${urls[0]} ${token} ${newAccount()}`), '9007199254740994\n');
});
