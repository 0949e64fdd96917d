// Calls the HTTP API of the keeper that serves this page.

const TIMEOUT_MS = 8000;

export class Problem extends Error {
  /** @param {{code: string, detail: string, status?: number, effects?: string[]}} document */
  constructor(document) {
    super(document.detail);
    this.code = document.code;
    this.status = document.status;
    this.document = document;
  }
}

/** Keeps the digits of an integer that a number would round. `JSON.stringify` writes them back.
 * @type {(key: string, value: unknown, context?: {source?: string}) => unknown} */
function exact(_, value, context) {
  if (typeof value !== 'number' || Math.abs(value) <= Number.MAX_SAFE_INTEGER) return value;
  return context?.source ? JSON.rawJSON(context.source) : `about ${value}`;
}

/** Resolves to the answer, whose type is the caller's to state, or rejects with a `Problem`.
 * @param {string} path
 * @param {{body?: object, token?: string}} [options] A body makes it a POST.
 * @returns {Promise<any>} */
export async function call(path, { body, token = sessionStorage.token } = {}) {
  const headers = { authorization: `Bearer ${token}`, prefer: 'wait=2' };
  const request = { method: body ? 'POST' : 'GET', headers, body: JSON.stringify(body), signal: AbortSignal.timeout(TIMEOUT_MS) };
  let response, answer;
  try {
    response = await fetch(`v1/${path}`, request);
    answer = /** @type {any} */ (JSON.parse(await response.text(), exact));
  } catch {
    throw new Problem({ code: 'no_answer', detail: 'the keeper that serves this page does not answer' });
  }
  if (!response.ok) throw new Problem(answer);
  return answer;
}

/** The first pages of a list, with at least `wanted` items if it has so many. A page can be empty and still have a next.
 * @template Item
 * @param {string} name
 * @param {string} state
 * @param {number} wanted
 * @returns {Promise<Listed<Item>>} */
export async function list(name, state, wanted) {
  const [items, limit] = [/** @type {Item[]} */ ([]), `${Math.min(Math.max(wanted, 100), 1000)}`];
  for (let cursor = ''; ; ) {
    const page = await call(`${name}?${new URLSearchParams({ state, cursor, limit })}`);
    items.push(...page[name]);
    if (items.length >= wanted || !page.next) return { items, hasMore: Boolean(page.next) };
    cursor = page.next;
  }
}
