// Polls the peer while the page is visible, and marks the display whenever it is not current.

import { ApiError, fetchJson, storeToken } from "./api.js";
import { renderDistribution } from "./distribution.js";
import { formatClock, formatDuration, getElement, setText } from "./dom.js";
import { assessHealth, renderFragments, renderTiles } from "./health.js";
import { recordSample, renderHistory } from "./history.js";
import { refreshMap, resizeMap } from "./map.js";
import { networkHealth, refreshNetwork } from "./network.js";
import { recordAvailability, recordFailedPoll } from "./reload.js";
import { chooseProbes, departures, recordDepartures, recordLoads, renderRing } from "./ring.js";
import { refreshStation, renderStation } from "./station.js";

const POLL_INTERVAL_MS = 2000;
/** A poll takes up to the peer's failure timeout, 3 s by default. */
const STALE_AGE_MS = 6000;

let overview = null;
let overviewTime = 0;
/** The error of the last poll, or null if it succeeded. */
let pollError = null;

function describeConnection() {
  const lastUpdate = overview ? ` The figures below are from ${formatClock(overviewTime)}.` : "";
  if (pollError?.status === 401) {
    const detail = `Open the address that “dorado dashboard” prints: ${pollError.message}.`;
    return { state: "unauthorized", title: "Token required", detail: detail + lastUpdate };
  }
  if (pollError) {
    const cause = pollError instanceof ApiError
      ? `It refused the request: ${pollError.message}.`
      : "It has stopped, or this browser cannot connect to it.";
    const advice = " Run “dorado doctor” on its machine. This page keeps trying.";
    return { state: "unreachable", title: "Peer unreachable", detail: cause + advice + lastUpdate };
  }
  if (!overview) return { state: "connecting", title: "Connecting", detail: "" };
  if (Date.now() - overviewTime > STALE_AGE_MS) {
    return { state: "stale", title: "Out of date", detail: `Waiting for the peer.${lastUpdate}` };
  }
  return { state: "live", ...assessHealth(overview, networkHealth) };
}

function renderConnection() {
  const { state, title, detail, level } = describeConnection();
  document.body.dataset.connection = state;
  document.title = document.hidden ? "Dorado" : `${title} · Dorado`;
  getElement("health").dataset.level = level ?? (pollError ? "critical" : "unknown");
  setText("health-title", title);
  setText("health-detail", detail);
  const age = overview ? `Updated ${formatDuration(Date.now() - overviewTime)} ago` : "No data";
  setText("freshness", state === "live" ? "Live" : age);
}

function renderPage() {
  renderConnection();
  if (!overview) return;
  setText("peer-id", `peer ${overview.status.peer_id}`);
  renderTiles(overview, departures.size);
  renderRing(overview, networkHealth);
  renderDistribution(networkHealth);
  renderFragments(overview.ranges);
  renderHistory(overview);
  renderStation();
  resizeMap();
}

async function pollPeer() {
  const probedIds = overview ? chooseProbes(overview) : [];
  try {
    overview = await fetchJson("overview", { probe: probedIds.join(",") });
  } catch (error) {
    pollError = error;
    recordFailedPoll();
    return;
  }
  [overviewTime, pollError] = [Date.now(), null];
  recordSample(overview.status, overviewTime);
  recordLoads(overview, probedIds);
  recordDepartures(overview);
  recordAvailability(overview, networkHealth);
  refreshStation(overview);
  refreshMap(overview);
  refreshNetwork();
}

storeToken();
addEventListener("hashchange", storeToken);
addEventListener("resize", renderPage);
document.addEventListener("visibilitychange", renderConnection);
setInterval(renderConnection, 1000);
for (let pollCount = 0; ; pollCount++) {
  if (!document.hidden) {
    await pollPeer();
    renderPage();
  }
  // Rates and loads need a second poll, so it follows sooner.
  await new Promise((resolve) => setTimeout(resolve, pollCount === 0 ? 300 : POLL_INTERVAL_MS));
}
