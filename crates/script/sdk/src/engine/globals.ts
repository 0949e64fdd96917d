// Points the language's own clock and random numbers at the recorded ones, and bars what cannot be recorded.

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
