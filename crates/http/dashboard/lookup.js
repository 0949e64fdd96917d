// Looks up an entity, its history, and one of its idempotency keys.

import { call } from './api.js';
import { byId, code, facts, input, link, note, table, tag, time, unavailable } from './elements.js';

const HISTORY_ROWS = 10;

/** @param {unknown} value */
const json = (value) => code(JSON.stringify(value));

/** @param {string} path */
async function state(path) {
  const { version, state } = await call(path);
  return facts([['Version', String(version)], ['State', json(state)]]);
}

/** @param {string} path */
async function invocation(path) {
  try {
    const { result, version, copies, sends = 'committed', bounced } = await call(path);
    const delivery = bounced ? tag('span', {}, 'bounced: ', json(bounced)) : sends;
    return facts([['Outcome', `committed as version ${version}`], ['Result', json(result)], ['Sends', delivery], ['Copies', copies.join(', ')]]);
  } catch (thrown) {
    const { code: ending, message, effects } = /** @type {import('./api.js').Problem} */ (thrown);
    if (!['declined', 'diverged', 'handler_failed'].includes(ending)) throw thrown;
    return facts([['Outcome', `${ending}: ${message}`], ['Effects', effects.length > 0 ? code(effects.join(', ')) : 'none']]);
  }
}

/** A table of `newer` and the next page of commits, with a button for the page after that.
 * @param {string} path @param {Commit[]} newer @returns {Promise<HTMLElement>} */
async function history(path, newer = [], cursor = '') {
  const page = await call(`${path}/history?${new URLSearchParams({ cursor, limit: `${HISTORY_ROWS}` })}`);
  /** @type {Commit[]} */
  const commits = [...newer, ...page.commits];
  const rows = commits.map((it) => [`${it.version}`, time(it.at), it.handler, code(it.idempotency_key ?? '–'), json(it.events)]);
  const failure = tag('div', {});
  const showOlder = () => history(path, commits, page.next).then((longer) => shown.replaceWith(longer), (problem) => failure.replaceChildren(unavailable(problem)));
  const shown = tag('div', {}, table(['Version', 'Time', 'Handler', 'Idempotency key', 'Events'], rows), page.next ? link('Older commits', showOlder) : '', failure);
  return shown;
}

/** Each part is drawn when its own answer comes. @param {string} title @param {Promise<Content>} content */
function part(title, content) {
  const body = tag('div', {}, note('Loading…'));
  content.catch((problem) => (problem.code === 'not_found' ? note(`${problem.message}.`) : unavailable(problem))).then((it) => body.replaceChildren(it));
  return [tag('h3', {}, title), body];
}

export function lookUp() {
  const [entity, key] = [input('lookup-entity').value, input('lookup-key').value];
  const [, type, name] = /^([^/]+)\/(.+)$/s.exec(entity) ?? [];
  // A URL drops the segments "." and "..", so the answer would be about something else.
  if (!type || [type, name, key].some((it) => it === '.' || it === '..')) {
    return byId('found').replaceChildren(note('An entity is TYPE/KEY, as in account/alice. For a key of “.” or “..”, use the command line.'));
  }
  const path = `entities/${encodeURIComponent(type)}/${encodeURIComponent(name)}`;
  byId('found').replaceChildren(
    ...part('Entity', state(path)),
    ...(key ? part('Invocation', invocation(`${path}/invocations/${encodeURIComponent(key)}`)) : []),
    ...part('History', history(path)),
  );
}

/** An entity's name, which looks it up when it is clicked. @param {string} entity @param {string | null} [key] */
export function entityLink(entity, key) {
  const button = link(entity, () => {
    [input('lookup-entity').value, input('lookup-key').value] = [entity, key ?? ''];
    lookUp();
    byId('lookup').scrollIntoView({ block: 'center' });
  });
  return Object.assign(button, { className: 'link brief', title: entity });
}
