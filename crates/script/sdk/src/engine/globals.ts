// Points the language's own clock and random numbers at the recorded ones, and bars what cannot be recorded.

import { Declined } from '../endings.js';
import * as host from '../host.js';
import * as web from './web.js';

const MachineDate = Date;
const now = () => Math.floor(host.now() / 1000);
const RecordedDate = new Proxy(MachineDate, {
  construct: (target, parts, of) => Reflect.construct(target, parts.length > 0 ? parts : [now()], of) as Date,
  apply: () => new MachineDate(now()).toString(),
});
MachineDate.now = now;
MachineDate.prototype.constructor = RecordedDate;
Math.random = host.random;

function barred(name: string, instead: string) {
  // It is no arrow, so that `new` reaches it too.
  return function () {
    host.fail(`${name} would differ between a handler's copies; use ${instead}`);
  };
}

const OUTSIDE = 'cx.lookup to read from outside, and cx.effect to change it';
const LATER = 'cx.sleep for a short wait, and cx.sendAfter for a durable timer';
const bar = (names: string[], instead: string) => Object.fromEntries(names.map((name) => [name, barred(name, instead)]));

Object.assign(globalThis, web, bar(['fetch', 'WebSocket', 'XMLHttpRequest'], OUTSIDE), bar(['setTimeout', 'setInterval', 'setImmediate'], LATER), {
  Date: RecordedDate,
  performance: { now: barred('performance.now', 'cx.now') },
});
for (const name of ['Atomics', 'SharedArrayBuffer']) Reflect.deleteProperty(globalThis, name);
// Its setter would swallow `record[key] = value` for that one key.
Reflect.deleteProperty(Object.prototype, '__proto__');

// The other calls in it have committed, and a `catch` would not know of them.
const all = Promise.all.bind(Promise);
Promise.all = (values: Iterable<unknown>) =>
  all(values).catch((thrown: unknown) => {
    if (thrown instanceof Declined) host.barCommit('the handler caught a decline from Promise.all, which does not undo its other calls; use Promise.allSettled');
    throw thrown;
  });

/** The engine's method would ignore a locale and its options, such as a time zone. They are its arguments from `first` on. */
function barLocales(prototype: object, name: string, first = 0): void {
  const method = Reflect.get(prototype, name) as (...parts: unknown[]) => unknown;
  function value(this: unknown, ...parts: unknown[]) {
    if (parts.slice(first).some((it) => it !== undefined)) host.fail(`${name} takes no locale or options, as there is no Intl`);
    return Reflect.apply(method, this, parts);
  }
  Object.defineProperty(prototype, name, { value, writable: true, configurable: true });
}

for (const { prototype } of [Array, BigInt, MachineDate, Number]) barLocales(prototype, 'toLocaleString');
for (const name of ['toLocaleDateString', 'toLocaleTimeString']) barLocales(MachineDate.prototype, name);
for (const name of ['toLocaleLowerCase', 'toLocaleUpperCase']) barLocales(String.prototype, name);
barLocales(String.prototype, 'localeCompare', 1);
