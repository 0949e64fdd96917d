// Gives the client's rate beside those of Node.js's own HTTP library and of undici.
//
// Each contender makes deposits to the cluster in `TWINRUN_MANIFEST`, with an account for each caller.
// They take turns, and each one's best round is shown. Usage: rates.js [SECONDS_FOR_A_ROUND]

import { randomUUID } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { Agent, request } from 'node:http';

import { Client } from 'twinrun';
import { Pool } from 'undici';

const { token, nodes } = JSON.parse(readFileSync(process.env.TWINRUN_MANIFEST ?? '', 'utf8')) as { token: string; nodes: { http?: string }[] };
const url = new URL(nodes.find((node) => node.http)?.http ?? '');
const ROUND_MS = 1000 * Number(process.argv[2] ?? 3);
const ROUNDS = 3;
const BODY = { amount: 1 };

type Deposit = (account: string, key: string) => Promise<{ version: number }>;

const [agent, pool, client] = [new Agent({ keepAlive: true, maxFreeSockets: Infinity }), new Pool(url), new Client(url.origin, token)];
const head = (account: string, key: string) => ({
  method: 'POST',
  path: `/v1/entities/${account}/deposit`,
  headers: { authorization: `Bearer ${token}`, 'idempotency-key': key },
});

const contenders: Record<string, Deposit> = {
  'node:http': (account, key) =>
    new Promise((resolve, reject) => {
      request({ ...head(account, key), host: url.hostname, port: url.port, agent }, (response) => {
        let text = '';
        response.on('data', (piece: Buffer) => (text += piece.toString())).on('end', () => resolve(JSON.parse(text) as { version: number }));
      }).on('error', reject).end(JSON.stringify(BODY));
    }),
  undici: async (account, key) => (await (await pool.request({ ...head(account, key), body: JSON.stringify(BODY) })).body.json()) as { version: number },
  twinrun: (account, key) => client.invoke(account, 'deposit', BODY, { key }),
};

async function measure(deposit: Deposit, callers: number): Promise<{ rate: number; cpuUs: number }> {
  const [began, used] = [performance.now(), process.cpuUsage()];
  const caller = async () => {
    let version = 0;
    for (const account = `account/${randomUUID()}`; performance.now() < began + ROUND_MS; ) ({ version } = await deposit(account, `${version}`));
    return version;
  };
  const calls = (await Promise.all(Array.from({ length: callers }, caller))).reduce((sum, it) => sum + it);
  const { user, system } = process.cpuUsage(used);
  return { rate: (1000 * calls) / (performance.now() - began), cpuUs: (user + system) / calls };
}

for (const callers of [64, 500]) {
  const best = new Map<string, { rate: number; cpuUs: number }>();
  for (let round = 0; round < ROUNDS; round++) {
    for (const [name, deposit] of Object.entries(contenders)) {
      const result = await measure(deposit, callers);
      if (!(result.rate <= (best.get(name)?.rate ?? 0))) best.set(name, result);
    }
  }
  const fastestPlain = Math.max(...[...best].flatMap(([name, { rate }]) => (name === 'twinrun' ? [] : rate)));
  const column = (value: number, width: number) => value.toFixed(0).padStart(width);
  for (const [name, { rate, cpuUs }] of best) {
    const figures = `${column(rate, 7)} calls/s ${column((100 * rate) / fastestPlain, 4)}% ${column(cpuUs, 5)} µs of CPU a call`;
    console.log(`${column(callers, 3)} in flight  ${name.padEnd(20)}${figures}`);
  }
}
