// Keeps the page that the address names up to date, and says so when it cannot.
//
// The last answer stays in view, dimmed, while the coordinator is away. Asking never stops, so the page
// comes back by itself. A tab that is out of sight asks nothing.

import { NoAnswer, Refusal } from "./api.js";
import { clusterPage } from "./cluster.js";
import { el, patch } from "./dom.js";
import { jobPage } from "./job.js";
import { showTip } from "./tip.js";

const REFRESH_MS = 1000;
const main = document.querySelector("main");
const page = location.pathname.startsWith("/jobs/") ? jobPage(location.pathname) : clusterPage;
let latest = null;
let answeredAt = null;

function draw() {
  document.title = `${page.title(latest)} · Lockstep`;
  patch(main, page.view(latest).filter(Boolean));
  showTip();
}

function explain(error) {
  if (error instanceof NoAnswer) return "The coordinator cannot be reached. This page keeps trying.";
  if (!(error instanceof Refusal)) {
    reportError(error);
    return "This page cannot show what the coordinator sent. Try reloading it.";
  }
  if (error.status === 404) return ["There is no such job. ", el("a", { href: "/" }, "See those there are.")];
  const leader = /^https?:\/\//.test(error.leader) && error.leader + location.pathname;
  const sentence = `${error.message[0].toUpperCase()}${error.message.slice(1)}. `;
  return [sentence, leader && el("a", { href: leader }, "Go to the leader.")];
}

async function refresh() {
  let trouble = null;
  try {
    latest = await page.load(main.clientWidth);
    draw();
    answeredAt = new Date().toLocaleTimeString();
  } catch (error) {
    trouble = el("p", {}, explain(error));
  }
  patch(document.getElementById("connection"), trouble ? [trouble] : []);
  document.body.classList.toggle("stale", trouble !== null);
  document.getElementById("freshness").textContent = trouble ? answeredAt && `as of ${answeredAt}` : "live";
}

main.addEventListener("click", async ({ target }) => {
  if (!target.matches("button")) return;
  await page.press(target.dataset);
  draw();
});

for (;;) {
  const pause = new Promise((resume) => setTimeout(resume, REFRESH_MS));
  if (!document.hidden || !latest) await refresh();
  await pause;
}
