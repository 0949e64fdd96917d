// Calls that wait must not open so many connections that the handshakes make more calls wait.

import assert from 'node:assert/strict';
import { subscribe, unsubscribe } from 'node:diagnostics_channel';
import { test, type TestContext } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { Client, Unavailable } from 'twinrun';

import { ca, tls } from './certificate.js';
import { newAccount, token } from './cluster.js';
import { type Fault, faulty, paused } from './proxy.js';

/** The list grows by each connection that is opened to the URL. */
function dialsOf(t: TestContext, url: string): unknown[] {
  const dials: unknown[] = [];
  const note = (message: unknown) => {
    if ((message as { connectParams: { port: string } }).connectParams.port === new URL(url).port) dials.push(message);
  };
  subscribe('undici:client:beforeConnect', note);
  t.after(() => unsubscribe('undici:client:beforeConnect', note));
  return dials;
}

test('a burst opens few connections to a keeper that ends no handshake', async (t) => {
  const url = (await paused(t)).replace('http:', 'https:');
  const [stuck, dials, began] = [new Client(url, token, { ca, timeoutMs: 2000 }), dialsOf(t, url), performance.now()];
  await Promise.all(Array.from({ length: 500 }, () => assert.rejects(stuck.get('account/a'), Unavailable)));
  // The budget is 16 in each half second, and a timer may fire a little early.
  assert.ok(dials.length <= 16 * (2 + (performance.now() - began) / 500), `${dials.length} connections`);
});

test('a hedge that loses keeps its connection', async (t) => {
  const delay: Fault = async (request) => {
    const answer = await fetch(request);
    const bytes = Buffer.from(await answer.arrayBuffer());
    async function* pieces() {
      yield await sleep(400, bytes);
    }
    return new Response(pieces() as unknown as ReadableStream, answer);
  };
  const [url = ''] = await faulty(t, Array<Fault>(99).fill(delay), tls);
  const [slow, dials] = [new Client(url, token, { ca }), dialsOf(t, url)];
  for (let calls = 0; calls < 12; calls++) assert.equal(await slow.get(newAccount()), null);
  assert.ok(dials.length <= 8, `${dials.length} connections`);
});
