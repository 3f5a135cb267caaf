// The "Was I charged?" form. A result names its ID, and is removed when the input changes.

import { fetchJSON } from "./request.js";

// The whitespace with which a new transaction ID cannot begin or end.
const PADDING = /^[\s\u0085\u200b]+|[\s\u0085\u200b]+$/g;
const FAILURE_DESCRIPTIONS = {
  below_minimum: "would have fallen below its minimum, as when seats are sold out or funds are short",
  above_maximum: "would have risen above its maximum",
  row_absent: "did not exist",
  row_exists: "already existed",
  version_mismatch: "had changed since it was read",
  not_counter: "was not a counter",
  counter_replaced: "had been created or overwritten since the hold",
  hold_not_found: "did not exist",
  hold_confirmed: "had already been confirmed",
  hold_released: "had been released",
  hold_expired: "had expired",
};
const HOLD_DESCRIPTIONS = {
  active: ({ deadline }) => `It is active, and its additions are reversed at ${deadline} unless it is confirmed.`,
  confirmed: () => "It was confirmed, so its additions are permanent.",
  released: () => "It was released, so its additions were reversed.",
  expired: ({ expiry_time, failed_reversals = [] }) => `It expired at ${expiry_time}, so its additions were reversed.` +
    failed_reversals.map(({ key, delta, reason }) => ` But adding ${delta} failed: row ${JSON.stringify(key)} ${FAILURE_DESCRIPTIONS[reason]}.`).join(""),
  ending: () => "Its confirmation, release or expiry is undecided. Look it up again shortly.",
};
const OUTCOME_DESCRIPTIONS = {
  committed: ({ hold_state, hold }) =>
    hold_state ? `Committed as a hold. ${HOLD_DESCRIPTIONS[hold_state](hold)}` : "Committed: the transaction took effect, exactly once.",
  rejected: ({ failure: { key, reason } }) =>
    `Rejected, so nothing was charged: ${reason.startsWith("hold_") ? "hold" : "row"} ${JSON.stringify(key)} ${FAILURE_DESCRIPTIONS[reason]}.`,
  aborted: () => "Aborted: nothing was charged, and this ID can never commit.",
  pending: () => "Pending: an attempt is undecided. Look it up again shortly.",
  not_found: () => "Not found: nothing was charged so far, but a delayed request can still commit. 'puckett outcome --resolve' makes it final.",
};

function describeOutcome(outcome) {
  const description = OUTCOME_DESCRIPTIONS[outcome.status]?.(outcome) ?? outcome.status;
  if (!outcome.restore_point) return description;
  if (outcome.hold_state || outcome.failure)
    return `${description} But this cluster was restored from a backup. The original cluster may have confirmed the hold after ${outcome.restore_point}.`;
  return `${outcome.status === "aborted" ? "Aborted" : "Not found"} in this cluster, which was restored from a backup. ` +
    `The original cluster may have committed it after ${outcome.restore_point}, and told the customer so.`;
}

async function fetchOutcome(transactionID, signal) {
  const outcome = await fetchJSON("/puckett.v1.StoreService/GetOutcome", {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ transaction_id: transactionID }),
    signal,
  });
  return { transactionID, outcome };
}

// Padding usually comes from copying, and is removed. But format 1 accepted padded IDs, so a
// transaction that ran under the exact text takes precedence.
async function findOutcome(text, signal) {
  const trimmed = text.replace(PADDING, "");
  if (trimmed !== text) {
    try {
      const exact = await fetchOutcome(text, signal);
      if (["committed", "rejected"].includes(exact.outcome.status)) return exact;
    } catch (error) {
      if (error.code !== "invalid_argument") throw error;
    }
  }
  return fetchOutcome(trimmed, signal);
}

export function initializeLookup(form) {
  const input = form.querySelector("input");
  const output = form.querySelector("output");
  let controller = new AbortController();

  function discardLookup() {
    controller.abort();
    controller = new AbortController();
    Object.assign(output, { className: "", textContent: "" });
  }

  async function lookUpTransaction() {
    discardLookup();
    const { signal } = controller;
    const text = input.value;
    const showResult = (className, transactionID, description) => {
      if (!signal.aborted) Object.assign(output, { className, textContent: `${JSON.stringify(transactionID)}: ${description}` });
    };
    showResult("", text, "Looking up…");
    try {
      const { transactionID, outcome } = await findOutcome(text, signal);
      showResult(outcome.restore_point ? "restored" : outcome.status, transactionID, describeOutcome(outcome));
    } catch (error) {
      showResult("unavailable", text, `The lookup failed, so the outcome is unknown. ${error.message}`);
    }
  }

  input.addEventListener("input", discardLookup);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    lookUpTransaction();
  });
  input.value = new URLSearchParams(location.search).get("transaction_id") ?? "";
  if (input.value) lookUpTransaction();
}
