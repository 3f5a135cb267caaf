// The "Was I charged?" form. A result names its ID, as does the page's address, and is removed when the input changes.

import { describeOutcome } from "./outcome.js";
import { fetchJSON } from "./request.js";
import { formatCodePoint, INVISIBLE_CHARACTERS, quoteText } from "./text.js";

const REFRESH_INTERVAL_MS = 2000;
const UNUSUAL_CHARACTERS = /[^!-~]/gu;
const PERMANENT_ERROR_CODES = ["invalid_argument", "failed_precondition", "unauthenticated", "permission_denied"];

const hasRun = (outcome) => ["committed", "rejected"].includes(outcome.status);

/** Undoes what mail programs and word processors do to an ID. */
const normalizeID = (text) =>
  text
    .replace(INVISIBLE_CHARACTERS, "")
    .normalize("NFKC")
    .replace(/[\p{Pd}\u2212]/gu, "-")
    .trim();

function fetchOutcome(transactionID, signal) {
  return fetchJSON("/puckett.v1.StoreService/GetOutcome", {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ transaction_id: transactionID }),
    signal,
  });
}

// An ID may have any character, so a transaction that ran under the exact text takes precedence.
async function findOutcome(text, signal) {
  const normalizedID = normalizeID(text);
  for (const transactionID of new Set([text, text.replace(INVISIBLE_CHARACTERS, "").trim()])) {
    if (transactionID === normalizedID) break;
    try {
      const outcome = await fetchOutcome(transactionID, signal);
      if (hasRun(outcome)) return { transactionID, outcome };
    } catch (error) {
      if (error.code !== "invalid_argument") throw error;
    }
  }
  return { transactionID: normalizedID, outcome: await fetchOutcome(normalizedID, signal) };
}

async function lookUpTransaction(text, signal) {
  try {
    const { transactionID, outcome } = await findOutcome(text, signal);
    const codePoints = [...new Set(transactionID.match(UNUSUAL_CHARACTERS))].map(formatCodePoint);
    if (hasRun(outcome) || codePoints.length === 0) return { transactionID, ...describeOutcome(outcome) };
    return {
      transactionID,
      state: "miscopied",
      mayChange: true,
      text: `Check the ID: it has the unusual characters ${codePoints.join(", ")}, and no transaction has run under exactly this text. Type it in by hand.`,
    };
  } catch (error) {
    const mayChange = !PERMANENT_ERROR_CODES.includes(error.code);
    return {
      transactionID: text,
      state: "unavailable",
      text: `The lookup failed, so the outcome is unknown. ${error.message}`,
      mayChange,
    };
  }
}

export function initializeLookup(form) {
  const input = form.querySelector("input");
  const output = form.querySelector("output");
  let controller = new AbortController();

  function showResult({ transactionID = "", state = "", text = "" }) {
    const content = transactionID ? `${quoteText(transactionID)}: ${text}` : "";
    // An unchanged text keeps its selection.
    if (output.textContent === content) return;
    Object.assign(output, { className: state, textContent: content });
    history.replaceState(
      null,
      "",
      transactionID ? `?${new URLSearchParams({ transaction_id: transactionID })}` : location.pathname,
    );
  }

  function discardLookup() {
    controller.abort();
    controller = new AbortController();
    showResult({});
  }

  async function refreshResult(text, signal) {
    const result = await lookUpTransaction(text, signal);
    if (signal.aborted) return;
    showResult(result);
    // A hidden page gets no animation frame, and so does not load the cluster.
    if (result.mayChange) setTimeout(() => requestAnimationFrame(() => refreshResult(text, signal)), REFRESH_INTERVAL_MS);
  }

  function startLookup() {
    discardLookup();
    showResult({ transactionID: input.value, text: "Looking up…" });
    refreshResult(input.value, controller.signal);
  }

  input.addEventListener("input", discardLookup);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    startLookup();
  });
  input.value = new URLSearchParams(location.search).get("transaction_id") ?? "";
  if (input.value) startLookup();
}
