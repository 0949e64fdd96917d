// Settings that are wrong or unusual.

import assert from 'node:assert/strict';
import { readFileSync, writeFileSync } from 'node:fs';
import { test, type TestContext } from 'node:test';

import { Client, Misconfigured } from 'twinrun';

import { ca, tls } from './certificate.js';
import { newAccount, token, urls } from './cluster.js';
import { faulty } from './proxy.js';

const httpsUrls = (t: TestContext) => faulty(t, [], tls);

const deposit = (client: Client) => client.invoke(newAccount(), 'deposit', { amount: 1 }, { key: 'k', timeoutMs: 5000 });

test('an authority is a path or a PEM text, and a byte order mark is no part of it or of a token', async (t) => {
  const [https, path] = [await httpsUrls(t), `${process.env.TWINRUN_MANIFEST}.ca`];
  writeFileSync(path, `\ufeff${ca}`);
  for (const ca of [path, readFileSync(path), readFileSync(path, 'utf8')]) {
    assert.equal((await deposit(new Client(https, `\ufeff${token}\r\n`, { ca }))).version, 1);
  }
  assert.throws(() => new Client(https, token, { ca: Buffer.from(token) }), /no certificate/);
});

test('a certificate that is not trusted is named', async (t) => {
  await assert.rejects(deposit(new Client(await httpsUrls(t), token)), /Misconfigured.*certificate/);
});

test('a URL that leads to no keeper is named', async (t) => {
  const [stranger = ''] = await faulty(t, Array.from({ length: 9 }, () => () => Promise.resolve(new Response('<h1>Not Found</h1>', { status: 404 }))));
  for (const url of [stranger, `${urls[0]}/v1`, urls[0]!.replace('http:', 'https:')]) {
    await assert.rejects(new Client(url, token).get(newAccount()), (error) => error instanceof Misconfigured && error.message.includes(url));
  }
  // A proxy's error page looks the same, and may follow a write that ran.
  await assert.rejects(deposit(new Client(stranger, token)), /Unavailable.*not from Twinrun/);
});
