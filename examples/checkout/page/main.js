// Shows a train's seats from the service's stream, and holds and buys seats that the store chooses.

import { followMap } from "./map_stream.js";

const STOPS = ["Northport", "Millbrook", "Central", "Lakeside", "Southgate"];
const REQUEST_TIMEOUT_MS = 15_000;
const BOOKING_CHECK_INTERVAL_MS = 2000;
const train = Number(new URLSearchParams(location.search).get("train") ?? 12);
const getElement = (id) => document.getElementById(id);

/** Maps the name of a coach to one byte for each seat, in which bit N is set if segment N is taken. */
const coaches = new Map();
let hasMap = false;
const storageKey = `booking/${train}`;
/**
 * The rider's last booking, or null: its state, cartPath and request, then its coach and seatNumbers, then its orderId.
 * Its previousPurchase is the booking that it has replaced, or null.
 * It is saved before each request, so that the page can repeat that request after a reload.
 */
let booking = JSON.parse(getStorage()?.getItem(storageKey) ?? "null");
let isCheckingBooking = false;

const getJourney = () => ({ from: getElement("from").selectedIndex, to: getElement("to").selectedIndex + 1 });
const getMask = ({ from, to }) => (to > from ? (1 << to) - (1 << from) : 0);

/** Returns undefined in a browser that blocks cookies. */
function getStorage() {
  try {
    return sessionStorage;
  } catch {
    return undefined;
  }
}

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function renderCoach(name, mask) {
  const seats = Array.from(coaches.get(name), (segments, index) => {
    const isOwn =
      booking?.coach === name && booking.seatNumbers.includes(index + 1) && (segments & mask & getMask(booking.request)) !== 0;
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
  if (!hasMap) return;
  const mask = getMask(getJourney());
  const sections = [...coaches.keys()].sort().map((name) => renderCoach(name, mask));
  if (mask === 0) getElement("coaches").replaceChildren("Choose a destination after the first stop.");
  else getElement("coaches").replaceChildren(...(sections.length > 0 ? sections : ["This train has no coaches."]));
}

function showConnection(text) {
  Object.assign(getElement("connection"), { textContent: text, className: text });
}

/** Returns a text that changes whenever a segment of the booking's seats is taken or freed. */
const formatBookedSegments = () => String(booking?.seatNumbers?.map((number) => coaches.get(booking.coach)?.[number - 1]));

function applyEvent({ reset, stale, coaches: changedCoaches }) {
  const previousSegments = formatBookedSegments();
  hasMap = true;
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
  if (formatBookedSegments() !== previousSegments) checkBooking();
}

/** Returns undefined if the answer is not final. The request may then have had its effect. */
async function sendRequest(method, path, body) {
  try {
    const response = await fetch(path, { method, body: JSON.stringify(body), signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    return response.status >= 500 ? undefined : { code: response.status, ...(await response.json()) };
  } catch {
    return undefined;
  }
}

/** Repeats a request until its answer is final. A repeated PUT or DELETE has its effect once. */
async function repeatRequest(method, path, body) {
  for (;;) {
    const answer = await sendRequest(method, path, body);
    if (answer) return answer;
    getElement("message").textContent = "Not confirmed yet; trying again.";
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}

const createId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
const describeSeats = () => `coach ${booking.coach}, seats ${booking.seatNumbers.join(", ")}`;
const describeFailure = (prefix, { status }) => `${prefix}: ${status.replace("_", " ")}.`;

/** Maps each state of a booking to its message and, unless it waits for the rider, to the function that ends it. */
const STATES = {
  holding: { getMessage: () => "Holding seats…", sendRequest: holdSeats },
  held: { getMessage: () => `Held: ${describeSeats()}.` },
  paying: { getMessage: () => "Paying…", sendRequest: payForSeats },
  purchased: { getMessage: () => `Purchased: ${describeSeats()}.` },
  releasing: { getMessage: () => "Releasing the seats…", sendRequest: releaseSeats },
};

function setBooking(nextBooking, message) {
  booking = nextBooking;
  getStorage()?.setItem(storageKey, JSON.stringify(booking));
  const state = STATES[booking?.state];
  getElement("message").textContent = message ?? state.getMessage();
  // A disabled submit button also disables Enter.
  getElement("hold").disabled = booking !== null && booking.state !== "purchased";
  getElement("pay").disabled = getElement("release").disabled = booking?.state !== "held";
  renderMap();
  state?.sendRequest?.();
}

/** Ends the booking, and shows the purchase that it has replaced again. */
const endBooking = (message) => setBooking(booking.previousPurchase ?? null, message);

async function holdSeats() {
  const answer = await repeatRequest("PUT", booking.cartPath, booking.request);
  if (answer.code === 200) setBooking({ ...booking, state: "held", coach: answer.coach, seatNumbers: answer.seat_numbers });
  else endBooking(describeFailure("No seats are held", answer));
}

async function payForSeats() {
  const answer = await repeatRequest("PUT", `${booking.cartPath}/orders/${booking.orderId}`);
  if (answer.code === 200) setBooking({ ...booking, state: "purchased" });
  else if (answer.code === 410) endBooking(describeFailure("Not purchased", answer));
  else setBooking({ ...booking, state: "held" }, describeFailure("Not purchased", answer));
}

async function releaseSeats() {
  const answer = await repeatRequest("DELETE", booking.cartPath);
  endBooking(answer.code === 200 ? "The seats are released." : describeFailure("Not released", answer));
}

/** The map has no owners, so only the service can tell whether taken seats are still the rider's. */
async function checkBooking() {
  const checkedBooking = booking;
  const path = { held: booking?.cartPath, purchased: `/orders/${booking?.orderId}` }[booking?.state];
  if (!path || isCheckingBooking || document.hidden) return;
  isCheckingBooking = true;
  const answer = await sendRequest("GET", path);
  isCheckingBooking = false;
  if (!answer || booking !== checkedBooking) return;
  if (answer.cancelled) endBooking("The order has been refunded.");
  else if (answer.code !== 200) endBooking(describeFailure(`The seats are no longer ${booking.state}`, answer));
}

function submitJourney(event) {
  event.preventDefault();
  const request = { wallet: getElement("wallet").value, train, seats: getElement("count").valueAsNumber, ...getJourney() };
  setBooking({ state: "holding", cartPath: `/carts/${createId()}`, request, previousPurchase: booking });
}

function showRequest({ wallet, seats, from, to }) {
  [getElement("wallet").value, getElement("count").value] = [wallet, seats];
  [getElement("from").selectedIndex, getElement("to").selectedIndex] = [from, to - 1];
}

getElement("train").textContent = String(train);
getElement("from").append(...STOPS.slice(0, -1).map((stop) => new Option(stop)));
getElement("to").append(...STOPS.slice(1).map((stop) => new Option(stop, stop, true, true)));
getElement("journey").addEventListener("change", renderMap);
getElement("journey").addEventListener("submit", submitJourney);
getElement("pay").addEventListener("click", () => setBooking({ ...booking, state: "paying", orderId: createId() }));
getElement("release").addEventListener("click", () => setBooking({ ...booking, state: "releasing" }));
document.addEventListener("visibilitychange", checkBooking);
setInterval(checkBooking, BOOKING_CHECK_INTERVAL_MS);
if (booking) {
  showRequest(booking.request);
  setBooking(booking);
}
followMap(`/trains/${train}/map`, applyEvent, showConnection);
