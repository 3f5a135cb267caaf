// Uses the lookup form as an operator does, and appends each displayed result to the page.

const input = document.getElementById("transaction-id");
const output = document.getElementById("lookup-result");

function recordResult(name) {
  document.body.append(Object.assign(document.createElement("li"), { textContent: `${name}: ${output.textContent}` }));
}

function typeID(transactionID) {
  input.value = transactionID;
  input.dispatchEvent(new Event("input", { bubbles: true }));
}

function submitID(transactionID) {
  typeID(transactionID);
  input.form.requestSubmit();
}

async function lookUpID(name, transactionID) {
  submitID(transactionID);
  while (output.textContent.includes("Looking up")) {
    await new Promise((resolve) => new MutationObserver(resolve).observe(output, { childList: true }));
  }
  recordResult(name);
}

await lookUpID("paid", "paid");
typeID("other");
recordResult("edited");
await lookUpID("padded", "\u200bpaid ");
await lookUpID("absent", "<b>");
await lookUpID("resolved", "resolved");
submitID("slow");
await lookUpID("superseding", "paid");
await fetch("/release");
