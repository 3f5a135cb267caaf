// The "Was I charged?" form. A result names its ID, as does the page's address, and is removed when the input changes.

import { describeOutcome } from "./outcome.js";
import { fetchJSON } from "./request.js";
import { escapeInvisible, formatCodePoint, INVISIBLE_CHARACTERS, quoteText } from "./text.js";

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

// An ID may have any character, so a transaction that ran under the exact text takes precedence. One that was
// aborted comes second, because a miscopied ID can be resolved too.
async function findOutcome(text, isExact, signal) {
  const candidateIDs = isExact ? [text] : [...new Set([text, text.replace(INVISIBLE_CHARACTERS, "").trim(), normalizeID(text)])];
  const results = [];
  for (const transactionID of candidateIDs) {
    try {
      const result = { transactionID, outcome: await fetchOutcome(transactionID, signal) };
      if (hasRun(result.outcome)) return result;
      results.push(result);
    } catch (error) {
      if (error.code !== "invalid_argument" || transactionID === candidateIDs.at(-1)) throw error;
    }
  }
  return results.find(({ outcome }) => outcome.status === "aborted") ?? results.at(-1);
}

async function lookUpTransaction(text, isExact, signal) {
  try {
    const { transactionID, outcome } = await findOutcome(text, isExact, signal);
    const description = describeOutcome(outcome);
    const codePoints = [...new Set(transactionID.match(UNUSUAL_CHARACTERS))].map(formatCodePoint);
    if (hasRun(outcome) || codePoints.length === 0) return { transactionID, ...description };
    const warning = `Check the ID: it has the unusual characters ${codePoints.join(", ")}`;
    return {
      transactionID,
      state: "miscopied",
      mayChange: description.mayChange,
      text:
        description.state === "not_found"
          ? `${warning}, and no transaction has run under exactly this text. Type it in by hand.`
          : `${description.text} ${warning}.`,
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
  // An input drops line breaks, so it only displays the ID of a link, which is exact.
  const linkedID = new URLSearchParams(location.search).get("transaction_id") ?? "";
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
    const result = await lookUpTransaction(text, text === linkedID, signal);
    if (signal.aborted) return;
    showResult(result);
    // A hidden page gets no animation frame, and so does not load the cluster.
    if (result.mayChange) setTimeout(() => requestAnimationFrame(() => refreshResult(text, signal)), REFRESH_INTERVAL_MS);
  }

  function startLookup() {
    discardLookup();
    const text = input.value === escapeInvisible(linkedID) ? linkedID : input.value;
    showResult({ transactionID: text, text: "Looking up…" });
    refreshResult(text, controller.signal);
  }

  input.addEventListener("input", discardLookup);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    startLookup();
  });
  input.value = escapeInvisible(linkedID);
  if (input.value) startLookup();
}
