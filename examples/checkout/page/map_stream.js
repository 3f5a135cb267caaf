// Receives the events of a seat map, and replaces a connection that is closed or silent.

// The service sends an event at least every second.
const DELAYED_AFTER_MS = 3000;
const RECONNECT_AFTER_MS = 7000;
const RETRY_DELAY_MS = 1000;

/** Calls applyEvent with each event, and showConnection with the reason for which none arrives. */
export function followMap(path, applyEvent, showConnection) {
  const socket = new WebSocket(`${location.origin.replace("http", "ws")}${path}`);
  let delayTimer;
  let reconnectionTimer = setTimeout(replaceSocket, RECONNECT_AFTER_MS);

  function clearTimers() {
    clearTimeout(delayTimer);
    clearTimeout(reconnectionTimer);
  }

  // This does not wait for the event "close", which needs an answer of the service.
  function replaceSocket() {
    clearTimers();
    socket.onmessage = socket.onclose = null;
    socket.close();
    showConnection("reconnecting");
    setTimeout(followMap, RETRY_DELAY_MS, path, applyEvent, showConnection);
  }

  socket.onclose = replaceSocket;
  socket.onmessage = ({ data }) => {
    clearTimers();
    delayTimer = setTimeout(showConnection, DELAYED_AFTER_MS, "delayed");
    reconnectionTimer = setTimeout(replaceSocket, RECONNECT_AFTER_MS);
    applyEvent(JSON.parse(data));
  };
}
