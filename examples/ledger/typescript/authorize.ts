// A card payment: a lookup, many clock reads and random draws, a debit and a sent credit.

import { Key, SECOND, decline, lookup, retry } from '@twinrun/sdk';
import { z } from 'zod';

import { Amount, account, post } from './account';
import { sendCredit } from './transfer';

/** The lowest score that is declined. */
const RISKY = 90;
/** These stand in for a real authorization's rules, so that the handler makes as many runtime calls. */
const RULES = 20;
const CODE_ALPHABET = '0123456789ABCDEFGHJKMNPQRSTVWXYZ';
const CODE_LENGTH = 10;

const Authorize = z.strictObject({
  amount: Amount,
  currency: z.string().regex(/^[A-Za-z]{3}$/, 'a currency is three letters, such as EUR'),
  merchant: Key,
});
const Authorization = z.object({ at: z.int(), balance: z.bigint(), code: z.string() });

/** Asks `risk` to score a payment from 0 to 99. */
const score = lookup('risk', {
  timeout: 8 * SECOND,
  answer: z.object({ score: z.int().min(0).max(255) }),
  request: (query: { account: string; merchant: string; amount: bigint; currency: string }) => ({ path: '/score', query }),
  interpret: ({ status, json }) => (status === 200 && json ? json.score : retry(`it answered ${status}, with no score`)),
});

account.public('authorize', { input: Authorize, result: Authorization }, async (cx, { merchant, amount, currency }) => {
  // Before the state is touched, so that a slow answer holds up nobody else.
  if ((await cx.lookup(score, { account: cx.key, merchant, amount, currency })) >= RISKY) decline('risk');
  const { balance } = await post(cx, -amount);
  sendCredit(cx, merchant, amount);

  for (let rule = 0; rule < RULES; rule++) {
    cx.nowMicros();
    cx.random();
  }
  let code = '';
  while (code.length < CODE_LENGTH) code += CODE_ALPHABET.charAt(cx.randomRange(0, CODE_ALPHABET.length));
  return { at: cx.nowMicros(), balance, code };
});
