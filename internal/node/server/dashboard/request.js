const REQUEST_TIMEOUT_MS = 8000;
const ERROR_DESCRIPTIONS = {
  unauthenticated: "This node does not accept your token. Reload the page, and enter a valid token as the password.",
  failed_precondition: "The ID is too old for its outcome to be on record. It may have been charged, so look for its order.",
  unavailable: "The shard does not respond. Try again shortly.",
};

// Returns the body of a successful response. An error has a sentence for the operator in `message`, and
// the API's error code, if there is one, in `code`.
export async function fetchJSON(path, options = {}) {
  const signal = AbortSignal.any([AbortSignal.timeout(REQUEST_TIMEOUT_MS), options.signal].filter(Boolean));
  let response, body;
  try {
    // A relative URL would inherit credentials from the page's address, which fetch refuses.
    response = await fetch(location.origin + path, { ...options, signal });
    body = await response.json();
  } catch {
    throw new Error("This node does not respond.");
  }
  if (response.ok) return body;
  throw Object.assign(new Error(ERROR_DESCRIPTIONS[body.code] ?? `This node refused the request: ${body.message}.`), {
    code: body.code,
  });
}
