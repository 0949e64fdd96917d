// Talks to `twinrun test-kit`, whose side is in the worker's `kit.rs`.

import { type ChildProcessWithoutNullStreams, spawn } from 'node:child_process';
import type { Socket } from 'node:net';
import { createInterface } from 'node:readline';

const MARK = '\0bigint:';

/** `JSON.stringify`, with each `bigint` as a plain integer. */
export function toJson(value: unknown): string {
  const marked = JSON.stringify(value ?? null, (_, it: unknown) => (typeof it === 'bigint' ? `${MARK}${it}` : it));
  return marked.replace(/"\\u0000bigint:(-?\d+)"/g, '$1');
}

function fromJson(text: string): unknown {
  return JSON.parse(text, (_, it: unknown) => (typeof it === 'string' && it.startsWith(MARK) ? BigInt(it.slice(MARK.length)) : it));
}

type Line = { value: unknown } | { error: string } | { service: string; request: unknown };

export class KitProcess {
  readonly #child: ChildProcessWithoutNullStreams;
  readonly #lines: AsyncIterator<string>;
  readonly #ended: Promise<Error>;
  readonly #fake: (service: string, request: unknown) => Promise<unknown>;
  #latest: Promise<unknown> = Promise.resolve();

  constructor(parts: string[], fake: (service: string, request: unknown) => Promise<unknown>) {
    const program = process.env.TWINRUN ?? 'twinrun';
    const child = (this.#child = spawn(program, ['test-kit', ...parts]));
    let output = '';
    child.stderr.setEncoding('utf8').on('data', (text: string) => {
      output = (output + text).slice(-10_000);
      process.stderr.write(text);
    });
    child.stdin.on('error', () => undefined);
    this.#ended = new Promise((resolve) => {
      child.on('error', (error) => resolve(new Error(`cannot run ${program}; put it on the PATH, or name it in $TWINRUN`, { cause: error })));
      child.on('close', () => resolve(new Error(`the test kit has ended: ${output.trim()}`)));
    });
    this.#lines = createInterface(child.stdout)[Symbol.asyncIterator]();
    this.#fake = fake;
    this.#keepNodeAlive(false);
  }

  /** Orders run one after another. */
  order<T>(name: string, details: unknown = null): Promise<T> {
    const line = toJson({ [name]: details });
    const answer = this.#latest.then(() => this.#exchange(line));
    this.#latest = answer.catch(() => undefined);
    return answer as Promise<T>;
  }

  async close(): Promise<void> {
    await this.#latest;
    this.#child.stdin.end();
  }

  async #exchange(order: string): Promise<unknown> {
    const failures: unknown[] = [];
    this.#keepNodeAlive(true);
    try {
      for (let next = order; ; ) {
        this.#child.stdin.write(`${next}\n`);
        const read = await Promise.race([this.#lines.next(), this.#ended]);
        if (read instanceof Error || read.done) throw await this.#ended;
        const line = fromJson(read.value) as Line;
        if (!('service' in line)) {
          // An assertion in a fake must fail the test, and not pass for an outage.
          if (failures.length > 0) throw failures[0];
          if ('error' in line) throw new Error(line.error);
          return line.value;
        }
        next = toJson(await this.#fake(line.service, line.request).catch((error: unknown) => void failures.push(error)));
      }
    } finally {
      this.#keepNodeAlive(false);
    }
  }

  /** The child ends with its input, so a test need not close its kit. */
  #keepNodeAlive(is: boolean): void {
    const { stdin, stdout, stderr } = this.#child;
    const pipes = ([stdin, stdout, stderr] as Socket[]).filter((it) => !it.destroyed);
    for (const it of [this.#child, ...pipes]) it[is ? 'ref' : 'unref']();
  }
}
