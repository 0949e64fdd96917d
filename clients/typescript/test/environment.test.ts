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
  // It leads to a keeper from its second request on, so a resend would succeed.
  const stranger = async () => (await faulty(t, [() => Promise.resolve(new Response('<h1>Not Found</h1>', { status: 404 }))]))[0]!;
  const isNamed = (url: string) => (error: unknown) => error instanceof Misconfigured && error.message.includes(url);
  const wrong = [`${urls[0]}/v1`, urls[0]!.replace('http:', 'https:')];
  for (const url of [await stranger(), ...wrong]) await assert.rejects(new Client(url, token).get(newAccount(), { timeoutMs: 5000 }), isNamed(url));
  for (const url of wrong) await assert.rejects(deposit(new Client(url, token)), isNamed(url));
  // A proxy's error page looks the same as a stranger's, and may follow a write that ran.
  for (const url of [await stranger(), `${await stranger()}/twinrun`]) {
    await assert.rejects(deposit(new Client(url, token)), new RegExp(`Unavailable.*outcome is unknown.*${url}.*not from Twinrun`));
  }
});
