// Asking the coordinator. A token, where one is needed, is asked for and kept by the browser itself.

const TIMEOUT_MS = 10_000;

export class NoAnswer extends Error {}

/** The coordinator answered, but with an error. A standby's names the `leader`, if it knows one. */
export class Refusal extends Error {
  constructor(status, { error, leader }) {
    super(error);
    Object.assign(this, { status, leader });
  }
}

async function ask(path, options) {
  let response, body;
  try {
    // A path alone would inherit a password from the page's address, and `fetch` refuses those.
    response = await fetch(location.origin + path, options);
    body = await response.json();
  } catch (cause) {
    throw new NoAnswer("the coordinator cannot be reached", { cause });
  }
  if (!response.ok) throw new Refusal(response.status, body);
  return body;
}

export const get = (path) => ask(path, { signal: AbortSignal.timeout(TIMEOUT_MS) });

/** Has no time limit, because someone may be looking for the token. */
export const post = (path) => ask(path, { method: "POST" });
