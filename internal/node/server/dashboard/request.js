const REQUEST_TIMEOUT_MS = 8000;

// Returns the body of a successful response. The error of another has the API's error code in `code`.
export async function fetchJSON(path, options = {}) {
  const signal = AbortSignal.any([AbortSignal.timeout(REQUEST_TIMEOUT_MS), options.signal].filter(Boolean));
  // A relative URL would inherit credentials from the page's address, which fetch refuses.
  const response = await fetch(location.origin + path, { ...options, signal });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), { code: body.code });
  return body;
}
