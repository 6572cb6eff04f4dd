// What has happened to a job, newest first. Checkpoints are left to the chart, as they would bury the rest.

import { el } from "./dom.js";
import { duration, exact, plural } from "./format.js";
import { card, note, table } from "./parts.js";

function describe(event) {
  const told = (what) => [el("strong", { class: event.kind }, what), event.reason && `: ${event.reason}`];
  if (event.kind === "takeover") return told("another coordinator took over");
  if (event.kind === "rollback") return told(`rolled back to superstep ${exact(event.to_superstep)}`);
  if (event.kind === "move") return told("partitions moved");
  return told(event.state);
}

export function eventsCard({ events, events_dropped }) {
  const shown = table(
    events.filter((event) => event.kind !== "checkpoint").reverse(),
    ["After", (event) => duration(event.at_seconds), "number"],
    ["Attempt", (event) => event.attempt || "", "number minor"],
    ["Superstep", (event) => exact(event.superstep), "number"],
    ["Event", describe, "rest"],
  );
  return card(
    "events",
    "Events",
    shown,
    events_dropped > 0 && note(`${plural(events_dropped, "event")} left out.`),
  );
}
