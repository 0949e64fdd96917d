// Draws the panels that come from the cluster's status.

import { chart } from './chart.js';
import { showEvidence } from './divergences.js';
import { byId, code, link, note, plural, show, table, tag, time, whole } from './elements.js';
import { WAIT_REASONS, dataShards } from './health.js';
import { entityLink } from './lookup.js';
import { WINDOW_MS, allErrors, total } from './traffic.js';

const SHARD_ROWS = 8;

/** @param {Finding[]} findings */
export function showFindings(findings) {
  /** Text between backquotes is a command. @param {Finding} finding */
  const line = ({ level, title, text, quote }) => {
    const parts = text.split(/`([^`]*)`/).map((part, index) => (index % 2 ? code(part) : part));
    return tag('p', { className: level }, ...(title ? [tag('strong', {}, title), ' '] : []), ...parts, quote ? ` “${quote}”` : '');
  };
  show('findings', findings, (all) => all.map(line));
}

/** @param {Cluster} cluster @param {import('./traffic.js').Traffic} traffic */
export function showCluster(cluster, traffic) {
  const { nodes, copies, served_by } = cluster;
  const count = (/** @type {string} */ role) => plural(nodes.filter((node) => node.role === role).length, role);
  const shards = plural(dataShards(cluster).length, 'shard');
  byId('summary').textContent = `${count('keeper')}, ${count('worker')}, ${shards}, ${copies} copies of each handler · served by ${served_by}`;
  showTraffic(traffic, cluster.last_error);
  showMachines(nodes);
  show('recovering', cluster.recovering, recovering);
  show('waiting', cluster.effects, waiting);
  show('hot', cluster.hot.slice(0, 5), hot);
  show('shards', dataShards(cluster), busiestShards);
}

/** @param {import('./traffic.js').Traffic} traffic @param {Cluster['last_error']} last */
function showTraffic(traffic, last) {
  const points = traffic.samples.map(({ at, ms, counts, answers, p50, p99 }) => {
    const rate = (count = 0) => (count * 1000) / ms;
    return { at, p50, p99, committed: rate(counts.committed), declined: rate(counts.declined), errors: rate(total(allErrors(counts, answers))) };
  });
  byId('rate').replaceChildren(chart(points, ['committed', 'declined', 'errors']));
  byId('latency').replaceChildren(chart(points, ['p50', 'p99']));

  const [latest, minute] = [points.at(-1), traffic.counts(WINDOW_MS)];
  const errors = allErrors(minute, traffic.answers(WINDOW_MS));
  const figures = [
    ['Commits a second', latest ? whole(latest.committed) : '–'],
    ['p99, ms', latest?.p99?.toFixed(1) ?? '–'],
    ['Errors, 1 min', whole(total(errors))],
    ['Bounces, 1 min', whole(minute.bounced ?? 0)],
    ['Divergences, 1 min', whole(minute.divergences ?? 0)],
    ['Retries, 1 min', whole(minute.retries ?? 0)],
    ['Abandoned, 1 min', whole(minute.abandoned ?? 0)],
  ];
  show('figures', figures, (all) => all.map(([name, value]) => tag('div', {}, tag('dt', {}, name), tag('dd', {}, value))));

  const rows = errors.filter(({ count }) => count > 0).map(({ kind, status, count }) => [kind, status, whole(count)]);
  show('errors', [rows, last], () => [
    table(['Kind', 'Status', 'Count'], rows),
    note("Each try counts. A Rust client's call that finds no leader or stops waiting is not among these."),
    ...(last ? [note('The latest message, from ', code(last.handler), ' at ', time(last.at), `: ${last.message}`)] : []),
  ]);
}

/** @param {Member[]} nodes */
export function showMachines(nodes) {
  const tiles = nodes.map(({ name, state, machine }) => ({ name, state, machine }));
  show('machines', tiles, (all) =>
    all.map(({ name, state, machine }) => {
      const label = state === 'quarantined' ? link(state, () => showEvidence(machine)) : state;
      return tag('div', { className: `node ${state}`, title: `on ${machine}` }, tag('b', {}, name), label);
    }),
  );
}

/** @param {Cluster['recovering']} replicas */
function recovering(replicas) {
  const causes = replicas.map(({ keeper, waits_for }) => `${keeper} is recovering: ${waits_for}`);
  return [...new Set(causes)].map((cause) => note(`${cause} (${plural(causes.filter((it) => it === cause).length, 'replica')}).`));
}

/** @param {Cluster['effects']} services */
function waiting(services) {
  const rows = Object.entries(services).flatMap(([service, { in_flight, waiting }]) => [
    ...Object.entries(waiting).map(([reason, count]) => [service, whole(count), `Not sent, because ${WAIT_REASONS[reason]?.why ?? reason}`]),
    ...(in_flight > 0 ? [[service, whole(in_flight), 'Sent, and not answered yet']] : []),
  ]);
  return table(['Service', 'Effects', 'State'], rows);
}

/** @param {Cluster['hot']} entities */
function hot(entities) {
  const rows = entities.map(({ entity, shard, per_s }) => [entityLink(entity), `${shard}`, whole(Math.ceil(per_s)), tag('meter', { value: per_s / entities[0].per_s })]);
  return table(['Entity', 'Shard', 'Calls and sends a second', ''], rows);
}

/** A shard with no leader comes before them all. @param {Cluster['shards']} shards */
function busiestShards(shards) {
  const sorted = shards.toSorted((a, b) => Number(!b.leader) - Number(!a.leader) || b.per_s - a.per_s || b.open - a.open);
  const most = Math.max(1, ...shards.map((it) => it.per_s));
  const rows = sorted.slice(0, SHARD_ROWS).map(({ shard, leader, replicas, spare_replicas, open, per_s }) => {
    return [`${shard}`, leader ?? tag('span', { className: 'down' }, 'none'), replicas.join(', '), whole(open), whole(Math.ceil(per_s)), tag('meter', { value: per_s / most }), `${spare_replicas}`];
  });
  const rest = shards.length > SHARD_ROWS ? [note(`${SHARD_ROWS} of ${shards.length} shards.`)] : [];
  return [table(['Shard', 'Leader', 'Replicas', 'Open', 'Calls and sends a second', '', 'Faults it can bear'], rows), ...rest];
}
