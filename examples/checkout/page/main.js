// Shows a train's seats from the service's event stream, and holds and buys seats that the store chooses.

const STOPS = ["Northport", "Millbrook", "Central", "Lakeside", "Southgate"];
const train = Number(new URLSearchParams(location.search).get("train") ?? 12);
const getElement = (id) => document.getElementById(id);

/** Maps the name of a coach to one byte for each seat, in which bit N is set if segment N is taken. */
const coaches = new Map();
/** The rider's last assignment: its coach and seat_numbers, and the mask of its journey. */
let ownSeats;
/** The path of the active cart, and the action that has no final answer yet. */
let cartPath, pendingRequest;

const getJourney = () => ({ from: getElement("from").selectedIndex, to: getElement("to").selectedIndex + 1 });
const getMask = ({ from, to }) => (to > from ? (1 << to) - (1 << from) : 0);

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function renderCoach(name, mask) {
  const seats = Array.from(coaches.get(name), (segments, index) => {
    const isOwn =
      ownSeats?.coach === name && ownSeats.seat_numbers.includes(index + 1) && (segments & mask & ownSeats.mask) !== 0;
    const state = isOwn ? "own" : (segments & mask) === 0 ? "free" : "taken";
    return Object.assign(createElement("span", `seat ${state}`, String(index + 1)), { title: state });
  });
  const freeCount = seats.filter((seat) => seat.title === "free").length;
  return createElement(
    "section",
    "",
    createElement("h2", "", `Coach ${name}: ${freeCount} free`),
    createElement("div", "seats", ...seats),
  );
}

function renderMap() {
  const mask = getMask(getJourney());
  const sections = [...coaches.keys()].sort().map((name) => renderCoach(name, mask));
  if (mask === 0) getElement("coaches").replaceChildren("Choose a destination after the first stop.");
  else getElement("coaches").replaceChildren(...(sections.length > 0 ? sections : ["This train has no coaches."]));
}

function showConnection(text) {
  Object.assign(getElement("connection"), { textContent: text, className: text });
}

function applyEvent({ data }) {
  const { reset, stale, coaches: changedCoaches } = JSON.parse(data);
  if (reset) coaches.clear();
  for (const [name, encoded] of Object.entries(changedCoaches)) {
    if (encoded === null) coaches.delete(name);
    else
      coaches.set(
        name,
        Uint8Array.from(atob(encoded), (character) => character.charCodeAt(0)),
      );
  }
  showConnection(stale ? "delayed" : "live");
  if (reset || Object.keys(changedCoaches).length > 0) renderMap();
}

/** Repeats a request until its answer is final. A repeated PUT or DELETE has its effect once. */
async function sendRequest(method, path, body) {
  for (;;) {
    try {
      const response = await fetch(path, { method, body: body && JSON.stringify(body) });
      if (response.status !== 503) return { code: response.status, ...(await response.json()) };
    } catch {
      // The request may have had its effect.
    }
    getElement("message").textContent = "Not confirmed yet; trying again.";
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}

/** Ignores a click while another request is open. */
function addAction(element, eventName, runAction) {
  element.addEventListener(eventName, async (event) => {
    event.preventDefault();
    if (pendingRequest) return;
    getElement("message").textContent = await (pendingRequest = runAction());
    pendingRequest = undefined;
    getElement("hold").hidden = cartPath !== undefined;
    getElement("pay").hidden = getElement("release").hidden = cartPath === undefined;
    renderMap();
  });
}

const createId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
const describeSeats = () => `coach ${ownSeats.coach}, seats ${ownSeats.seat_numbers.join(", ")}`;

async function holdSeats() {
  const [path, journey] = [`/carts/${createId()}`, getJourney()];
  const answer = await sendRequest("PUT", path, {
    wallet: getElement("wallet").value,
    train,
    seats: getElement("count").valueAsNumber,
    ...journey,
  });
  if (answer.code !== 200) return `No seats are held: ${answer.status}.`;
  [cartPath, ownSeats] = [path, { ...answer, mask: getMask(journey) }];
  return `Held: ${describeSeats()}.`;
}

async function payForSeats() {
  const { code, status } = await sendRequest("PUT", `${cartPath}/orders/${createId()}`);
  if (code === 410) [cartPath, ownSeats] = [];
  if (code !== 200) return `Not purchased: ${status.replace("_", " ")}.`;
  cartPath = undefined;
  return `Purchased: ${describeSeats()}.`;
}

async function releaseSeats() {
  await sendRequest("DELETE", cartPath);
  [cartPath, ownSeats] = [];
  return "The seats are released.";
}

getElement("train").textContent = String(train);
getElement("from").append(...STOPS.slice(0, -1).map((stop) => new Option(stop)));
getElement("to").append(...STOPS.slice(1).map((stop) => new Option(stop, stop, true, true)));
getElement("journey").addEventListener("change", renderMap);
addAction(getElement("journey"), "submit", holdSeats);
addAction(getElement("pay"), "click", payForSeats);
addAction(getElement("release"), "click", releaseSeats);
const events = new EventSource(`/trains/${train}/map`);
events.addEventListener("message", applyEvent);
events.addEventListener("error", () => showConnection("reconnecting"));
