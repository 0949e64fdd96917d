// A local cluster for the tests, with outside services that they can break.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createServer } from 'node:http';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';

/** @typedef {{name: string, pid: number, http: string, data_dir: string, argv: string[]}} Process */

/** @param {() => unknown} holds */
export async function until(holds) {
  for (const deadline = Date.now() + 60_000; !(await holds()); await sleep(100)) assert.ok(Date.now() < deadline, `${holds} never held`);
}

/** A key of a caller whose clock shows this time. @param {number} ms */
export function datedKey(ms) {
  const time = ms.toString(16).padStart(12, '0');
  return `dated_${time.slice(0, 8)}-${time.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

/** Stands for both `bank` and `risk`. It gives every request the same answer. */
class Service {
  status = 200;
  outcome = 'paid';
  answerAll = () => {};
  #turn = Promise.resolve();
  port = 0;
  #server = createServer((request, response) => {
    request.resume().on('end', () => this.#turn.then(() => response.writeHead(this.status).end(JSON.stringify({ status: this.outcome, score: 0 }))));
  });

  async start() {
    await once(this.#server.listen(this.port, '127.0.0.1'), 'listening');
    this.port = /** @type {import('node:net').AddressInfo} */ (this.#server.address()).port;
  }

  /** No request is answered until `answerAll`. */
  holdAll() {
    this.#turn = new Promise((resolve) => (this.answerAll = resolve));
  }

  stop() {
    this.#server.close().closeAllConnections();
  }
}

export class LocalCluster {
  folder = mkdtempSync(join(tmpdir(), 'dashboard-'));
  service = new Service();
  token = '';
  /** @type {Process[]} */
  nodes = [];
  /** @type {import('node:child_process').ChildProcess[]} */
  #children = [];

  async start() {
    await this.service.start();
    const services = ['bank', 'risk'].flatMap((name) => ['--service', `${name}=http://127.0.0.1:${this.service.port}`]);
    const flags = ['--dir', this.folder, '--port', '0', '--workers', '8', '--copies', '2', '--allow-faults', '--specimens'];
    this.#children.push(spawn(process.env.TWINRUN ?? '', ['dev', ...flags, ...services], { stdio: ['ignore', 'ignore', 'inherit'] }));
    const manifest = join(this.folder, 'cluster.json');
    await until(() => existsSync(manifest));
    ({ token: this.token, nodes: this.nodes } = JSON.parse(readFileSync(manifest, 'utf8')));
  }

  async stop() {
    this.service.stop();
    const running = this.#children.filter((child) => child.kill());
    await Promise.all(running.map((child) => once(child, 'exit')));
    rmSync(this.folder, { recursive: true });
  }

  /** @param {string} name */
  node(name) {
    return this.nodes.find((node) => node.name === name) ?? assert.fail(`there is no ${name}`);
  }

  /** @param {string} name */
  kill(name) {
    process.kill(this.node(name).pid, 'SIGKILL');
  }

  /** @param {string} name @param {string[]} flags */
  restart(name, ...flags) {
    const [program, ...argv] = this.node(name).argv;
    const child = spawn(program, [...argv, ...flags], { stdio: 'ignore' });
    this.node(name).pid = child.pid ?? assert.fail(`${name} did not start`);
    this.#children.push(child);
  }

  /** @param {string} path @param {object | string} [body] @param {{key?: string, method?: string}} [options] */
  async call(path, body, { key = crypto.randomUUID(), method = body ? 'POST' : 'GET' } = {}) {
    const headers = { authorization: `Bearer ${this.token}`, 'idempotency-key': key, prefer: 'wait=2' };
    const text = typeof body === 'string' ? body : JSON.stringify(body);
    return (await fetch(`${this.nodes[0].http}/v1/${path}`, { method, headers, body: text })).json();
  }

  /** Runs `twinrun invoke`, which is a Rust client, and waits for it to end however it does.
   * @param {{key?: string, token?: string, input?: object}} options */
  invokeFromRust({ key = datedKey(Date.now()), token = this.token, input = { amount: 1 } }) {
    const words = ['invoke', '--cluster', this.folder, '--wait', '1', '--key', key, 'account/rust', 'deposit', JSON.stringify(input)];
    return once(spawn(process.env.TWINRUN ?? '', words, { stdio: 'ignore', env: { ...process.env, TWINRUN_TOKEN: token } }), 'exit');
  }

  /** Makes an operator's change as of the present revision, and repeats it until it is taken.
   * @param {string} path @param {object} body */
  order(path, body) {
    return until(async () => {
      const { revision } = await this.call('revision');
      return !(await this.call(`${path}?revision=${revision}`, body)).code;
    });
  }

  /** Invokes a handler of an account, and resends until the outcome is known.
   * @param {string} account @param {string} handler @param {object | string} body @param {string} [key] */
  invoke(account, handler, body, key = crypto.randomUUID()) {
    return until(async () => (await this.call(`entities/account/${encodeURIComponent(account)}/${handler}`, body, { key })).code !== 'unavailable');
  }

  /** Keeps invoking a handler until `work` has finished.
   * @param {string} account @param {string} handler @param {object} body @param {() => Promise<unknown>} work */
  async underLoad(account, handler, body, work) {
    const load = setInterval(() => this.call(`entities/account/${encodeURIComponent(account)}/${handler}`, body).catch(() => {}), 50);
    await work().finally(() => clearInterval(load));
  }
}
