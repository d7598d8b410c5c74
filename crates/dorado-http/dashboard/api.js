// Requests to the API of the peer that served this page.

/** Longer than the peer's own timeout, so that its error arrives first. */
const RESPONSE_TIMEOUT_MS = 10_000;
/** A scan on a slow link makes progress for long before it has a page to send. */
const SCAN_TIMEOUT_MS = 60_000;

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** Moves the token from the URL fragment, which is never sent, to this tab's storage. */
export function storeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  // A token is printable ASCII, so other characters around it come from the text that it was copied from.
  sessionStorage.setItem("token", token.replace(/^[^!-~]+|[^!-~]+$/g, ""));
  history.replaceState(null, "", location.pathname);
}

async function sendRequest(route, parameters, signal) {
  const token = sessionStorage.getItem("token");
  if (!token) throw new ApiError(401, "the address has no token");
  const invalidCharacter = /[^!-~]/u.exec(token)?.[0];
  if (invalidCharacter) throw new ApiError(401, `a token cannot contain the character "${invalidCharacter}"`);
  const response = await fetch(`../v1/${route}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal,
  });
  if (response.ok) return response;
  const body = await response.json().catch(() => null);
  throw new ApiError(response.status, body?.error?.message ?? `status ${response.status}`);
}

export async function fetchJson(route, parameters, timeoutMs = RESPONSE_TIMEOUT_MS) {
  return (await sendRequest(route, parameters, AbortSignal.timeout(timeoutMs))).json();
}

/** Calls `handleLine` with each complete JSON line. Throws if the stream stalls or breaks. */
export async function fetchLines(route, parameters, signal, handleLine) {
  const stall = new AbortController();
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => stall.abort(new Error("no answer from this peer")), SCAN_TIMEOUT_MS);
  };
  try {
    restartTimer();
    const response = await sendRequest(route, parameters, AbortSignal.any([signal, stall.signal]));
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let partialLine = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      restartTimer();
      const lines = chunk.value.split("\n");
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop();
      for (const line of lines) handleLine(JSON.parse(line));
    }
  } finally {
    clearTimeout(timer);
  }
}
