// Each marked line must be a compile error. Nothing imports this.

import { type Context, HOUR, effect, entity } from '@twinrun/sdk';
import { z } from 'zod';

import { add, card } from './features';
import { jar, shake } from './stored';

const Change = z.object({ amount: z.bigint() });
const credit = card.internal('credit', { input: Change }, () => undefined);
const collect = card.posting('collect', { input: Change }, () => undefined);
const refund = card.bounce('refund', { input: Change }, () => undefined);
const refundJar = jar.bounce('refund', { input: Change }, () => undefined);
export const twin = entity('twin', z.object({ cents: z.bigint().default(0n), rate: z.number().optional() }));
const wire = effect('bank', { input: Change, request: () => ({ path: '/' }), judge: () => 'unknown' });
const wired = card.outcome('wired', wire, () => undefined);

export async function mistakes(cx: Context<typeof card>, twins: Context<typeof twin>): Promise<unknown> {
  cx.send('a', credit, { amount: 1n }, { bounce: refund });
  cx.effect(wire, { amount: 1n }, wired);
  // @ts-expect-error a number is no amount
  cx.send('a', credit, { amount: 1 });
  // @ts-expect-error the field is misspelt
  cx.send('a', credit, { amount: 1n, amuont: 1n });
  // @ts-expect-error a posting takes only `post`
  cx.send('a', collect, { amount: 1n });
  // @ts-expect-error and `post` takes only a posting
  cx.post('a', credit, { amount: 1n });
  // @ts-expect-error the bounce is another type's
  cx.send('a', credit, { amount: 1n }, { bounce: refundJar });
  // @ts-expect-error the bounce takes another input
  cx.send('a', add, 1n, { bounce: refund });
  // @ts-expect-error the timer is another type's, though that has the same state
  twins.sendAfter(HOUR, shake, {});
  // @ts-expect-error the outcome is another type's
  twins.effect(wire, { amount: 1n }, wired);
  // @ts-expect-error the type is not shared
  await cx.shared(jar, 'a');
  // @ts-expect-error the state has no such field
  (await cx.state()).hled = 1n;
  // @ts-expect-error a handler has no `fetch`
  return fetch;
}

card.query('peek', { input: z.null() }, async (cx) => {
  // @ts-expect-error a query's state is frozen
  (await cx.state()).held = 1n;
  // @ts-expect-error a query cannot emit
  return cx.emit as unknown;
});

// @ts-expect-error the result has another type
card.public('count', { input: z.null(), result: z.bigint() }, () => 1);

// @ts-expect-error the state has no such field
entity('indexed', z.object({ status: z.string().optional() }), { indexes: { by_status: ['state'] } });
