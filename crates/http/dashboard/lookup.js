// Looks up an entity, its history, and one of its idempotency keys with its effects.

import { call, list } from './api.js';
import { settleLink, settlementsOf } from './backlog.js';
import { byId, code, facts, input, joined, link, note, show, table, tag, time, unavailable, utc, whole } from './elements.js';

const HISTORY_ROWS = 10;
/** So many effects of each state are searched for those of one invocation. */
const EFFECTS_SEARCHED = 5000;
/** So many of an entity's commits are searched for those that an invocation led to. */
const COMMITS_SEARCHED = 10_000;
/** That search begins at most so many commits before the invocation's own. */
const NEAR_COMMITS = 100;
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

/** @param {string} path @param {Record<string, string>} query @returns {Promise<{commits: Commit[], next: string | null, missing_through?: number}>} */
const historyPage = (path, query) => call(`${path}/history?${new URLSearchParams(query)}`);

/** @param {string} path @param {Record<string, string>} query */
async function searchHistory(path, query) {
  let page = await historyPage(path, { ...query, limit: '1000' });
  const searched = [...page.commits];
  while (page.next && searched.length < COMMITS_SEARCHED) {
    page = await historyPage(path, { cursor: page.next, limit: '1000' });
    searched.push(...page.commits);
  }
  return { searched, hasMore: Boolean(page.next), isCut: Boolean(page.missing_through) };
}

/** A time shortly before a commit. It is found by bisection, as a history is selected by time and an outcome has only a version.
 * @param {string} path @param {number} version */
async function timeBefore(path, version) {
  const first = async (/** @type {Record<string, string>} */ query) => (await historyPage(path, { ...query, limit: '1' })).commits[0];
  let [before, newest] = await Promise.all([first({ order: 'oldest' }), first({})]);
  let [low, high] = before ? [Date.parse(before.at), Date.parse(newest.at) + 1] : [0, 0];
  while (high - low > 1 && version - before.version > NEAR_COMMITS) {
    const middle = Math.floor((low + high) / 2);
    const found = await first({ order: 'oldest', after: new Date(middle).toISOString() });
    if (found?.version <= version) [before, low] = [found, middle];
    else high = middle;
  }
  return new Date(low).toISOString();
}

/** A payout's result is the same whatever its bank then says. A refund is a later commit under the same key.
 * @param {string} path @param {string} entity @param {string} key @param {number} version */
async function sequel(path, entity, key, version) {
  const { searched, hasMore } = await searchHistory(path, { order: 'oldest', after: await timeBefore(path, version) });
  // Versions have no gaps, so the search has missed nothing only if it begins by the next one.
  const isCut = !(searched[0]?.version <= version + 1);
  const later = searched.filter((it) => it.version > version && it.origin === entity && it.idempotency_key === key);
  const handlers = (/** @type {Commit[]} */ commits) => joined([...new Set(commits.map((it) => it.handler))]);
  const emitting = later.filter((it) => it.events.length > 0);
  const summary = emitting.length > 0
    ? tag('p', { className: 'slow' }, `The result above is not the last word: ${handlers(emitting)} followed it, with the events below.`)
    : tag('p', {}, `${handlers(later)} followed it, with no events.`);
  return [
    ...(later.length > 0 ? [summary, commitTable(later)] : isCut ? [] : [note('No later commit of this entity was found under this key.')]),
    ...(isCut ? [tag('p', { className: 'slow' }, 'The history no longer reaches back to this commit, so a refund or another commit may have followed that is not shown.')] : []),
    ...(hasMore ? [note(`Only ${whole(searched.length)} commits were searched, up to `, time(searched[searched.length - 1].at), '. More may have followed.')] : []),
  ];
}

/** A payment's key is its payer's. The payee has only commits that name it, and may have a key of its own by that name.
 * @param {string} path @param {string} entity @param {string} key */
async function searchKey(path, entity, key) {
  const { searched, hasMore, isCut } = await searchHistory(path, {});
  const isErased = searched.some((it) => it.deleted);
  const kept = isErased ? 'Its history was erased when it was deleted, and what has come since has' : isCut ? 'What is still kept of its history has' : 'Its history has';
  const underKey = searched.filter((it) => it.idempotency_key === key);
  return {
    own: underKey.filter((it) => it.origin === entity).reverse(),
    found: underKey.filter((it) => it.origin !== entity),
    isWhole: !hasMore && !isCut && !isErased,
    reach: hasMore ? `Its latest ${whole(searched.length)} commits have` : kept,
  };
}

/** @typedef {Awaited<ReturnType<typeof searchKey>>} Search */

/** @param {Search} search @param {string} key */
function fromOthers({ found, reach }, key) {
  if (found.length === 0) return note(`${reach} nothing under that key from another entity. Look a payment up at its payer.`);
  const origins = [...new Set(found.flatMap((it) => it.origin ?? []))].flatMap((it) => [' ', entityLink(it, key)]);
  return tag('div', { id: 'from-others' }, tag('p', {}, "Another entity's invocation with this key has committed here:", ...origins), commitTable(found));
}

/** An expired key has no reply any more, but its commits may still be in the history. @param {Search} search */
function expired({ own, reach }) {
  if (own.length === 0) return note(`This key has expired, and never runs from now on. ${reach} no commit of its own under it.`);
  return tag('div', { id: 'expired' }, tag('p', {}, 'This key has expired, so its reply is gone. It has committed, and the history has these commits under it:'), commitTable(own));
}

/** @param {string} path @param {string} entity @param {string} key @param {Promise<Search>} search */
async function invocation(path, entity, key, search) {
  /** @param {Committed} commit */
  const withSequel = (commit) => {
    const later = sequel(path, entity, key, commit.version).then((content) => tag('div', { id: 'sequel' }, ...content));
    return tag('div', {}, committed(commit), ...part('What followed', later));
  };
  try {
    return withSequel(await call(`${path}/invocations/${encodeURIComponent(key)}`));
  } catch (thrown) {
    const { code: ending, message, document } = /** @type {import('./api.js').Problem} */ (thrown);
    // The API's message says that a call may still arrive, which would read as if a credit had not.
    const mayHaveCredit = () => search.then(({ found, isWhole }) => found.length > 0 || !isWhole, () => true);
    if (ending === 'not_found' && (await mayHaveCredit())) return note('This entity has not been called under that key itself.');
    if (ending === 'key_expired') return expired(await search);
    if (ending === 'reply_erased') return facts([['Outcome', message]]);
    if (ending === 'bounced') return withSequel(/** @type {Committed & typeof document} */ (document));
    if (!['declined', 'diverged', 'handler_failed', 'cancelled'].includes(ending)) throw thrown;
    return facts([['Outcome', `${ending}: ${message}`], ['Effects', document.effects?.length ? code(document.effects.join(', ')) : 'none']]);
  }
}

/** A commit says nothing of whether a service has acted on it. @param {string} entity @param {string} key */
async function effects(entity, key) {
  /** @type {Listed<Effect>[]} */
  const lists = await Promise.all(EFFECT_STATES.map((state) => list('effects', state, EFFECTS_SEARCHED)));
  const all = lists.flatMap((it) => it.items);
  const inFull = (/** @type {Effect[]} */ listed) => Promise.all(listed.map(async (it) => (it.settlement ? call(`effects/${it.key}`) : it)));
  const own = await inFull(all.filter((it) => it.entity === entity && it.idempotency_key === key));
  // An effect has no key if a timer, a send or a callee issued it, and that can be on any entity.
  const keyless = all.filter((it) => it.idempotency_key === null);
  const near = await inFull(keyless.filter((it) => it.entity === entity));
  const far = keyless.filter((it) => it.entity !== entity && it.state !== 'settled').length;
  /** @param {Effect} effect */
  const row = (effect) => {
    const { service, state, detail } = effect;
    const outcome = [state === 'settled' ? '' : `${state}: ${detail}`, settlementsOf(effect)].filter(Boolean).join('; ');
    return [service, code(effect.key), tag('span', { className: 'text' }, outcome), ['pending', 'settled'].includes(state) ? '' : settleLink(effect)];
  };
  const rest = lists.some((it) => it.hasMore)
    ? 'The cluster has too many open effects to search them all, so this invocation may have others.'
    : 'An effect that its service has performed or refused is not listed, and the answer is not kept. Only what a handler then returned or emitted shows which it was.';
  const tableOf = (/** @type {Effect[]} */ listed) => table(['Service', 'Key', 'Outcome', ''], listed.map(row));
  const doubt = (/** @type {string} */ which) => tag('p', { className: 'slow' }, `${which} Timers, sends or callees issued them, and this invocation may have led to any of them.`);
  const found = [
    ...(own.length > 0 ? [tableOf(own)] : []),
    ...(near.length > 0 ? [doubt('This entity has the effects below under no key.'), tableOf(near)] : []),
    ...(far > 0 ? [doubt(`Other entities have open effects under no key: ${whole(far)}.`)] : []),
  ];
  return tag('div', {}, ...(found.length > 0 ? found : [note('None is open, and this entity has none that was settled.')]), note(rest));
}

/** @param {Commit[]} commits */
function commitTable(commits) {
  const rows = commits.map((it) => [`${it.version}`, time(it.at), it.handler, code(it.idempotency_key ?? '–'), json(it.events)]);
  return table(['Version', 'Time', 'Handler', 'Idempotency key', 'Events'], rows);
}

/** A table of `newer` and the next page of commits, with a button for the page after that.
 * @param {string} path @param {Commit[]} newer @returns {Promise<HTMLElement>} */
async function history(path, newer = [], cursor = '') {
  const page = await historyPage(path, { cursor, limit: `${HISTORY_ROWS}` });
  const commits = [...newer, ...page.commits];
  const failure = tag('div', {});
  const cut = page.missing_through ? note(`The commits up to version ${page.missing_through} are no longer kept.`) : '';
  const showOlder = () => history(path, commits, page.next ?? '').then((longer) => shown.replaceWith(longer), (problem) => failure.replaceChildren(unavailable(problem)));
  const shown = tag('div', {}, commitTable(commits), page.next ? link('Older commits', showOlder) : '', cut, failure);
  return shown;
}

/** Each part is drawn when its own answer comes. @param {string} title @param {Promise<Content>} content */
function part(title, content) {
  const body = tag('div', {}, note('Loading…'));
  content.catch((problem) => (['not_found', 'unknown_type', 'entity_deleted'].includes(problem.code) ? note(`${problem.message}.`) : unavailable(problem))).then((it) => body.replaceChildren(it));
  return [tag('h3', {}, title), body];
}

/** @param {string} path @param {string} entity @param {string} key */
function aboutKey(path, entity, key) {
  const search = searchKey(path, entity, key);
  return [
    ...part('Invocation', invocation(path, entity, key, search)),
    ...part('Its effects', effects(entity, key)),
    ...part('From other entities', search.then((it) => fromOthers(it, key))),
  ];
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
    ...(key ? aboutKey(path, entity, key) : []),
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
