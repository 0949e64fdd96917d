// Signs in, and polls the HTTP API for each panel.

import { call } from './api.js';
import { pollEffects, pollSends } from './backlog.js';
import { pollDivergences } from './divergences.js';
import { byId, holdStillWhilePressed, input, show, unavailable, utc } from './elements.js';
import { diagnose, lateness, silence } from './health.js';
import { pollIndexes, search } from './indexes.js';
import { lookUp, pollLookup } from './lookup.js';
import { showCluster, showFindings, showMachines } from './overview.js';
import { Traffic } from './traffic.js';

/** @typedef {import('./api.js').Problem} Problem */

const WRONG_TOKEN = 'The cluster does not accept this token.';

const STATUS_PAUSE_MS = 1000;
/** A status takes a second while another keeper is paused. With the pause, the page is marked within 3 s. */
const STATUS_LATE_MS = 1800;

const traffic = new Traffic();
/** @type {import('./health.js').Backlog} */
const backlog = {};
/** @type {{cluster?: Cluster, at: string, findings: Finding[]}} */
let last = { at: '', findings: [] };

async function pollCluster() {
  const late = setTimeout(showLateness, STATUS_LATE_MS);
  /** @type {Cluster} */
  const cluster = await call('cluster').finally(() => clearTimeout(late));
  traffic.record(cluster);
  last = { cluster, at: utc(Date.now()), findings: diagnose(cluster, traffic, backlog) };
  byId('main').classList.remove('stale');
  showCluster(cluster, traffic);
  showFindings(last.findings);
}

/** Good news is withdrawn. An outage stays first, as it may be why the status is late. */
function showLateness() {
  const { cluster, at, findings } = last;
  if (!cluster || byId('main').classList.contains('stale')) return;
  byId('main').classList.add('stale');
  showFindings([...findings.filter(({ level }) => level === 'stopped'), lateness(cluster, at)]);
}

/** @param {Problem} problem */
function showSilence(problem) {
  const { cluster, at } = last;
  byId('main').classList.add('stale');
  showFindings([silence(problem, cluster, at)]);
  const isSilent = (/** @type {Member} */ node) => node.name === cluster?.served_by && problem.code === 'no_answer';
  showMachines(cluster?.nodes.map((node) => ({ ...node, state: isSilent(node) ? 'down' : 'unknown' })) ?? []);
}

/** Makes one request at a time, and none while nobody is looking.
 * @param {number} pauseMs @param {() => Promise<unknown>} poll @param {(problem: Problem) => void} fail */
async function every(pauseMs, poll, fail) {
  if (!document.hidden) {
    await poll().catch((problem) => (problem.code === 'unauthorized' ? signOut(WRONG_TOKEN) : fail(problem)));
  }
  if (sessionStorage.token) setTimeout(every, pauseMs, pauseMs, poll, fail);
}

function start() {
  byId('sign-in').hidden = true;
  byId('main').hidden = byId('sign-out').hidden = false;
  /** @param {string} id @param {() => Promise<unknown>} poll */
  const panel = (id, poll) => every(3000, poll, (problem) => show(id, problem.message, () => unavailable(problem)));
  every(STATUS_PAUSE_MS, pollCluster, showSilence);
  panel('divergences', pollDivergences);
  panel('effects', async () => Object.assign(backlog, await pollEffects()));
  panel('found-at', pollLookup);
  every(3000, pollIndexes, () => {});
  every(3000, async () => (backlog.paused = (await call('handlers')).paused), () => {});
  panel('sends', async () => (backlog.sends = await pollSends()));
}

/** @param {string} token */
async function signIn(token) {
  // `fetch` throws on characters that a header cannot hold, which would look like a dead keeper.
  if (!/^[!-~]+$/.test(token)) throw new Error(WRONG_TOKEN);
  await call('cluster', { token }).catch((problem) => {
    throw new Error(problem.code === 'unauthorized' ? WRONG_TOKEN : `The token could not be checked, because ${problem.message}.`);
  });
  if (sessionStorage.token) return;
  sessionStorage.token = token;
  input('token').value = '';
  start();
}

/** Loading the page again drops all of its data, and every answer that is still on its way. */
function signOut(reason = '') {
  sessionStorage.removeItem('token');
  sessionStorage.reason = reason;
  byId('main').hidden = true;
  location.reload();
}

byId('sign-in').onsubmit = (event) => {
  event.preventDefault();
  byId('sign-in-error').textContent = '';
  signIn(input('token').value.trim()).catch(({ message }) => (byId('sign-in-error').textContent = message));
};
byId('lookup').onsubmit = (event) => {
  event.preventDefault();
  lookUp();
};
byId('search').onsubmit = (event) => {
  event.preventDefault();
  search();
};
holdStillWhilePressed();
byId('sign-out').onclick = () => signOut();
byId('sign-in').hidden = false;
byId('sign-in-error').textContent = sessionStorage.reason ?? '';
sessionStorage.removeItem('reason');
if (sessionStorage.token) start();
