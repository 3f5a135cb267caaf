// Puts the result of GetOutcome into the words of a support agent. Each text begins with the present state.

import { quoteText } from "./text.js";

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

const formatTime = (time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });

function describeExpiry({ expiry_time: expiryTime, failed_reversals: failures = [] }) {
  const exceptions = failures.map(
    ({ key, delta, reason }) => `${delta} for row ${quoteText(key)}, which ${FAILURE_DESCRIPTIONS[reason]}`,
  );
  return (
    `Expired: this reservation was not completed in time. The seats and money that it held were returned on ${formatTime(expiryTime)}` +
    (exceptions.length > 0 ? `, except ${exceptions.join(", and ")}.` : ".")
  );
}

function describeActiveHold({ deadline }) {
  return Date.parse(deadline) > Date.now()
    ? `Reserved, not completed: the seats and money that it holds are returned on ${formatTime(deadline)}, unless the customer completes it.`
    : `Reserved, not completed, and overdue since ${formatTime(deadline)}: the seats and money that it holds have not been returned yet.`;
}

function describeFailure({ key, reason }) {
  return `${reason.startsWith("hold_") ? "hold" : "row"} ${quoteText(key)} ${FAILURE_DESCRIPTIONS[reason]}.`;
}

// Each key is also the class that sets the color.
const STATE_DESCRIPTIONS = {
  active: ({ hold }) => describeActiveHold(hold),
  confirmed: () => "Completed: this reservation was confirmed, and the customer keeps it.",
  released: () => "Cancelled: this reservation was given up, and the seats and money that it held were returned.",
  expired: ({ hold }) => describeExpiry(hold),
  ending: () => "Changing: this reservation is being completed, extended or ended right now.",
  committed: () => "Committed: the transaction took effect, exactly once.",
  rejected: ({ failure }) => `Rejected, so nothing was charged: ${describeFailure(failure)}`,
  aborted: () => "Aborted: nothing was charged, and this ID can never commit.",
  not_found: () =>
    "Not found. If this is exactly the ID, nothing was charged so far, but a delayed request can still commit. " +
    "'puckett outcome --resolve' makes it final.",
};

/** Returns the class, the text, and whether a later lookup can give another result. */
export function describeOutcome(outcome) {
  const state = outcome.hold_state ?? outcome.status;
  const mayChange = ["active", "ending", "not_found"].includes(state);
  const text = STATE_DESCRIPTIONS[state]?.(outcome) ?? state;
  if (!outcome.restore_point) return { state, text, mayChange };
  const result = { aborted: "Aborted", rejected: "Rejected" }[state] ?? "Not found";
  const restoredText = outcome.hold_state
    ? `${text} But this cluster was restored from a backup. The original cluster may have confirmed the hold after ${outcome.restore_point}.`
    : `${result} in this cluster, which was restored from a backup${outcome.failure ? `: ${describeFailure(outcome.failure)}` : "."} ` +
      `The original cluster may have committed it after ${outcome.restore_point}, and told the customer so.`;
  return { state: "restored", text: restoredText, mayChange };
}
