// Idempotency keys that carry their date.

import { randomUUID } from 'node:crypto';

/**
 * Makes an idempotency key that carries the present time.
 *
 * The cluster keeps it for a set time, three days by default, and then answers it with `KeyExpired`.
 * Make one for each payment, save it with the payment, and use it for every repeat.
 */
export function newKey(): string {
  // A UUIDv7 of RFC 9562. After its version, it has the same fields as a random UUID.
  const time = Date.now().toString(16).padStart(12, '0');
  return `dated_${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}
