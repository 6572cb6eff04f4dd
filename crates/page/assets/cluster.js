// The cluster's page: the jobs that run, wait and have ended, and the workers.

import { get } from "./api.js";
import { el } from "./dom.js";
import { bytes, count, duration, exact, moment, plural } from "./format.js";
import { badge, card, figures, hasEnded, jobLink, note, progress, sum, table } from "./parts.js";

const FIRST_ROWS = 20;
/** The tables whose reader has asked for every row. */
const unfolded = new Set();

export const clusterPage = {
  load: () => get("/api/cluster"),
  title: () => "Cluster",
  press: ({ unfold }) => unfolded.add(unfold),
  view,
};

const JOB = ["Job", (job) => jobLink(job.job), "name job"];
const PROGRAM = ["Program", (job) => job.program, "name program minor"];
const STATE = ["State", badge, "state"];
const WORKERS = ["Workers", (job) => exact(job.worker_count), "number minor"];
const EDGES = ["Edges", (job) => count(job.edges), "number minor"];
const ROLLBACKS = ["Rollbacks", (job) => Math.max(job.attempt - 1, 0), "number minor"];
const ENDED = ["Ended", (job) => moment(job.ended_unix_seconds), "number minor"];
const TIME = ["Time", (job) => duration(job.seconds.total), "number minor"];
const reason = (job) => el("div", { class: "reason" }, job.reason);
const PROGRESS = ["Progress", (job) => [progress(job), reason(job)], "rest"];
const REASON = ["Reason", reason, "rest"];

const WORKER_COLUMNS = [
  ["Worker", (worker) => worker.name, "name job"],
  ["Job", (worker) => (worker.job ? jobLink(worker.job) : note("standing by")), "name"],
  ["Address", (worker) => worker.address, "name minor"],
  ["Threads", (worker) => worker.threads, "number"],
  ["Memory limit", (worker) => bytes(worker.memory_bytes), "number"],
  ["Build", (worker) => worker.build, "name minor"],
];

function view({ workers, jobs, older_jobs: older }) {
  const queued = jobs.filter((job) => job.state === "queued");
  const running = jobs.filter((job) => job.state !== "queued" && !hasEnded(job));
  const past = jobs.filter(hasEnded).reverse();
  const those = (state) => exact(jobs.filter((job) => job.state === state).length + (older[state] ?? 0));
  const threads = sum(workers, (worker) => worker.threads);
  const byName = workers.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  return [
    el("header", {}, el("h1", {}, "Cluster")),
    figures(
      ["Workers", exact(workers.length), `${exact(sum(workers, (worker) => !worker.job))} standing by`],
      ["Memory", bytes(sum(workers, (worker) => worker.memory_bytes)), plural(threads, "thread")],
      ["Running jobs", exact(running.length), `${those("paused")} paused, ${those("queued")} queued`],
      ["Past jobs", exact(past.length + older.done + older.failed + older.cancelled), `${those("failed")} failed`],
    ),
    list("running", "Running", running, [JOB, PROGRAM, STATE, PROGRESS, WORKERS, EDGES, ROLLBACKS, TIME]),
    list("queue", "Queue", queued, [JOB, PROGRAM, STATE, REASON, TIME]),
    list("past", "Past jobs", past, [JOB, PROGRAM, STATE, REASON, WORKERS, EDGES, ROLLBACKS, ENDED, TIME]),
    list("workers", "Workers", byName, WORKER_COLUMNS),
  ];
}

function list(id, title, items, columns) {
  if (items.length === 0) return card(id, title, note("None."));
  const shown = unfolded.has(id) ? items : items.slice(0, FIRST_ROWS);
  const unfold = el("button", { "data-unfold": id }, `Show all ${exact(items.length)}`);
  return card(id, title, table(shown, ...columns), shown.length < items.length && unfold);
}
