// Calls that wait must not open so many connections that the handshakes make more calls wait.

import assert from 'node:assert/strict';
import { subscribe, unsubscribe } from 'node:diagnostics_channel';
import { once } from 'node:events';
import { type AddressInfo, createServer, type Socket } from 'node:net';
import { test, type TestContext } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { Client, Unavailable } from 'twinrun';

import { ca, tls } from './certificate.js';
import { newAccount, token, urls } from './cluster.js';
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

test('a call is turned away if its turn would come too late', async (t) => {
  // Time passes only as the test says.
  let now = 0;
  t.mock.method(performance, 'now', () => now);
  const stuck = new Client(await paused(t), token, { timeoutMs: 1_000_000 });
  const [first, rest] = [new AbortController(), new AbortController()];
  t.after(() => rest.abort());
  const offer = (count: number, { signal }: AbortController) => Array.from({ length: count }, () => stuck.get('account/a', { signal }).catch(() => null));
  const ended = offer(100, first);
  void offer(9000, rest);
  first.abort();
  await Promise.all(ended);
  now = 400_000;
  await assert.rejects(stuck.get('account/a', { signal: AbortSignal.timeout(60_000) }), /started nothing: too many other calls/);
});

/** A client of a server that ends no answer. A call keeps its connection until it is dropped. */
async function heldCalls(t: TestContext) {
  // No time passes, so no attempt is hedged, and none is given up while its answer still comes.
  t.mock.method(performance, 'now', () => 0);
  const [called, sockets] = [[] as string[], [] as Socket[]];
  const [endings, socketOf] = [new Map<string, AbortController>(), new Map<string, Socket>()];
  const server = createServer((socket) => {
    sockets.push(socket.on('error', () => null));
    socket.once('data', (request) => {
      called.push(/(\w+) HTTP/.exec(request.toString())?.[1] ?? '');
      socketOf.set(/idempotency-key: (\S+)/i.exec(request.toString())?.[1] ?? '', socket);
      socket.write('HTTP/1.1 200 \r\ncontent-length: 1000000\r\n\r\n');
    });
  });
  const trickle = setInterval(() => sockets.forEach((socket) => socket.writable && socket.bytesWritten && socket.write(' ')), 500);
  t.after(() => {
    endings.forEach((ending) => ending.abort());
    clearInterval(trickle);
    server.close();
    sockets.forEach((socket) => socket.destroy());
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const client = new Client(`http://127.0.0.1:${(server.address() as AddressInfo).port}`, token, { timeoutMs: 1_000_000 });
  const until = async (isSo: () => boolean) => {
    while (!isSo()) await sleep(10, null, { signal: t.signal });
  };
  const start = (handler: string, key: string) => {
    const ending = new AbortController();
    endings.set(key, ending);
    void client.invoke('till/a', handler, 1, { key, signal: ending.signal }).catch(() => null);
  };
  const drop = async (key: string) => {
    await until(() => socketOf.has(key));
    endings.get(key)?.abort();
    socketOf.get(key)?.destroy();
  };
  return { called, until, start, drop };
}

test('calls that wait for a slow handler leave a connection for another', { timeout: 120_000 }, async (t) => {
  const { called, until, start } = await heldCalls(t);
  // They fill the connections, the queue for those, and part of the lobby.
  for (let number = 0; number < 1500; number++) start('pay_out', `${number}`);
  await until(() => called.length >= 512);
  start('deposit', 'k');
  await until(() => called.includes('deposit'));
  assert.ok(called.indexOf('deposit') < 1024, 'it waited behind the others');
});

test('a later handler gets only a few places ahead of its turn', { timeout: 120_000 }, async (t) => {
  const { called, until, start, drop } = await heldCalls(t);
  for (let number = 0; number < 2000; number++) start('pay_out', `${number}`);
  await until(() => called.length >= 512);
  for (let number = 0; number < 100; number++) start('deposit', `d${number}`);
  for (let number = 0; number < 600; number++) await drop(`${number}`);
  await until(() => called.length >= 512 + 600);
  // The first 16 took spare connections, and the next 16 spare places in the queue for those.
  assert.equal(called.filter((handler) => handler === 'deposit').length, 32);
});

test('every call of a burst gets its turn', async () => {
  const [client, account] = [new Client(urls, token, { timeoutMs: 300_000 }), newAccount()];
  assert.deepEqual(await Promise.all(Array.from({ length: 1500 }, () => client.get(account))), Array(1500).fill(null));
});
