// Looks up an entity, its history, and one of its idempotency keys with its effects.

import { call, list } from './api.js';
import { settleLink } from './backlog.js';
import { byId, code, facts, input, link, note, show, table, tag, time, unavailable, utc } from './elements.js';

const HISTORY_ROWS = 10;
/** So many effects of each state are searched for those of one invocation. */
const EFFECTS_SEARCHED = 5000;
const EFFECT_STATES = ['pending', 'unknown', 'orphaned', 'conflict', 'settled'];

/** The entity on show, and its version when it was looked up. @type {{path: string, version: number, at: string} | undefined} */
let onShow;
/** Only the latest lookup is drawn. */
let lookups = 0;

/** @param {unknown} value */
const json = (value) => code(JSON.stringify(value));

/** @param {string} path */
async function state(path) {
  const { version, schema, state } = await call(path);
  return facts([['Version', String(version)], ['Schema', String(schema)], ['State', json(state)]]);
}

/** @param {Committed} commit */
function committed({ result, version, copies, sends = 'committed', bounced }) {
  const delivery = bounced ? tag('span', {}, 'bounced: ', json(bounced)) : sends;
  return facts([['Outcome', `committed as version ${version}`], ['Result', json(result)], ['Sends', delivery], ['Copies', copies.join(', ')]]);
}

/** @param {string} path */
async function invocation(path) {
  try {
    return committed(await call(path));
  } catch (thrown) {
    const { code: ending, message, document } = /** @type {import('./api.js').Problem} */ (thrown);
    if (ending === 'bounced') return committed(/** @type {Committed & typeof document} */ (document));
    if (!['declined', 'diverged', 'handler_failed', 'cancelled'].includes(ending)) throw thrown;
    return facts([['Outcome', `${ending}: ${message}`], ['Effects', document.effects?.length ? code(document.effects.join(', ')) : 'none']]);
  }
}

/** A commit says nothing of whether a service has acted on it. @param {string} entity @param {string} key */
async function effects(entity, key) {
  /** @type {Listed<Effect>[]} */
  const lists = await Promise.all(EFFECT_STATES.map((state) => list('effects', state, EFFECTS_SEARCHED)));
  const own = lists.flatMap((it) => it.items).filter((it) => it.entity === entity && it.idempotency_key === key);
  /** @param {Effect} effect */
  const row = (effect) => {
    const { service, state, detail, settlement } = effect;
    const outcome = state === 'settled' ? `settled as ${settlement?.performed ? 'performed' : 'not performed'} by ${settlement?.by}` : `${state}: ${detail}`;
    return [service, code(effect.key), tag('span', { className: 'text' }, outcome), ['pending', 'settled'].includes(state) ? '' : settleLink(effect)];
  };
  const rest = lists.some((it) => it.hasMore)
    ? 'The cluster has too many open effects to search them all, so this invocation may have others.'
    : 'An effect that its service has performed or refused is not listed. The commit that heard the answer is in the history, under the same key.';
  return tag('div', {}, own.length > 0 ? table(['Service', 'Key', 'Outcome', ''], own.map(row)) : note('None is open or settled.'), note(rest));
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
  content.catch((problem) => (['not_found', 'unknown_type'].includes(problem.code) ? note(`${problem.message}.`) : unavailable(problem))).then((it) => body.replaceChildren(it));
  return [tag('h3', {}, title), body];
}

/** @param {string} entity */
function pathOf(entity) {
  const [, type, name] = /^([^/]+)\/(.+)$/s.exec(entity) ?? [];
  return type && !isDots(type) && !isDots(name) ? `entities/${encodeURIComponent(type)}/${encodeURIComponent(name)}` : undefined;
}

/** A URL drops the segments "." and "..", so the answer would be about something else. @param {string} segment */
const isDots = (segment) => segment === '.' || segment === '..';

/** 0 if the entity was never written, and `NaN` if there is no answer. @param {string | undefined} path @returns {Promise<number>} */
const versionAt = async (path) => (path ? call(path).then((it) => it.version, ({ status }) => (status === 404 || status === 400 ? 0 : NaN)) : 0);

export async function lookUp() {
  const [typed, key, lookup] = [input('lookup-entity').value, input('lookup-key').value.trim(), ++lookups];
  onShow = undefined;
  show('found-at', null, () => []);
  byId('found').replaceChildren(note('Loading…'));
  // A key may end in a space, so the spaces round a pasted name are dropped only if no entity has them.
  const entity = typed === typed.trim() || (await versionAt(pathOf(typed))) !== 0 ? typed : typed.trim();
  const [path, at] = [pathOf(entity), utc(Date.now())];
  const version = await versionAt(path);
  if (lookup !== lookups) return;
  if (!path || isDots(key)) {
    return byId('found').replaceChildren(note('An entity is TYPE/KEY, as in account/alice. For a key of “.” or “..”, use the command line.'));
  }
  input('lookup-entity').value = entity;
  onShow = { path, version, at };
  showAge(at, false);
  byId('found').replaceChildren(
    ...part('Entity', state(path)),
    ...(key ? [...part('Invocation', invocation(`${path}/invocations/${encodeURIComponent(key)}`)), ...part('Its effects', effects(entity, key))] : []),
    ...part('History', history(path)),
  );
}

/** What is on show is not redrawn, as somebody may be reading or copying it. */
export async function pollLookup() {
  const watched = onShow;
  const version = await versionAt(watched?.path);
  if (watched && watched === onShow) showAge(watched.at, version > watched.version);
}

/** @param {string} at @param {boolean} hasChanged */
function showAge(at, hasChanged) {
  const text = `As of ${at}. ${hasChanged ? 'The entity has changed since, so look it up again.' : 'Look it up again for news.'}`;
  show('found-at', text, () => (hasChanged ? tag('p', { className: 'slow' }, text) : note(text)));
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
