// The TypeScript half of a worker whose accounts are the Rust ledger's.

import { Key, entity, rustEntity } from '@twinrun/sdk';
import { z } from 'zod';

const Change = z.object({ amount: z.bigint() });
const credit = rustEntity('account').handler('credit', { input: Change, result: z.object({ balance: z.bigint() }) });
const collect = rustEntity('fees').posting('collect', { input: Change });
const status = rustEntity('merchant_status', z.object({ closed: z.boolean().default(false) }), { shared: true });

const voucher = entity('voucher', z.object({ left: z.bigint().default(0n) }));

voucher.internal('load', { input: z.bigint() }, async (cx, amount) => ((await cx.state()).left += amount));

voucher.posting('reward', { input: z.bigint() }, async (cx, amount) => void ((await cx.state()).left += amount));

voucher.public('spend', { input: Key }, async (cx, merchant) => {
  if ((await cx.shared(status, merchant)).closed) return 'closed';
  (await cx.state()).left -= 10n;
  cx.post('house', collect, { amount: 1n });
  cx.send(merchant, credit, { amount: 2n });
  return (await cx.call(merchant, credit, { amount: 7n })).balance + 1000n;
});
