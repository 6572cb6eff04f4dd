// A job's page. What needs attention comes first: the reason, the first error and the barrier.

import { get, post } from "./api.js";
import { CARD_FRAME_PX, chartCards } from "./charts.js";
import { el } from "./dom.js";
import { eventsCard } from "./events.js";
import { bytes, count, duration, exact, moment, plural } from "./format.js";
import { badge, card, figures, hasEnded, note, progress, someOf, table } from "./parts.js";
import { heatMapCard, machinesCard, memoryCard } from "./workers.js";

/** At any instant someone waits for someone. Only a wait this long deserves a warning. */
const LONG_WAIT_SECONDS = 1;

export function jobPage(path) {
  const chosen = { measure: "Computing", cancelError: null };
  let loaded = null;

  /** An ended job's history no longer changes, and is read from the store, so it is asked for once. */
  async function load(pageWidth) {
    const status = await get(`/api${path}`);
    const width = pageWidth - CARD_FRAME_PX;
    if (loaded?.width === width && hasEnded(loaded.status) && hasEnded(status)) return { ...loaded, status };
    const history = await get(`/api${path}/history`);
    const charts = await get(`${path}/charts?width=${width}`);
    return (loaded = { status, history, charts, width });
  }

  async function press({ measure, cancel }) {
    if (measure) chosen.measure = measure;
    if (cancel && confirm(`Cancel ${cancel}? Its work so far will be lost.`)) {
      chosen.cancelError = null;
      await post(`/api${path}/cancel`).catch((error) => (chosen.cancelError = error.message));
    }
  }

  const title = ({ status }) => `${status.state}: ${status.job}`;
  return { load, press, title, view: (latest) => view(latest, chosen) };
}

function view({ status, history, charts }, { measure, cancelError }) {
  const { barrier, first_error, machines, workers } = history;
  const isHeldUp = barrier?.seconds >= LONG_WAIT_SECONDS;
  const awaited = new Set(isHeldUp ? barrier.waiting_for : []);
  // The reason is often the first error, and is then said once: as an error only if the job has failed.
  const isRepeated = status.reason === first_error?.message;
  const hasFailed = status.state === "failed";
  const isAdvancing = status.state === "running" || status.state === "loading";
  const reason = !(isRepeated && hasFailed) && status.reason;
  const error = !(isRepeated && !hasFailed) && first_error;
  return [
    header(status),
    cancelError && alert("cancel-error", "failed", "The job was not cancelled", cancelError),
    reason &&
      (isAdvancing
        ? alert("reason", "paused", "What holds it up", reason)
        : alert("reason", status.state, hasFailed ? "Why it failed" : `Why it is ${status.state}`, reason)),
    status.saving.obstacle &&
      alert("obstacle", "paused", "Checkpoints are not being saved", status.saving.obstacle),
    error && firstError(error, status),
    !hasEnded(status) && status.state !== "queued" && activity(status, barrier, isHeldUp),
    status.state !== "queued" && totals(status),
    request(status),
    ...chartCards(charts, history),
    workers.length > 0 &&
      el("div", { class: "pair" }, heatMapCard(workers, measure, awaited), memoryCard(workers)),
    machines.length > 0 && machinesCard(machines),
    readingCard(status.reading),
    eventsCard(history),
  ];
}

function header(job) {
  return el(
    "header",
    {},
    el("h1", {}, job.job),
    badge(job),
    note(job.program, ", submitted ", moment(job.submitted_unix_seconds)),
    !hasEnded(job) && el("button", { "data-cancel": job.job }, "Cancel job"),
  );
}

/** What was asked for. Options that are unset or off are left out. */
function request({ input, output, options }) {
  const set = Object.entries(options).filter(([, value]) => value !== null && value !== false);
  const rows = [
    ["Input", input],
    ["Output", output],
    ["Options", set.map(([name, value]) => `${name}=${value}`).join(" ")],
  ];
  const row = ([label, text]) => el("div", {}, el("dt", {}, label), el("dd", {}, text));
  return card("request", "Input and output", el("dl", { class: "fields" }, rows.map(row)));
}

function alert(id, tone, title, text) {
  return el("section", { id, class: `alert ${tone}` }, el("h2", {}, title), el("pre", {}, text));
}

function firstError({ at_seconds, superstep, message }, { state }) {
  const title = `First error, after ${duration(at_seconds)} at superstep ${exact(superstep)}`;
  // It takes its colour from the state, unless the job has got past it.
  return alert(
    "first-error",
    ["failed", "paused", "recovering"].includes(state) ? state : "",
    title,
    message,
  );
}

function activity(job, barrier, isHeldUp) {
  const waiting = barrier
    ? `The barrier has waited ${duration(barrier.seconds)} for ${someOf(barrier.waiting_for, isHeldUp ? 10 : 2)}.`
    : "No worker is waiting for another.";
  const line = el("p", { id: "barrier", class: isHeldUp ? "alert paused" : "note" }, waiting);
  return el("section", { class: "card" }, progress(job), (barrier || job.state === "running") && line);
}

/** Which columns the job took for what, so that a wrong choice can be seen. */
function readingCard({ columns, first_edge: edge }) {
  const weight = edge?.weight ? `, with weight ${edge.weight}` : "";
  const role = ({ role }) => (role === "weight" ? "weight, if the program uses weights" : role.replace("_", " "));
  const chosen = table(
    columns,
    ["Read as", role],
    ["Column", ({ position, name }) => (name === null ? `${position}` : `${position}: ${name}`)],
    ["First file", ({ file }) => file],
  );
  const first = edge && note(`The first edge is ${edge.source} → ${edge.target}${weight}.`);
  return (edge || columns.length > 0) && card("reading", "Columns", columns.length > 0 && chosen, first);
}

function totals(job) {
  const { total, queued, load, ...later } = job.seconds;
  const phases = { queued, load: load - queued, ...later };
  const spent = Object.entries(phases).filter(([, seconds]) => seconds > 0);
  const phase = ([name, seconds]) => el("span", {}, `${name} ${duration(seconds)}`);
  const moves = job.moves > 0 ? `; ${plural(job.moves, "move")}` : "";
  const [saved, copied] = [job.checkpoint_superstep, job.peer_checkpoint_superstep ?? null];
  const checkpoints = [
    saved === null ? "no checkpoint in the store" : `last checkpoint at ${exact(saved)} in the store`,
    ...(copied === null ? [] : [`at ${exact(copied)} on the workers`]),
  ];
  return figures(
    ["Time", duration(total), spent.map(phase)],
    ["Superstep", exact(job.superstep), checkpoints.join(", ")],
    [
      "Rollbacks",
      exact(Math.max(job.attempt - 1, 0)),
      `${plural(job.supersteps_redone, "superstep")} redone${moves}`,
    ],
    ["Edges", count(job.edges), `${count(job.vertices)} vertices`],
    ["Messages", count(job.messages_sent), `${bytes(job.spilled_bytes)} spilled`],
    ["Network", bytes(job.network_bytes), `among ${plural(job.workers.length, "worker")}`],
    [
      "On scratch",
      bytes(job.workers.reduce((sum, worker) => sum + worker.scratch_bytes, 0)),
      job.bottleneck ? `supersteps wait for the ${job.bottleneck}` : "",
    ],
  );
}
